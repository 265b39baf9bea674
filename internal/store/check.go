package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/schema"
)

// runSegmentChecks looks for lost segments until the store stops. Open does not wait
// for it: like any damage, a loss that it has not found yet fails the read.
func (s *Store) runSegmentChecks() {
	s.runChecks("file check", &s.counters.jobs.fileCheck, nil, s.newSegmentCheck())
}

// newSegmentCheck returns checkSegments, except that it skips one check while the data directory
// is absent, which may be a brief unmount. The second such check in a row stops the store.
func (s *Store) newSegmentCheck() func(context.Context) error {
	absenceCount := 0
	return func(ctx context.Context) error {
		if !s.isDirectoryAbsent() {
			absenceCount = 0
			return s.checkSegments(ctx)
		}
		err := fmt.Errorf("%s: %s", s.options.Directory, replica.AbsentDataDirectoryProblem)
		if absenceCount++; absenceCount >= maxAbsentCheckCount {
			return s.lifecycle.Fail(err)
		}
		return err
	}
}

// runChecks runs check after each Options.CheckInterval, and when due delivers.
func (s *Store) runChecks(name string, job *lifecycle.JobMeter, due <-chan struct{}, check func(context.Context) error) {
	for running := true; running; running = s.Err() == nil {
		s.lifecycle.LogFailure(name, job.RunStep(func() error { return check(lifecycle.WithJob(s.running, job)) }))
		select {
		case <-due:
		case <-time.After(s.options.CheckInterval):
		case <-s.running.Done():
		}
	}
}

// checkSegments finds missing and truncated segments and marks their lost bodies.
func (s *Store) checkSegments(ctx context.Context) error {
	return s.withMaintenanceSlot(ctx, func() error {
		path := s.directory.GetPath(commitlog.DirectoryName)
		changes := s.watcher.TakeChanges(path)
		var segments []commitlog.Segment
		if changes.IsUnknown {
			segments = slices.DeleteFunc(s.log.Segments.List(), func(g commitlog.Segment) bool {
				return changes.IsPostponed(s.fs.PathBase(s.log.GetSegmentPath(g.Number)))
			})
		}
		for _, number := range commitlog.ParseSegmentNames(changes.Names) {
			segments = append(segments, s.log.Segments.Get(number))
		}
		err := s.checkSegmentSizes(ctx, segments)
		if err != nil {
			s.watcher.Invalidate(path)
		}
		return err
	})
}

func (s *Store) checkSegmentSizes(ctx context.Context, segments []commitlog.Segment) error {
	var lost []uint64
	var seal bool
	position := s.index.GetOverview().Position
	for _, g := range segments {
		size, err := s.log.GetSegmentSize(g.Number)
		if err != nil {
			return err
		}
		s.counters.jobs.fileCheck.RecordProgress()
		if size >= g.Size || g.Size+g.LiveBytes == 0 || g.IsIndexScanned {
			continue
		}
		s.files.Forget(g.Number)
		if g.IsListed() {
			s.requestRewrite(g.Number)
		}
		seal = seal || g.Number >= position.Segment
		if seal || g.LiveBytes > 0 {
			s.options.Logger.Error("segment is missing or truncated",
				"segment", g.Number, "size", max(size, 0), "expected_size", g.Size)
			lost = append(lost, g.Number)
		}
	}
	if len(lost) == 0 {
		return nil
	}
	if seal {
		if err := s.sealSegment(ctx); err != nil {
			return err
		}
	}
	// The flush keeps a replay from needing the lost frames.
	if err := s.Flush(ctx); err != nil {
		return err
	}
	return s.relocateByIndexScan(ctx, lost)
}

// relocateByIndexScan scans the whole index for the bodies in some sealed segments,
// which are in ascending order, and relocates or marks each.
func (s *Store) relocateByIndexScan(ctx context.Context, numbers []uint64) error {
	mover := relocator{store: s}
	err := s.index.ScanBorrowedEntries("", func(e *schema.Entry) error {
		s.recordMaintenanceProgress()
		if _, found := slices.BinarySearch(numbers, e.Location.File); !found {
			return cmp.Or(ctx.Err(), s.running.Err())
		}
		mover.started = time.Now() // The scan is not paced, because repair waits for it.
		return mover.add(ctx, new(keyindex.CloneEntry(e)))
	})
	if err == nil {
		mover.started = time.Now()
		err = mover.commit(ctx)
	}
	for _, number := range numbers {
		s.log.Segments.Update(number, func(g *commitlog.Segment) { g.IsIndexScanned = err == nil })
	}
	return err
}
