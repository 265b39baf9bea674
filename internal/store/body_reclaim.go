package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/store/bodies"
)

const (
	// reclaimsPerCompaction divides Options.CompactionInterval. A pass without work reads nothing.
	reclaimsPerCompaction = 10
	// maxReclaimHoles bounds the memory of the waiting candidates, at 16 bytes each.
	maxReclaimHoles = 1 << 20
)

// reclaimQueue has the candidates that wait for readers who looked a body up before it
// was freed. A later read gets ErrGone.
type reclaimQueue struct {
	candidates []*bodies.Candidate
	dueTimes   []time.Time
}

// runBodyReclaims frees the dead ranges of body files until the store stops.
func (s *Store) runBodyReclaims() {
	var queue reclaimQueue
	for s.lifecycle.Sleep(s.running, s.options.CompactionInterval/reclaimsPerCompaction) == nil {
		if err := s.counters.jobs.bodyReclaim.RunStep(func() error { return s.advanceReclaims(&queue) }); err != nil {
			s.lifecycle.LogFailure("reclaiming body files", err)
			_ = s.lifecycle.Sleep(s.running, s.options.CompactionInterval)
		}
	}
}

// advanceReclaims queues the files that have changed, and reclaims those that are due. If
// space is short, all are.
func (s *Store) advanceReclaims(queue *reclaimQueue) error {
	found, err := s.findReclaimCandidates(s.running, queue.candidates)
	for _, c := range found {
		queue.candidates = append(queue.candidates, c)
		queue.dueTimes = append(queue.dueTimes, time.Now().Add(s.options.ReleasedBodyGrace))
	}
	count := slices.IndexFunc(queue.dueTimes, time.Now().Before)
	if count < 0 || s.directory.IsFull() || s.bodies.IsReclaimUrgent() {
		count = len(queue.candidates)
	}
	due := slices.Clone(queue.candidates[:count]) // Their commit may outlast the call.
	queue.candidates, queue.dueTimes = slices.Delete(queue.candidates, 0, count), queue.dueTimes[count:]
	return errors.Join(err, s.reclaimCandidates(s.running, due))
}

// reclaimBodies frees all dead ranges at once. It may overlap with runBodyReclaims.
func (s *Store) reclaimBodies(ctx context.Context) error {
	candidates, err := s.findReclaimCandidates(ctx, nil)
	return errors.Join(err, s.reclaimCandidates(ctx, candidates))
}

// reclaimCandidates works on all disks in parallel.
func (s *Store) reclaimCandidates(ctx context.Context, candidates []*bodies.Candidate) error {
	if len(candidates) == 0 {
		return nil
	}
	var disks errgroup.Group
	byDisk := map[uint32][]*bodies.Candidate{}
	for _, c := range candidates {
		byDisk[c.GetDiskNumber()] = append(byDisk[c.GetDiskNumber()], c)
	}
	for _, c := range candidates {
		if ofDisk := byDisk[c.GetDiskNumber()]; ofDisk[0] == c {
			disks.Go(func() error { return s.reclaimFiles(ctx, ofDisk) })
		}
	}
	return errors.Join(disks.Wait(), s.runInCommitter(ctx, func() error {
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
func (s *Store) findReclaimCandidates(ctx context.Context, queued []*bodies.Candidate) ([]*bodies.Candidate, error) {
	holeCount := 0
	for _, c := range queued {
		holeCount += 1 + c.GetHoleCount()
	}
	// Until the member votes, its index may be older than its body files.
	candidates := s.bodies.ListCandidates(s.votingState.Load().voting, queued)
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
		s.counters.jobs.bodyReclaim.RecordProgress()
	}
	return candidates, nil
}

// reclaimFiles goes on after a file that fails, and returns the first error.
func (s *Store) reclaimFiles(ctx context.Context, candidates []*bodies.Candidate) (failure error) {
	for _, c := range candidates {
		// A body may have been released because its commit stopped the store.
		if err := cmp.Or(ctx.Err(), s.Err()); err != nil {
			return err
		}
		err := s.directory.RetryTransient(func() error { return s.bodies.Reclaim(c) })
		if err == nil {
			s.counters.jobs.bodyReclaim.RecordProgress()
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}
