package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"plenum/internal/replica"
	"plenum/internal/wire"
)

// This file keeps the manifest true: the listed segments have the last decision about
// every key, and no more dead decisions than live ones (journal/complete-log.md).

const (
	// maxDecisionBatch is how many decisions share one commit.
	maxDecisionBatch = maxRelocationCost / recordCost
	// These two bound the work that a restart repeats.
	batchesPerRewriteStep = 64
	segmentsPerManifest   = 256
)

// runDecisionCompactions runs beside runCompactions, which must not wait for a pass
// over the whole log.
func (s *Store) runDecisionCompactions() {
	for running := true; running; running = s.sleep(s.running, s.options.CompactionInterval) == nil {
		s.logFailure("decision compaction", s.counters.jobs.decisionCompaction.runStep(func() error {
			return s.maintainDecisions(s.running, s.options.SegmentBytes/16)
		}))
	}
}

// maintainDecisions finishes a pending rewrite, and removes dead decisions if the
// decisions take at least minBytes.
func (s *Store) maintainDecisions(ctx context.Context, minBytes int64) (err error) {
	for isPending := true; isPending && err == nil; {
		err = s.withMaintenanceSlot(ctx, func() (err error) {
			if s.rewrite.isPending {
				err = s.continueRewrite(ctx)
			}
			isPending = s.rewrite.isPending
			return err
		})
	}
	// On a full disk, the rewrite waits for the space that this frees.
	return errors.Join(err, s.compactDecisions(ctx, minBytes))
}

// requestRewrite gives up the decisions of a segment that has lost frames. The caller
// holds maintenanceSlot.
func (s *Store) requestRewrite(damaged uint64) {
	s.options.Logger.Warn("the log has lost decisions, and gets a new copy of all", "damaged_segment", damaged)
	s.rewrite = rewriteState{isPending: true}
	s.segments.retire(damaged)
}

// continueRewrite logs the next entries of the index again. A key that changes
// meanwhile is logged by that change.
func (s *Store) continueRewrite(ctx context.Context) error {
	if s.isDiskFull() {
		return fmt.Errorf("%w: until the log has a copy of every record, a rebuild of the index may be incomplete",
			replica.ErrDiskFull)
	}
	if s.rewrite.nextKey == "" {
		if err := s.sealSegment(ctx); err != nil {
			return err
		}
		current := s.contents.Load().position.segment
		for _, g := range s.segments.list() {
			if g.number < current {
				s.segments.retire(g.number)
			}
		}
	}
	for batch := 0; batch < batchesPerRewriteStep && s.rewrite.isPending; batch++ {
		started, next := time.Now(), rewriteState{}
		p := prefetch{commit: s.contents.Load().position.commit}
		lower := appendRecordKey(nil, recordSpace, s.rewrite.nextKey)
		err := s.index.scan(lower, []byte{recordSpace + 1}, func(key, value []byte) error {
			if len(p.entries) == maxDecisionBatch {
				next = rewriteState{isPending: true, nextKey: string(key)}
				return errStopScan
			}
			var e entry
			e.Key = string(key)
			err := s.index.decode(bytes.Clone(value), &e)
			p.entries = append(p.entries, e)
			return err
		})
		if err == nil {
			err = s.logEntries(ctx, p, started)
		}
		if err != nil {
			return err
		}
		s.rewrite = next
	}
	if !s.rewrite.isPending {
		s.options.Logger.Info("the log has a copy of every record")
	}
	return s.saveManifest()
}

// logEntries logs the current state of each key in p again, and paces the work since started.
func (s *Store) logEntries(ctx context.Context, p prefetch, started time.Time) error {
	for start := 0; start < len(p.entries); {
		batch, cost := prefetch{commit: p.commit}, int64(0)
		for ; start < len(p.entries) && cost < maxRelocationCost; start++ {
			batch.entries = append(batch.entries, p.entries[start])
			cost += max(recordCost, p.entries[start].getRecordSize())
		}
		err := s.commit(ctx, &commitRequest{cost: cost, background: true, decide: func(t *transaction) error {
			for index := range batch.entries {
				if _, isLogged := s.committer.pending[batch.entries[index].Key]; !isLogged {
					current := t.get(batch, index)
					t.put(current, *current)
					s.copiedChangeCount.Add(1)
				}
			}
			return nil
		}})
		if err != nil {
			return err
		}
	}
	s.recordMaintenanceProgress()
	return s.pace(ctx, started)
}

