package store

import (
	"context"
	"slices"
	"strings"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// damageTimeout bounds how long a reader waits for its damage mark. The commit
// goes on without it.
const damageTimeout = time.Second

// markDamaged marks those of entries that still have the same stored content.
func (s *Store) markDamaged(ctx context.Context, entries []schema.Entry) error {
	writes := make([]record.KeyVersion, len(entries))
	for index := range entries {
		writes[index] = entries[index].KeyVersion()
	}
	return s.updateKeys(ctx, writes, nil, func(t *transaction, index int, current *schema.Entry) {
		if current.HasSameBody(&entries[index]) && !current.HasDamageMark() {
			next := *current
			next.Damaged, next.Location.IsLost = true, false
			t.put(current, next)
			s.counters.damagedRecords.Add(1)
		}
	})
}

// putUnmarked records that location has the intact content of current.
func (t *transaction) putUnmarked(current *schema.Entry, location replica.Location) {
	next := *current
	next.Damaged, next.Location = false, location
	t.store.index.UpdateLoss(&next)
	t.put(current, next)
}

func (s *Store) logDamage(e *schema.Entry, cause error) {
	s.options.Logger.Warn("content is damaged", "key", e.Key, "version", e.Version, "error", cause)
}

// reportDamage records damage that a read has found.
func (s *Store) reportDamage(e *schema.Entry, cause error) {
	s.logDamage(e, cause)
	ctx, cancel := context.WithTimeout(context.Background(), damageTimeout)
	defer cancel()
	s.lifecycle.LogFailure("marking damage", s.markDamaged(ctx, []schema.Entry{*e}))
}

// MarkSuspect implements replica.LocalMaintenance.
func (s *Store) MarkSuspect(writes []record.KeyVersion) error {
	for _, write := range writes {
		if err := checkKeyVersion(write); err != nil {
			return err
		}
	}
	checkSpace := func(t *transaction) error { return t.checkSpaceForMarks(len(writes)) }
	return s.updateKeys(context.Background(), writes, checkSpace, func(t *transaction, index int, current *schema.Entry) {
		if !current.Version.Less(writes[index].Version) {
			return
		}
		next := *current
		if next.Suspect.Less(writes[index].Version) {
			next.Suspect = writes[index].Version
		}
		next.SuspectAfterLoss = next.SuspectAfterLoss || t.state.HasLostData(s.options.Member) || t.state.IsBeforeTransfer()
		if next.Suspect != current.Suspect || next.SuspectAfterLoss != current.SuspectAfterLoss {
			t.put(current, next)
		}
	})
}

// ListDamage implements replica.Replica.
func (s *Store) ListDamage(ctx context.Context, request *replica.ListDamageRequest) (*replica.ListDamageReply, error) {
	return serve(s, &replica.ListDamageReply{}, func(reply *replica.ListDamageReply) (err error) {
		if request.Limit <= 0 {
			return nil
		}
		lost, next, err := s.index.ListLostRecords(ctx, request.Start, request.Limit, request.MaxScanCount)
		if err != nil {
			return err
		}
		marked, err := s.index.ListMarked(request.Start, request.Limit)
		marked = slices.DeleteFunc(marked, func(write record.KeyVersion) bool { return next != "" && write.Key >= next })
		keys := slices.Concat(marked, lost)
		slices.SortStableFunc(keys, func(a, b record.KeyVersion) int { return strings.Compare(a.Key, b.Key) })
		keys = slices.CompactFunc(keys, func(a, b record.KeyVersion) bool { return a.Key == b.Key })
		reply.Keys = keys[:min(len(keys), request.Limit)]
		if len(keys) < request.Limit {
			reply.Next = next
		}
		return err
	})
}
