package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

const (
	// The slot file is replaced once the sealed segments after it have a change for each slotsPerTailChange slots (journal/growth.md).
	slotsPerTailChange = 8
	// fullDiskThreshold replaces Options.CompactionThreshold on a full disk.
	fullDiskThreshold = 0.1
	// maxDrainedSegments is how many segments share one index flush.
	maxDrainedSegments = 8
	// Up to maxEmptySegments do if all of them together retain at most one segment.
	maxEmptySegments = 256
	// Maintenance is not paced while the free space is below minFreePerDeadByte
	// times what the current compaction pass frees.
	minFreePerDeadByte = 8
)

// runCompactions reclaims space until the store stops.
func (s *Store) runCompactions() {
	ctx := lifecycle.WithJob(s.running, &s.counters.jobs.segmentCompaction)
	for s.lifecycle.Sleep(ctx, s.options.CompactionInterval) == nil {
		s.lifecycle.LogFailure("compaction", s.counters.jobs.segmentCompaction.RunStep(func() error {
			return s.reclaimSpace(ctx, s.options.SegmentBytes/16)
		}))
	}
}

// Compact reclaims dead space now, as the store does periodically. Unlike the
// periodic pass it includes the current segment however small that is.
func (s *Store) Compact(ctx context.Context) error {
	if err := s.acquireReference(); err != nil {
		return err
	}
	defer s.releaseReference()
	// The first pass leaves fewer dead decisions, and the second deletes retired segments.
	return errors.Join(
		s.reclaimBodies(ctx), s.reclaimSpace(ctx, 0), s.maintainDecisions(ctx, 0), s.reclaimSpace(ctx, 0))
}

// withMaintenanceSlot runs operation as the only one that moves bodies or
// deletes segments.
func (s *Store) withMaintenanceSlot(ctx context.Context, operation func() error) error {
	endWait := lifecycle.BeginWait(ctx, maintenanceSlotCause)
	err := s.lifecycle.Acquire(ctx, s.maintenanceSlot)
	if endWait(); err != nil {
		return err
	}
	defer func() { <-s.maintenanceSlot }()
	return operation()
}

// recordMaintenanceProgress counts for each job that may be waiting for maintenanceSlot.
func (s *Store) recordMaintenanceProgress() {
	s.counters.jobs.segmentCompaction.RecordProgress()
	s.counters.jobs.decisionCompaction.RecordProgress()
	s.counters.jobs.fileCheck.RecordProgress()
}

// getCompactionLimits returns the dead fraction and the size from which to compact.
func (s *Store) getCompactionLimits(minBytes int64) (threshold float64, _ int64) {
	if s.directory.IsFull() {
		threshold, minBytes = min(s.options.CompactionThreshold, fullDiskThreshold), 0
	}
	// Sealing writes one frame, which must not be a reason to seal again.
	return cmp.Or(threshold, s.options.CompactionThreshold), max(minBytes, recordCost)
}

// reclaimSpace compacts the segments that are mostly dead,
// the current one only from minCurrentBytes on.
func (s *Store) reclaimSpace(ctx context.Context, minCurrentBytes int64) error {
	defer s.measureIndex()
	defer s.restoreSpareSpace()
	threshold, minCurrentBytes := s.getCompactionLimits(minCurrentBytes)
	var victims []commitlog.Segment
	var deadBytes int64
	current := s.index.GetOverview().Position.Segment
	if number := s.findLastSegmentBeforeSlotFile(current); number > 0 {
		s.advanceSlotFile(ctx, number)
	}
	for _, g := range s.log.Segments.List() {
		if g.Number > current || g.Number == current && g.Size < minCurrentBytes || isStuck(g) ||
			float64(g.Size-g.GetRetainedBytes()) < threshold*float64(g.Size) {
			continue
		}
		victims = append(victims, g)
		deadBytes += g.Size - g.GetRetainedBytes()
	}
	if len(victims) == 0 || !s.isWorthSpareFile(deadBytes) {
		return s.compactLevel0(ctx)
	}
	if last := len(victims) - 1; victims[last].Number == current {
		if err := s.sealSegment(ctx); err != nil {
			s.lifecycle.LogFailure("sealing a segment", err)
			victims = victims[:last]
		}
	}
	s.compactionBacklog.Store(deadBytes)
	defer s.compactionBacklog.Store(0)
	// The emptiest go first, since they need the least free space.
	slices.SortStableFunc(victims, func(a, b commitlog.Segment) int {
		return cmp.Compare(a.GetRetainedBytes(), b.GetRetainedBytes())
	})
	return s.compactInBatches(ctx, victims)
}

