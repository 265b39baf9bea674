package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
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

// reportDamage records damage that a read has found.
func (s *Store) reportDamage(entries []schema.Entry, cause error) {
	s.options.Logger.Warn("content is damaged", "key", entries[0].Key, "version", entries[0].Version, "error", cause)
	ctx, cancel := context.WithTimeout(context.Background(), damageTimeout)
	defer cancel()
	s.lifecycle.LogFailure("marking damage", s.markDamaged(ctx, entries))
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
		next.SuspectAfterLoss = next.SuspectAfterLoss || t.state.HasLostData(s.options.Member)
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
		lost, err := s.listLostRecords(ctx, request.Start, request.Limit)
		if err != nil {
			return err
		}
		lower := appendRecordKey(nil, damageSpace, request.Start)
		err = s.index.scan(lower, []byte{damageSpace + 1}, func(key, value []byte) error {
			if len(reply.Keys) >= request.Limit {
				return errStopScan
			}
			reply.Keys = append(reply.Keys, record.KeyVersion{Key: string(key), Version: parseVersion(value)})
			return nil
		})
		keys := slices.Concat(reply.Keys, lost)
		slices.SortStableFunc(keys, func(a, b record.KeyVersion) int { return strings.Compare(a.Key, b.Key) })
		keys = slices.CompactFunc(keys, func(a, b record.KeyVersion) bool { return a.Key == b.Key })
		reply.Keys = keys[:min(len(keys), request.Limit)]
		return err
	})
}

// listLostRecords returns the first limit records from key start on whose body files are lost.
func (s *Store) listLostRecords(ctx context.Context, start string, limit int) (lost []record.KeyVersion, err error) {
	if !s.bodies.HasLoss() {
		return nil, nil
	}
	// A short page ends a caller's paging, so no key may drop out between the two steps.
	view := s.takeSnapshot()
	defer view.release()
	keys, err := view.listLostKeys(ctx, start, limit)
	if err != nil {
		return nil, err
	}
	entries, err := view.getEntries(keys)
	for index := range entries {
		lost = append(lost, record.KeyVersion{Key: entries[index].Key, Version: entries[index].GetHighestVersion()})
	}
	return lost, err
}

// listLostKeys returns, in ascending order, the first limit keys from start on whose bodies
// are in lost files. The keys of a lost disk are dense among all keys, and those of a few
// files are not. So it scans the records for as long as a scan of all lost extents would take.
func (r indexReader) listLostKeys(ctx context.Context, start string, limit int) (keys []string, err error) {
	budget, isComplete := r.store.bodies.GetLostCount(), true
	var e schema.Entry
	err = r.scan(appendRecordKey(nil, recordSpace, start), []byte{recordSpace + 1}, func(key, value []byte) error {
		if len(keys) >= limit || budget <= 0 {
			start, isComplete = string(key), len(keys) >= limit
			return errStopScan
		}
		budget, e = budget-1, schema.Entry{}
		if err := errors.Join(r.decode(value, &e), ctx.Err()); err != nil {
			return err
		}
		if e.Location.IsLost {
			keys = append(keys, string(key))
		}
		return nil
	})
	if err != nil || isComplete {
		return keys, err
	}
	lower, upper := []byte(start), []byte(nil)
	keepFirst := func() {
		slices.Sort(keys)
		if keys = slices.Compact(keys); len(keys) >= limit {
			keys, upper = keys[:limit], []byte(keys[limit-1])
		}
	}
	for _, id := range r.store.bodies.ListLostFiles() {
		err := r.scanExtents(id, func(_ bodies.Range, key []byte) error {
			if bytes.Compare(key, lower) >= 0 && (upper == nil || bytes.Compare(key, upper) < 0) {
				if keys = append(keys, string(key)); len(keys)/2 >= limit {
					keepFirst()
				}
			}
			return nil
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	keepFirst()
	return keys, nil
}