// findCurrentDecisions visits, in batches, the keys whose state is still what g
// decided. It reports whether all frames of g were readable.
//
// The removal of a key counts as long as an older segment is listed, where a rebuild
// could find the removed record.
func (s *Store) findCurrentDecisions(ctx context.Context, g segment, visit func(prefetch) error) (bool, error) {
	keepsRemovals := s.segments.hasListedBefore(g.number)
	var decided []*entry
	var keys []string
	flush := func() error {
		p, err := s.prefetchEntries(keys)
		if err != nil {
			return err
		}
		current := p.entries[:0]
		for index, e := range decided {
			if found := &p.entries[index]; found.Version == e.Version && bytes.Equal(wire.Append(nil, found), wire.Append(nil, e)) {
				current = append(current, *found)
			}
		}
		p.entries, decided, keys = current, decided[:0], keys[:0]
		return cmp.Or(ctx.Err(), visit(p))
	}
	isIntact, err := s.scanListedFrames(listedSegment{g.number, g.size}, func(f *frame) error {
		for index := range f.changes {
			e := &f.changes[index].next
			// A body that is no longer live has been replaced or relocated by a later decision.
			if e.isEmpty() && !keepsRemovals || f.containsBody(e) && g.liveBytes == 0 {
				continue
			}
			decided, keys = append(decided, e), append(keys, e.Key)
			if len(keys) == maxDecisionBatch {
				if err := flush(); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	return isIntact, flush()
}

// retireSegment logs the current decisions of a sealed segment again, and leaves its
// bodies in place. The caller holds maintenanceSlot.
func (s *Store) retireSegment(ctx context.Context, number uint64) error {
	g, started := s.segments.get(number), time.Now()
	if !g.isListed() {
		return nil
	}
	isIntact, err := s.findCurrentDecisions(ctx, g, func(p prefetch) error {
		defer func() { started = time.Now() }()
		return s.logEntries(ctx, p, started)
	})
	if err != nil {
		return err
	}
	if !isIntact {
		s.requestRewrite(number)
	}
	s.segments.retire(number)
	return nil
}

// decisionUsage sums the listed segments.
type decisionUsage struct {
	segments                           []segment
	size, changeCount, deadChangeCount int64
}

func (s *Store) measureDecisions() (usage decisionUsage) {
	current := s.contents.Load()
	for _, g := range s.segments.list() {
		if g.isListed() && g.number <= current.position.segment {
			usage.segments = append(usage.segments, g)
			usage.size, usage.changeCount = usage.size+g.decisionBytes, usage.changeCount+g.changeCount
		}
	}
	// A key with only a suspect mark is in no digest.
	entryCount := int64(current.runs.getSum().Count) + current.totals.damaged
	usage.deadChangeCount = max(0, usage.changeCount-entryCount)
	return usage
}

// compactDecisions retires all segments, oldest first, once enough changes have died
// since it last did. Each such change thus pays for a bounded number of copies.
func (s *Store) compactDecisions(ctx context.Context, minBytes int64) error {
	threshold, minBytes := s.getCompactionLimits(minBytes)
	usage := s.measureDecisions()
	keptCount := min(s.keptChangeCount.Load(), usage.deadChangeCount)
	s.keptChangeCount.Store(keptCount)
	if usage.size < minBytes || float64(usage.deadChangeCount-keptCount) < threshold*float64(usage.changeCount) {
		return nil
	}
	if err := s.sealSegment(ctx); err != nil {
		return err
	}
	countOtherChanges := func() int64 { return int64(s.counters.changes.Load() - s.copiedChangeCount.Load()) }
	otherCount := countOtherChanges()
	var victims []segment
	var failure error
	for index, g := range usage.segments {
		if float64(g.size-g.liveBytes) >= threshold*float64(g.size) {
			victims = append(victims, g)
		} else if !s.isDiskFull() { // Retiring a segment that stays takes space.
			failure = cmp.Or(failure, s.compactInBatches(ctx, victims))
			failure = cmp.Or(failure, s.withMaintenanceSlot(ctx, func() error { return s.retireSegment(ctx, g.number) }))
			victims = nil
		}
		if index%segmentsPerManifest == segmentsPerManifest-1 {
			failure = cmp.Or(failure, s.withMaintenanceSlot(ctx, s.saveManifest))
		}
		if err := cmp.Or(ctx.Err(), s.Err()); err != nil {
			return err
		}
	}
	failure = cmp.Or(failure, s.compactInBatches(ctx, victims), s.withMaintenanceSlot(ctx, s.saveManifest))
	if failure == nil {
		// What died during the pass counts toward the next one. A removal is dead itself.
		s.keptChangeCount.Store(max(0, s.measureDecisions().deadChangeCount-2*(countOtherChanges()-otherCount)))
	}
	return failure
}
