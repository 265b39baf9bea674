package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/store/bodies"
)

const (
	// reclaimsPerCompaction divides Options.CompactionInterval. A pass without work reads nothing.
	reclaimsPerCompaction = 10
	// maxReclaimHoles bounds the memory of a pass, at 16 bytes each.
	maxReclaimHoles = 1 << 20
)

// runBodyReclaims frees the dead ranges of body files until the store stops.
func (s *Store) runBodyReclaims() {
	for s.sleep(s.running, s.options.CompactionInterval/reclaimsPerCompaction) == nil {
		err := s.counters.jobs.bodyReclaim.runStep(func() error {
			return s.reclaimBodies(s.running, s.waitForBodyReaders)
		})
		if err != nil {
			s.logFailure("reclaiming body files", err)
			_ = s.sleep(s.running, s.options.CompactionInterval)
		}
	}
}

// waitForBodyReaders lets those finish who looked a body up before it was freed, unless the
// space is needed. A later read gets ErrGone.
func (s *Store) waitForBodyReaders(ctx context.Context) error {
	deadline := time.Now().Add(s.options.ReleasedBlobGrace)
	for time.Now().Before(deadline) && !s.isDiskFull() && !s.bodies.IsReclaimUrgent() {
		if err := s.sleep(ctx, min(time.Until(deadline), time.Second)); err != nil {
			return err
		}
	}
	return nil
}

// reclaimBodies frees whatever the index does not refer to in the files that have changed.
// It calls wait, unless that is nil, between finding and freeing. Passes may overlap.
func (s *Store) reclaimBodies(ctx context.Context, wait func(context.Context) error) error {
	candidates, err := s.findReclaimCandidates(ctx)
	if err != nil || len(candidates) == 0 {
		return err
	}
	if wait != nil {
		err = wait(ctx)
	}
	// A body may have been released because its commit stopped the store.
	if err := cmp.Or(err, s.Err()); err != nil {
		return err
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
		u := s.beginIndexUpdate()
		for _, c := range candidates {
			if usage, isChanged := s.bodies.FinishReclaim(c); isChanged {
				u.set(makeBodyFileKey(c.File), &usage)
			}
		}
		if u.batch.Empty() {
			return u.batch.Close()
		}
		return s.writeIndex(u.batch, &u.contents)
	}))
}

func (s *Store) findReclaimCandidates(ctx context.Context) ([]*bodies.Candidate, error) {
	// Until the member votes, its index may be older than its body files.
	candidates, holeCount := s.bodies.ListCandidates(s.membership.Load().voting), 0
	for index, c := range candidates {
		if holeCount >= maxReclaimHoles {
			return candidates[:index], nil
		}
		err := s.index.scanExtents(c.File, func(stored bodies.Range, _ []byte) error {
			c.AddLiveRange(stored)
			return nil
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		holeCount += 1 + c.GetHoleCount()
		s.counters.jobs.bodyReclaim.recordProgress()
	}
	return candidates, nil
}

// reclaimFiles goes on after a file that fails, and returns the first error.
func (s *Store) reclaimFiles(ctx context.Context, candidates []*bodies.Candidate) (failure error) {
	for _, c := range candidates {
		if err := cmp.Or(ctx.Err(), s.Err()); err != nil {
			return err
		}
		err := s.retryTransient(func() error { return s.bodies.Reclaim(c) })
		if err == nil {
			s.counters.jobs.bodyReclaim.recordProgress()
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}
