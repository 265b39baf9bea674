package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// This file keeps the manifest true: the listed segments have the last decision about
// every key, and a bounded share of dead ones (journal/complete-log.md).

const (
	// maxDecisionBatch is how many decisions share one commit.
	maxDecisionBatch = maxRelocationCost / recordCost
	// batchesPerRewriteStep bounds the work that a restart repeats.
	batchesPerRewriteStep = 64
)

// runDecisionCompactions runs beside runCompactions, which must not wait for a pass
// over the whole log.
func (s *Store) runDecisionCompactions() {
	ctx := lifecycle.WithJob(s.running, &s.counters.jobs.decisionCompaction)
	for running := true; running; running = s.lifecycle.Sleep(s.running, s.options.CompactionInterval) == nil {
		s.lifecycle.LogFailure("decision compaction", s.counters.jobs.decisionCompaction.RunStep(func() error {
			return s.maintainDecisions(ctx, s.options.SegmentBytes/16)
		}))
	}
}

// maintainDecisions finishes a pending rewrite, and removes the dead decisions if there
// are enough and all decisions take at least minBytes.
func (s *Store) maintainDecisions(ctx context.Context, minBytes int64) error {
	threshold, minBytes := s.getCompactionLimits(minBytes)
	usage, isFull := s.measureDecisions(), s.directory.IsFull()
	keptCount := min(s.keptChangeCount.Load(), usage.deadChangeCount)
	s.keptChangeCount.Store(keptCount)
	isDue := usage.size >= minBytes && float64(usage.deadChangeCount-keptCount) >= threshold*float64(usage.changeCount)
	var failure error
	if isDue && isFull && s.isWorthSpareFile(usage.size/max(usage.changeCount, 1)*usage.deadChangeCount) {
		failure = s.compactDecisionSegments(ctx, usage.segments, threshold)
	}
	for isPending := true; isPending; isDue = false {
		err := s.withMaintenanceSlot(ctx, func() (err error) {
			isPending, err = s.continueRewrite(ctx, isDue && !isFull)
			return err
		})
		if err != nil {
			return errors.Join(failure, err)
		}
	}
	return failure
}

// saveManifest describes the log as it is now. The caller holds maintenanceSlot.
func (s *Store) saveManifest() error {
	waitForDataDirectory(s) // The file would otherwise be created in the mount point.
	return s.log.SaveManifest(s.index.GetOverview().Position, s.rewrite)
}

// requestRewrite gives up the decisions of a segment that has lost frames. The caller
// holds maintenanceSlot.
func (s *Store) requestRewrite(damaged uint64) {
	s.options.Logger.Warn("the log has lost decisions, and gets a new copy of all", "damaged_segment", damaged)
	s.rewrite = commitlog.RewriteState{IsLogIncomplete: true}
	s.log.Segments.Retire(damaged)
}

// continueRewrite makes one step of the rewrite that is pending, or of a new one if
// mustBegin is set. It reports whether another step can follow.
func (s *Store) continueRewrite(ctx context.Context, mustBegin bool) (isPending bool, err error) {
	r := &s.rewrite
	switch {
	case !r.IsPending() && !mustBegin:
		return false, nil
	case s.directory.IsFull() && r.IsLogIncomplete:
		return false, fmt.Errorf("%w: the log lacks some records, which an index rebuild would lose", replica.ErrDiskFull)
	case s.directory.IsFull():
		return false, nil
	case r.StartSegment == 0:
		if err := s.sealSegment(ctx); err != nil {
			return false, err
		}
		r.StartSegment, r.NextKey = s.index.GetOverview().Position.Segment, ""
	}
	for range batchesPerRewriteStep {
		nextKey, err := s.logEntriesFrom(ctx, r.NextKey)
		if err != nil {
			return false, err
		}
		r.NextKey = nextKey
		if nextKey == "" {
			return false, s.finishRewrite()
		}
	}
	return true, s.saveManifest()
}

// finishRewrite retires the segments from before the rewrite. A key that has changed
// since then was logged by that change.
func (s *Store) finishRewrite() error {
	for _, g := range s.log.Segments.List() {
		if g.Number < s.rewrite.StartSegment {
			s.log.Segments.Retire(g.Number)
		}
	}
	if s.rewrite.IsLogIncomplete {
		s.options.Logger.Info("the log has a copy of every record")
	}
	s.rewrite = commitlog.RewriteState{}
	s.keptChangeCount.Store(0)
	return s.saveManifest()
}

// logEntriesFrom logs one batch of the index, and returns the key after it, or "".
func (s *Store) logEntriesFrom(ctx context.Context, start string) (nextKey string, err error) {
	started := time.Now()
	p := keyindex.Prefetch{Entries: make([]schema.Entry, 0, maxDecisionBatch), Commit: s.index.GetOverview().Position.Commit}
	err = s.index.ScanBorrowedEntries(start, func(e *schema.Entry) error {
		if len(p.Entries) == maxDecisionBatch {
			nextKey = strings.Clone(e.Key)
			return keyindex.ErrStopScan
		}
		p.Entries = append(p.Entries, keyindex.CloneEntry(e))
		return nil
	})
	if err != nil {
		return "", err
	}
	return nextKey, s.logEntries(ctx, p, started)
}

