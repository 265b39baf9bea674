package store

import (
	"context"
	"time"

	"plenum/internal/scheduler"
	"plenum/internal/store/bodies"
	"plenum/internal/store/extent"
	"plenum/internal/store/filecache"
	"plenum/internal/store/schema"
)

// maxRelocationCost is the size of one relocation commit.
const maxRelocationCost = 1 << 20

// relocator copies bodies to the end of the log, and marks those that it cannot
// read. Each is a compare-and-swap on the key's version and location.
type relocator struct {
	store   *Store
	entries []schema.Entry
	cost    int64
	started time.Time
	// damagedBytes is the segment usage of the current bodies that had to stay.
	damagedBytes int64
}

func (r *relocator) add(ctx context.Context, e *schema.Entry) error {
	r.entries = append(r.entries, *e)
	if r.cost += recordCost + e.Size; r.cost < maxRelocationCost {
		return nil
	}
	return r.commit(ctx)
}

func (r *relocator) commit(ctx context.Context) error {
	s, entries, cost := r.store, r.entries, r.cost
	r.entries, r.cost = nil, 0
	keys := make([]string, len(entries))
	for index := range entries {
		keys[index] = entries[index].Key
	}
	p, err := s.index.PrefetchEntries(keys)
	if err != nil {
		return err
	}
	var damaged []schema.Entry
	contents, checksums := make([][]byte, len(entries)), make([][]byte, len(entries))
	for index := range entries {
		if err := ctx.Err(); err != nil {
			return err
		}
		if e := &entries[index]; e.HasSameBody(&p.Entries[index]) {
			contents[index], err = s.readStoredBody(e, 0, e.Size, filecache.BufferedRead, new([]byte))
			if bodies.IsDamage(err) {
				damaged, r.damagedBytes = append(damaged, *e), r.damagedBytes+e.GetSummary().FileBytes
			} else if err != nil {
				return err
			}
			checksums[index] = extent.AppendChecksums(nil, extent.ComputeBodySeed(e.GetContentVersion()), contents[index])
		}
	}
	if err := s.markDamaged(ctx, damaged); err != nil {
		return err
	}
	err = s.commit(ctx, &commitRequest{cost: cost, background: true, decide: func(t *transaction) error {
		for index, body := range contents {
			if current := t.get(p, index); body != nil && current.HasSameBody(&entries[index]) {
				next := *current
				next.Location, next.Damaged = t.appendBody(body, checksums[index]), false
				t.put(current, next)
				s.counters.relocatedBytes.Add(uint64(len(body)))
			}
		}
		return nil
	}})
	if err == nil {
		s.recordMaintenanceProgress()
		err = s.pace(ctx, r.started, scheduler.Cost{Records: len(entries), Bytes: cost - recordCost*int64(len(entries))})
	}
	r.started = time.Now()
	return err
}