// isStuck reports whether all bodies that g still has are damaged.
func isStuck(g commitlog.Segment) bool { return g.LiveBytes > 0 && g.LiveBytes == g.StuckBytes }

// findLastSegmentBeforeSlotFile returns the last segment from which on a start would read too much of the log to fill the slot table, or 0.
func (s *Store) findLastSegmentBeforeSlotFile(current uint64) uint64 {
	var changeCount int64
	for number := current; number > 1; {
		number--
		changeCount += s.log.Segments.Get(number).ChangeCount
		if current-number >= maxTailSegments || changeCount >= int64(s.options.SlotCount/slotsPerTailChange) {
			return number
		}
	}
	return 0
}

// advanceSlotFile only logs a failure, which costs the next start a scan.
func (s *Store) advanceSlotFile(ctx context.Context, lastUnneeded uint64) {
	s.lifecycle.LogFailure("saving the slot file", s.index.AdvanceSlotFile(ctx, lastUnneeded, s.recordMaintenanceProgress))
}

// compactInBatches goes on after a batch that fails, and returns the first error.
func (s *Store) compactInBatches(ctx context.Context, victims []commitlog.Segment) (failure error) {
	for len(victims) > 0 && ctx.Err() == nil && s.Err() == nil {
		count := min(len(victims), maxDrainedSegments)
		if s.directory.IsFull() {
			count = 1
		}
		for count < min(len(victims), maxEmptySegments) &&
			victims[count].GetRetainedBytes() <= victims[count].Size/maxEmptySegments {
			count++
		}
		err := s.withMaintenanceSlot(ctx, func() error { return s.compactSegments(ctx, victims[:count]) })
		failure, victims = cmp.Or(failure, err), victims[count:]
	}
	return cmp.Or(failure, ctx.Err(), s.Err())
}

// sealSegment starts a new segment. Its first frame has the member state, so the
// log always holds that.
func (s *Store) sealSegment(ctx context.Context) error {
	return s.commit(ctx, &commitRequest{seal: true, decide: func(t *transaction) error {
		t.mustLog = true
		return nil
	}})
}

// compactSegments moves the bodies and decisions out of sealed segments and deletes them.
func (s *Store) compactSegments(ctx context.Context, victims []commitlog.Segment) error {
	var drained []uint64
	failure := s.reclaimIndexSpace(ctx)
	for _, victim := range victims {
		empty, err := s.drainSegment(ctx, victim.Number)
		if failure = errors.Join(failure, err); empty {
			drained = append(drained, victim.Number)
		}
	}
	if len(drained) == 0 {
		return failure
	}
	if err := s.Flush(ctx); err != nil {
		return err
	}
	s.advanceSlotFile(ctx, slices.Max(drained))
	if err := s.saveManifest(); err != nil {
		return err
	}
	for _, number := range drained {
		started := time.Now()
		if err := s.log.DeleteSegment(number); err != nil {
			return err
		}
		s.counters.deletedSegments.Add(1)
		if s.directory.HasWriteLackedSpace() {
			s.restoreSpareSpace() // Another program may take the space.
		}
		if err := s.pace(ctx, started, scheduler.Cost{Records: 1}); err != nil {
			return err
		}
	}
	return errors.Join(failure, s.runInCommitter(s.running, func() error { return s.index.RemoveSegments(drained) }))
}

