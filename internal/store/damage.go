package store

import (
	"context"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// damageTimeout bounds how long a reader waits for its damage mark. The commit
// goes on without it.
const damageTimeout = time.Second

// markDamaged marks those of entries that still have the same stored content.
func (s *Store) markDamaged(ctx context.Context, entries []entry) error {
	writes := make([]record.KeyVersion, len(entries))
	for index := range entries {
		writes[index] = entries[index].KeyVersion()
	}
	return s.updateKeys(ctx, writes, nil, func(t *transaction, index int, current *entry) {
		if current.hasSameBody(&entries[index]) && !current.Damaged {
			next := *current
			next.Damaged = true
			t.put(current, next)
			s.counters.damagedRecords.Add(1)
		}
	})
}

// reportDamage records damage that a read has found.
func (s *Store) reportDamage(entries []entry, cause error) {
	s.options.Logger.Warn("content is damaged", "key", entries[0].Key, "version", entries[0].Version, "error", cause)
	ctx, cancel := context.WithTimeout(context.Background(), damageTimeout)
	defer cancel()
	s.logFailure("marking damage", s.markDamaged(ctx, entries))
}

// MarkSuspect implements replica.LocalMaintenance.
func (s *Store) MarkSuspect(writes []record.KeyVersion) error {
	for _, write := range writes {
		if err := checkKeyVersion(write); err != nil {
			return err
		}
	}
	checkSpace := func(t *transaction) error { return t.checkSpaceForMarks(len(writes)) }
	return s.updateKeys(context.Background(), writes, checkSpace, func(t *transaction, index int, current *entry) {
		if !current.Version.Less(writes[index].Version) {
			return
		}
		next := *current
		if next.Suspect.Less(writes[index].Version) {
			next.Suspect = writes[index].Version
		}
		next.SuspectAfterLoss = next.SuspectAfterLoss || t.state.hasLostData(s.options.Member)
		if next.Suspect != current.Suspect || next.SuspectAfterLoss != current.SuspectAfterLoss {
			t.put(current, next)
		}
	})
}

// ListDamage implements replica.Replica.
func (s *Store) ListDamage(_ context.Context, request *replica.ListDamageRequest) (*replica.ListDamageReply, error) {
	return serve(s, &replica.ListDamageReply{}, func(reply *replica.ListDamageReply) error {
		return s.index.scan(appendRecordKey(nil, damageSpace, request.Start), []byte{damageSpace + 1}, func(key, value []byte) error {
			if len(reply.Keys) >= request.Limit {
				return errStopScan
			}
			reply.Keys = append(reply.Keys, record.KeyVersion{Key: string(key), Version: parseVersion(value)})
			return nil
		})
	})
}
