package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/store/bodies"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/schema"
)

const (
	// reclaimsPerCompaction divides Options.CompactionInterval. A pass without work reads nothing.
	reclaimsPerCompaction = 10
	// maxReclaimHoles bounds the memory of the waiting candidates of one disk, at 16 bytes each.
	maxReclaimHoles = 1 << 18
	// separationStepBytes share one sync.
	separationStepBytes = 8 << 20
)

// bodyDirectory has the background work on one body disk. Each has goroutines of its own, so a
// disk that hangs delays no other.
type bodyDirectory struct {
	path                                string
	reclaimJob, collectionJob, checkJob lifecycle.JobMeter
}

// reclaimQueue has the candidates that wait for readers who looked a body up before it
// was freed. A later read gets ErrGone.
type reclaimQueue struct {
	candidates []*bodies.Candidate
	dueTimes   []time.Time
}

// runBodyReclaims frees the dead ranges of the body files in d until the store stops.
func (s *Store) runBodyReclaims(d *bodyDirectory) {
	var queue reclaimQueue
	for s.lifecycle.Sleep(s.running, s.options.CompactionInterval/reclaimsPerCompaction) == nil {
		if err := d.reclaimJob.RunStep(func() error { return s.advanceReclaims(d, &queue) }); err != nil {
			s.lifecycle.LogFailure("reclaiming body files", err)
			_ = s.lifecycle.Sleep(s.running, s.options.CompactionInterval)
		}
	}
}

// PinBody implements replica.LocalReader.
func (s *Store) PinBody(e *replica.LocalEntry) (release func()) {
	pinned := bodies.Range{Start: e.Location.Offset, End: e.Location.Offset + schema.GetStoredSize(e.Size)}
	return s.bodies.Pin(bodies.FileID(e.Location.File), pinned)
}

// isSpaceShort reports whether the reclaims in d wait neither for readers nor for the scheduler.
func (s *Store) isSpaceShort(d *bodyDirectory) bool {
	return s.directory.IsFull() || s.bodies.IsReclaimUrgent(d.path)
}

// advanceReclaims queues the files that have changed, and reclaims those that are due.
func (s *Store) advanceReclaims(d *bodyDirectory, queue *reclaimQueue) error {
	found, err := s.findReclaimCandidates(s.running, d, queue.candidates)
	for _, c := range found {
		queue.candidates = append(queue.candidates, c)
		queue.dueTimes = append(queue.dueTimes, time.Now().Add(s.options.ReleasedBodyGrace))
	}
	count := slices.IndexFunc(queue.dueTimes, time.Now().Before)
	if count < 0 || s.isSpaceShort(d) {
		count = len(queue.candidates)
	}
	due := slices.Clone(queue.candidates[:count]) // Their commit may outlast the call.
	queue.candidates, queue.dueTimes = slices.Delete(queue.candidates, 0, count), queue.dueTimes[count:]
	return errors.Join(err, s.reclaimCandidates(s.running, d, due))
}

// reclaimBodies frees all dead ranges and idle blobs at once. It may overlap with runBodyReclaims.
func (s *Store) reclaimBodies(ctx context.Context) (failure error) {
	for _, d := range s.bodyDirectories {
		candidates, err := s.findReclaimCandidates(ctx, d, nil)
		failure = errors.Join(failure, err, s.reclaimCandidates(ctx, d, candidates),
			s.blobs.Collect(ctx, d.path, d.collectionJob.RecordProgress))
	}
	return failure
}

func (s *Store) reclaimCandidates(ctx context.Context, d *bodyDirectory, candidates []*bodies.Candidate) error {
	if len(candidates) == 0 {
		return nil
	}
	return errors.Join(s.reclaimFiles(ctx, d, candidates), s.runInCommitter(ctx, func() error {
		var changed []bodies.FileID
		for _, c := range candidates {
			if s.bodies.FinishReclaim(c) {
				changed = append(changed, c.File)
			}
		}
		return s.index.SaveBodyUsage(changed)
	}))
}

// findReclaimCandidates finds whatever the index does not refer to in the files that have
// changed since they were last reclaimed or queued.
func (s *Store) findReclaimCandidates(ctx context.Context, d *bodyDirectory, queued []*bodies.Candidate) ([]*bodies.Candidate, error) {
	holeCount := 0
	for _, c := range queued {
		holeCount += 1 + c.GetHoleCount()
	}
	// Until the member votes, its index may be older than its body files.
	candidates := s.bodies.ListCandidates(d.path, s.votingState.Load().voting, queued)
	for index, c := range candidates {
		if holeCount >= maxReclaimHoles {
			return candidates[:index], nil
		}
		err := s.index.ScanExtents(c.File, func(stored bodies.Range, _ []byte) error {
			c.AddLiveRange(stored)
			return nil
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		holeCount += 1 + c.GetHoleCount()
		d.reclaimJob.RecordProgress()
	}
	return candidates, nil
}

// reclaimFiles goes on after a file that fails, and returns the first error.
func (s *Store) reclaimFiles(ctx context.Context, d *bodyDirectory, candidates []*bodies.Candidate) (failure error) {
	if err := s.directory.RetryTransient(func() error { return s.bodies.BeginReclaims(d.path) }); err != nil {
		return err
	}
	for _, c := range candidates {
		// A body may have been released because its commit stopped the store.
		if err := cmp.Or(ctx.Err(), s.Err()); err != nil {
			return err
		}
		err := s.directory.RetryTransient(func() error { return s.bodies.Reclaim(c) })
		if err == nil && c.NeedsSeparation() {
			err = separateExtents(ctx, s, d, c)
		}
		if err == nil {
			d.reclaimJob.RecordProgress()
		}
		failure = cmp.Or(failure, err)
		if !s.isSpaceShort(d) {
			_ = s.options.Scheduler.Wait(ctx, scheduler.ClassCompaction, scheduler.Cost{Records: 1 + c.GetHoleCount()})
		}
	}
	return failure
}

// separateExtents rewrites the current bodies of c, in steps of about separationStepBytes.
func separateExtents(ctx context.Context, s *Store, d *bodyDirectory, c *bodies.Candidate) error {
	var remaining []bodies.Range
	err := s.index.ScanExtents(c.File, func(stored bodies.Range, _ []byte) error {
		remaining = append(remaining, stored)
		return nil
	})
	for err == nil && len(remaining) > 0 {
		count, size := 0, int64(0)
		for ; count < len(remaining) && size < separationStepBytes; count++ {
			size += remaining[count].End - remaining[count].Start
		}
		err, remaining = s.bodies.SeparateExtents(c, remaining[:count], count == len(remaining)), remaining[count:]
		if d.reclaimJob.RecordProgress(); err == nil && !s.isSpaceShort(d) {
			err = s.options.Scheduler.Wait(ctx, scheduler.ClassCompaction, scheduler.Cost{Records: count, Bytes: size})
		}
	}
	return err
}
