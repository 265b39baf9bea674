package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"plenum/internal/store/commitlog"
	"plenum/internal/store/schema"
)

// runFileChecks looks for lost files until the store stops. Open does not wait
// for it: like any damage, a loss that it has not found yet fails the read.
func (s *Store) runFileChecks() {
	for running := true; running; running = s.lifecycle.Sleep(s.running, s.options.CheckInterval) == nil {
		s.lifecycle.LogFailure("file check", s.counters.jobs.fileCheck.RunStep(func() error {
			return errors.Join(s.checkBlobs(s.running), s.checkSegments(s.running))
		}))
	}
}

// checkSegments finds missing and truncated segments and marks their lost bodies.
func (s *Store) checkSegments(ctx context.Context) error {
	return s.withMaintenanceSlot(ctx, func() error {
		var lost []uint64
		var seal bool
		position := s.contents.Load().position
		for _, g := range s.log.Segments.List() {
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
				s.options.Logger.Error("segment is missing or truncated", "segment", g.Number, "size", max(size, 0), "expected_size", g.Size)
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
	})
}

// evacuateSegments scans the whole index for the bodies in some sealed segments,
// which are in ascending order, and relocates or marks each.
func (s *Store) relocateByIndexScan(ctx context.Context, numbers []uint64) error {
	mover := relocator{store: s}
	var e schema.Entry
	err := s.index.scanSpace(recordSpace, func(key, value []byte) error {
		// Nearly all entries are skipped, so only a match is copied.
		e = schema.Entry{}
		s.recordMaintenanceProgress()
		err := s.index.decode(value, &e)
		if _, found := slices.BinarySearch(numbers, e.Location.File); err != nil || !found {
			return cmp.Or(err, ctx.Err(), s.running.Err())
		}
		e.Key, e.Metadata = string(key), bytes.Clone(e.Metadata)
		mover.started = time.Now() // The scan is not paced, because repair waits for it.
		return mover.add(ctx, &e)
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