// logEntries logs the current state of each key in p again, and paces the work since started.
func (s *Store) logEntries(ctx context.Context, p keyindex.Prefetch, started time.Time) error {
	for start, end := 0, 0; start < len(p.Entries); start = end {
		var cost int64
		for ; end < len(p.Entries) && cost < maxRelocationCost; end++ {
			cost += max(recordCost, p.Entries[end].GetRecordSize())
		}
		batch := keyindex.Prefetch{Entries: p.Entries[start:end], Commit: p.Commit}
		err := s.commit(ctx, &commitRequest{cost: cost, background: true, decide: func(t *transaction) error {
			for index := range batch.Entries {
				if _, isLogged := t.findChange(batch.Entries[index].Key); !isLogged {
					current := t.get(batch, index)
					t.Changes = append(t.Changes, schema.Change{Previous: current.GetSummary(), Next: *current, IsCopy: true})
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
	return s.pace(ctx, started, scheduler.Cost{Records: len(p.Entries)})
}

// findCurrentDecisions visits, in batches, the keys whose state is still what g
// decided. It reports whether all frames of g were readable.
//
// The removal of a key counts as long as an older segment is listed, where a rebuild
// could find the removed record.
func (s *Store) findCurrentDecisions(ctx context.Context, g commitlog.Segment, visit func(keyindex.Prefetch) error) (bool, error) {
	keepsRemovals := s.log.Segments.HasListedBefore(g.Number)
	var decided []*schema.Entry
	var keys []string
	flush := func() error {
		p, err := s.index.PrefetchEntries(keys)
		if err != nil {
			return err
		}
		current := p.Entries[:0]
		for index, e := range decided {
			found := &p.Entries[index]
			if found.Version == e.Version && bytes.Equal(wire.Append(nil, found), wire.Append(nil, e)) {
				current = append(current, *found)
			}
		}
		p.Entries, decided, keys = current, decided[:0], keys[:0]
		return cmp.Or(ctx.Err(), visit(p))
	}
	isIntact, err := s.log.ScanListedFrames(g.Number, g.Size, func(f *commitlog.Frame) error {
		for index := range f.Changes {
			e := &f.Changes[index].Next
			// A body that is no longer live has been replaced or relocated by a later decision.
			if e.IsEmpty() && !keepsRemovals || f.ContainsBody(e) && g.LiveBytes == 0 {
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

// retireSegment logs the current decisions of a sealed segment again.
// The caller holds maintenanceSlot.
func (s *Store) retireSegment(ctx context.Context, number uint64) error {
	g, started := s.log.Segments.Get(number), time.Now()
	if !g.IsListed() {
		return nil
	}
	isIntact, err := s.findCurrentDecisions(ctx, g, func(p keyindex.Prefetch) error {
		defer func() { started = time.Now() }()
		return s.logEntries(ctx, p, started)
	})
	if err != nil {
		return err
	}
	if !isIntact {
		s.requestRewrite(number)
	}
	s.log.Segments.Retire(number)
	return nil
}

// decisionUsage sums the listed segments.
type decisionUsage struct {
	segments                           []commitlog.Segment
	size, changeCount, deadChangeCount int64
}

func (s *Store) measureDecisions() (usage decisionUsage) {
	current := s.index.GetOverview()
	for _, g := range s.log.Segments.List() {
		if g.IsListed() && g.Number <= current.Position.Segment {
			usage.segments = append(usage.segments, g)
			usage.size, usage.changeCount = usage.size+g.DecisionBytes, usage.changeCount+g.ChangeCount
		}
	}
	// A key with only a suspect mark is in no digest.
	entryCount := int64(current.GetDigest().Count) + current.Totals.Damaged
	usage.deadChangeCount = max(0, usage.changeCount-entryCount)
	return usage
}

// compactDecisionSegments replaces a rewrite, which frees nothing before its end, on a
// full disk. It compacts, oldest first, those of listed that have few live bodies.
func (s *Store) compactDecisionSegments(ctx context.Context, listed []commitlog.Segment, threshold float64) error {
	countOtherChanges := func() int64 { return int64(s.counters.changes.Load() - s.copiedChangeCount.Load()) }
	otherCount := countOtherChanges()
	victims := slices.DeleteFunc(listed, func(g commitlog.Segment) bool {
		return float64(g.Size-g.LiveBytes) < threshold*float64(g.Size)
	})
	if err := s.sealSegment(ctx); err != nil {
		return err
	}
	if err := s.compactInBatches(ctx, victims); err != nil {
		return err
	}
	// What died meanwhile counts toward the next pass. A removal is dead itself.
	s.keptChangeCount.Store(max(0, s.measureDecisions().deadChangeCount-2*(countOtherChanges()-otherCount)))
	return nil
}