// pace follows a step of maintenance with that cost. It yields to tile reads and limits the
// work to a third of the time, unless space is short. Paced compaction is slowest when
// writes are fastest, because its commits wait behind theirs, so it must not wait for a
// full disk to catch up.
func (s *Store) pace(ctx context.Context, started time.Time, cost scheduler.Cost) error {
	space := s.directory.MeasureSpace()
	if !s.lifecycle.IsServing() || space.IsFull || space.FreeBytes < minFreePerDeadByte*s.compactionBacklog.Load() {
		return errors.Join(ctx.Err(), s.Err())
	}
	defer lifecycle.BeginWait(ctx, pacingCause)()
	earliest := time.Now().Add(2 * time.Since(started))
	if err := s.options.Scheduler.Wait(ctx, scheduler.ClassCompaction, cost); err != nil {
		return errors.Join(err, s.Err())
	}
	return s.lifecycle.Sleep(ctx, time.Until(earliest))
}

// drainSegment retires a sealed segment, relocates its intact bodies, and reports
// whether it is then empty.
func (s *Store) drainSegment(ctx context.Context, number uint64) (empty bool, err error) {
	if freesSpace, err := s.checkSpaceToDrain(ctx, number); !freesSpace {
		return false, err
	}
	victim := s.log.Segments.Get(number)
	if err := s.sealBeforeCopy(ctx, victim.GetRetainedBytes()); err != nil {
		return false, err
	}
	mover := relocator{store: s, started: time.Now()}
	if victim.LiveBytes > 0 {
		if err := s.relocateBodies(ctx, number, &mover); err != nil {
			return false, err
		}
	}
	if err := s.retireSegment(ctx, number); err != nil {
		return false, err
	}
	// Damaged frames hide the keys of their bodies.
	if usage := s.log.Segments.Get(number); usage.LiveBytes > mover.damagedBytes && !usage.IsIndexScanned {
		if err := s.relocateByIndexScan(ctx, []uint64{number}); err != nil {
			return false, err
		}
	}
	return s.log.Segments.Update(number, func(g *commitlog.Segment) { g.StuckBytes = g.LiveBytes }).LiveBytes == 0, nil
}

// checkSpaceToDrain returns ErrDiskFull unless all that is current in a segment can be copied. A copied
// decision can be larger than the original, so on a full disk it also reports whether that would free any space.
func (s *Store) checkSpaceToDrain(ctx context.Context, number uint64) (freesSpace bool, err error) {
	g := s.log.Segments.Get(number)
	if maxBytes := 2 * g.GetRetainedBytes(); s.hasSpaceToRelocate(maxBytes) && (maxBytes <= g.Size || !s.directory.IsFull()) {
		return true, nil
	}
	cost, err := s.measureDrain(ctx, g)
	if err != nil || cost.logBytes > g.Size {
		return false, err
	}
	if !s.hasSpaceToRelocate(cost.logBytes + cost.indexBytes) {
		return false, fmt.Errorf("%w: no space to copy %d live bytes of segment %d", replica.ErrDiskFull, cost.logBytes, number)
	}
	return true, nil
}

// drainCost is what drainSegment writes.
type drainCost struct{ logBytes, indexBytes int64 }

// measureDrain looks up each decision of the sealed segment g.
func (s *Store) measureDrain(ctx context.Context, g commitlog.Segment) (drainCost, error) {
	cost := drainCost{logBytes: g.LiveBytes}
	if g.GetRetainedBytes() == 0 {
		return cost, nil
	}
	_, err := s.findCurrentDecisions(ctx, g, func(p keyindex.Prefetch) error {
		for index := range p.Entries {
			e := &p.Entries[index]
			size := int64(wire.MeasureEncoding(&schema.Change{Previous: e.GetSummary(), Next: *e}))
			if e.Location.File == g.Number {
				cost.logBytes += size - e.GetRecordSize()
				cost.indexBytes += e.GetRecordSize()
			} else if g.IsListed() {
				cost.logBytes += size
			}
		}
		s.recordMaintenanceProgress()
		return nil
	})
	return cost, err
}

func (s *Store) relocateBodies(ctx context.Context, number uint64, mover *relocator) error {
	err := s.log.ScanFrames(number, 0, func(f *commitlog.Frame) error {
		for index := range f.Changes {
			if e := &f.Changes[index].Next; f.ContainsBody(e) {
				if err := mover.add(ctx, e); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return mover.commit(ctx)
}
