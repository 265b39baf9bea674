package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/datadir"
	"plenum/internal/store/schema"
)

// This file keeps deletes from using the space that compaction needs (journal/bug-deletes-on-full-disk-deadlock.md).
// A tombstone, its confirmation and its purge each enlarge the log and the index, and only compaction frees anything.

const (
	// A request waits for compaction up to spaceTimeout, which is half of a coordinator's timeout.
	spaceTimeout       = 5 * time.Second
	spaceRetryInterval = 50 * time.Millisecond
	// After reclaimTimeout without a change, which exceeds the default wait for a purge, a delete is refused at once.
	reclaimTimeout = 30 * time.Second
	// minGainFraction is the share of a segment below which its compaction is not worth the copy, even for deletes.
	minGainFraction = 1.0 / 4096
	// minGainBytes is a block of the file system.
	minGainBytes = 4096
)

// errAwaitsSpace acts like errUnfinished until spaceTimeout, and is then the result of the request.
var errAwaitsSpace = fmt.Errorf("%w: the disk is full, and deletes wait for its compaction", replica.ErrOverloaded)

// deleteSpace is the state of the admission of deletes to a full disk.
type deleteSpace struct {
	// isReclaiming is true during reclaimForDeletes. Only the committer uses the other fields.
	isReclaiming atomic.Bool
	// The last reclaimForDeletes began at reclaimedAt, when counters.changes was reclaimedCount.
	reclaimedAt    time.Time
	reclaimedCount uint64
	// allowanceBytes of removals may pass their limits. It is renewed only between two runs of reclaimForDeletes,
	// and helps if a compaction needs more dead bytes, or does not fit anyway.
	allowanceBytes int64
	renewedAt      time.Time
	// borrowedBytes is what admitAtFloor has accepted below the floor since deletes last had space.
	borrowedBytes int64
	wasFull       bool
}

// measureSpaceForGroup updates the limits when the disk has become full, which can precede the next periodic update.
func (s *Store) measureSpaceForGroup() datadir.Space {
	d, space := &s.committer.deletes, s.directory.MeasureSpace()
	if space.IsFull && !d.wasFull {
		s.updateWorkingBytes()
		space = s.directory.MeasureSpace()
	}
	d.wasFull = space.IsFull
	return space
}

// admitAtFloor reports whether size bytes that free nothing fit. While deletes or a compaction keep the disk below
// the floor, one spare file's worth of them passes, so that the listings of a mass delete get their write-backs.
// Further ones wait like a delete of current.
func (t *transaction) admitAtFloor(current *schema.Entry, size int64) bool {
	s, space := t.store, t.getRemainingSpace()
	d := &s.committer.deletes
	if space.StaysAboveFloor(size) {
		d.borrowedBytes = 0
		return true
	}
	isTemporary := s.isCompacting() || time.Since(d.reclaimedAt) < reclaimTimeout
	size += changeBytes
	if maxBytes := s.directory.GetSpareFileBytes(); !isTemporary || size > maxBytes {
		return false
	} else if d.borrowedBytes+size > maxBytes || !space.StaysAboveMinimum(size) {
		return t.admitRemoval(current, space.DeleteBytes, false)
	}
	d.borrowedBytes += size
	return true
}

// admitTombstone is admitRemoval for a tombstone that replaces current.
func (t *transaction) admitTombstone(current *schema.Entry) bool {
	return t.admitRemoval(current, t.space.DeleteBytes, current.Location.File != 0 || len(current.Blobs) > 0)
}

// admitCollection is admitRemoval for the confirmation or purge of current, which is never skipped.
func (t *transaction) admitCollection(current *schema.Entry) bool {
	t.awaitsSpace = !t.admitRemoval(current, t.space.CollectionBytes, true)
	return !t.awaitsSpace
}

// freesDataDiskSpace reports whether deleting e returns more to the data directory than it takes, without a compaction.
func (s *Store) freesDataDiskSpace(e *schema.Entry) bool {
	isOutsideLog := bodies.IsFileID(e.Location.File) || len(e.Blobs) > 0
	return isOutsideLog && e.Size > s.options.MaxLogBodyBytes && len(s.options.BodyDirectories) == 0
}

// admitRemoval reports whether a change of current leaves limitBytes available. If not, and if compaction
// may yet free them, it sets awaitsSpace. It starts that compaction below the floor.
func (t *transaction) admitRemoval(current *schema.Entry, limitBytes int64, mayUseAllowance bool) bool {
	s, space, size := t.store, t.getRemainingSpace(), estimateChangeBytes(current)
	if !space.IsFull || space.StaysAboveFloor(size) {
		return true
	}
	d, wasCompacting := &s.committer.deletes, s.isCompacting()
	if !d.isReclaiming.Load() {
		if time.Since(d.renewedAt) >= s.options.CompactionInterval {
			d.allowanceBytes, d.renewedAt = s.directory.GetSpareFileBytes()/8, time.Now()
		}
		s.startReclaim()
	}
	switch {
	case space.AvailableBytes-size >= space.DeleteBytes:
		d.borrowedBytes = 0
		return true
	case space.AvailableBytes-size >= limitBytes:
		return true
	case mayUseAllowance && d.allowanceBytes > 0 && space.StaysAboveMinimum(size):
		d.allowanceBytes -= size
		return true
	}
	t.awaitsSpace = wasCompacting || space.StaysAboveMinimum(size) && time.Since(d.reclaimedAt) < reclaimTimeout
	return false
}

func (s *Store) isCompacting() bool {
	return s.committer.deletes.isReclaiming.Load() || len(s.maintenanceSlot) > 0
}

// startReclaim runs reclaimForDeletes in the background, unless nothing has changed since the last one began.
func (s *Store) startReclaim() {
	d, changeCount := &s.committer.deletes, s.counters.changes.Load()
	if !d.reclaimedAt.IsZero() && d.reclaimedCount == changeCount {
		return
	}
	d.reclaimedAt, d.reclaimedCount = time.Now(), changeCount
	d.isReclaiming.Store(true)
	s.goroutines.Go(func() {
		defer d.isReclaiming.Store(false)
		s.lifecycle.LogFailure("compaction for deletes", s.reclaimForDeletes(s.running))
	})
}

// reclaimForDeletes compacts the index, and then the segments that free the most, however little that is.
func (s *Store) reclaimForDeletes(ctx context.Context) error {
	failure := s.withMaintenanceSlot(ctx, func() error { return s.reclaimIndexSpace(ctx) })
	space := s.directory.MeasureSpace()
	if space.StaysAboveFloor(0) || !space.StaysAboveMinimum(0) {
		return failure
	}
	if err := s.sealSegment(ctx); err != nil {
		return errors.Join(failure, err)
	}
	neededBytes, gains := space.TargetBytes-space.AvailableBytes, map[uint64]int64{}
	getGainFraction := func(g commitlog.Segment) float64 { return float64(gains[g.Number]) / float64(max(g.Size, 1)) }
	compact := func(g commitlog.Segment) {
		err := s.compactInBatches(ctx, []commitlog.Segment{g})
		if failure = cmp.Or(failure, err); err == nil {
			neededBytes -= gains[g.Number]
		}
	}
	var postponed []commitlog.Segment
	for _, g := range s.listSealedFromBothEnds() {
		if neededBytes <= 0 {
			return failure
		}
		cost, err := s.measureDrain(ctx, g)
		if err != nil {
			return errors.Join(failure, err)
		}
		if gains[g.Number] = g.Size - cost.logBytes; getGainFraction(g) >= fullDiskThreshold {
			compact(g)
		} else if getGainFraction(g) >= minGainFraction && gains[g.Number] >= minGainBytes {
			postponed = append(postponed, g)
		}
	}
	slices.SortStableFunc(postponed, func(a, b commitlog.Segment) int { return cmp.Compare(getGainFraction(b), getGainFraction(a)) })
	// Each further delete makes these cheaper, so they wait if deletes can continue.
	for _, g := range postponed {
		if neededBytes <= (space.TargetBytes-space.AvailableBytes)*7/8 {
			break
		}
		compact(g)
	}
	return failure
}

// listSealedFromBothEnds alternates between the newest segments, which have the dead decisions of
// recent deletes, and the oldest, whose records are usually the first to be deleted.
func (s *Store) listSealedFromBothEnds() (ordered []commitlog.Segment) {
	current := s.index.GetOverview().Position.Segment
	sealed := slices.DeleteFunc(s.log.Segments.List(), func(g commitlog.Segment) bool { return g.Number >= current || isStuck(g) })
	for index := range sealed {
		if index%2 == 0 {
			ordered = append(ordered, sealed[index/2])
		} else {
			ordered = append(ordered, sealed[len(sealed)-1-index/2])
		}
	}
	return ordered
}

// reclaimIndexSpace compacts the index of a full disk below the floor, or if its level 0 is full.
// The caller holds maintenanceSlot, so that no compaction of a segment needs the spare space meanwhile.
func (s *Store) reclaimIndexSpace(ctx context.Context) error {
	space := s.directory.MeasureSpace()
	if !space.IsFull {
		return nil
	} else if space.StaysAboveFloor(0) {
		return s.compactIndex(ctx, 0)
	}
	if err := s.Flush(ctx); err != nil {
		return err
	}
	return s.compactIndex(ctx, space.TargetBytes-s.directory.MeasureSpace().AvailableBytes)
}

// compactLevel0 bounds the files that a lookup consults while Pebble's own compactions wait for spare files.
func (s *Store) compactLevel0(ctx context.Context) error {
	if !s.directory.HasWriteLackedSpace() || !s.hasSpaceToRelocate(s.index.GetCompactionBytes()) {
		return nil
	}
	return s.withMaintenanceSlot(ctx, func() error { return s.compactIndex(ctx, 0) })
}

func (s *Store) compactIndex(ctx context.Context, neededBytes int64) error {
	return s.index.ReclaimSpace(ctx, neededBytes, func() {
		s.recordMaintenanceProgress()
		s.restoreSpareSpace()
	})
}
