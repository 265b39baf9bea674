package repair

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/meter"
	"plenum/internal/pull"
	"plenum/internal/replica"
)

// This file has the work that a lost body disk causes, on its node and on recovering peers.

// measureCopyBack counts each decrease of the lost records as progress, also if a client's
// delete has caused it.
func (s *trackedState) measureCopyBack(local *replica.StatusReply) {
	remainingCount := pull.CountLostRecords(local)
	if remainingCount == 0 || !local.Voting {
		s.copyBack = meter.Meter{}
		return
	}
	s.copyBack.SetRemaining(time.Now(), remainingCount)
}

// repairGroup runs the pulls of one round of damage repair, so that the survey of a page
// overlaps the pulls of the pages before it.
type repairGroup struct {
	repairer *Repairer
	salvager *salvager
	pulls    errgroup.Group
	// hasSlowDonor means that a pull has ended with pull.ErrDonorSlow.
	hasSlowDonor atomic.Bool
}

func (r *Repairer) newRepairGroup(salvager *salvager) *repairGroup {
	g := &repairGroup{repairer: r, salvager: salvager}
	g.pulls.SetLimit(r.puller.GetConcurrency())
	return g
}

// startPull waits while the group is at its limit. A pull that fails does not end the others.
func (g *repairGroup) startPull(ctx context.Context, member int, keys []string) {
	if len(keys) == 0 {
		return
	}
	g.pulls.Go(func() error {
		err := g.repairer.repairKeys(ctx, member, keys)
		if errors.Is(err, pull.ErrDonorSlow) {
			g.hasSlowDonor.Store(true)
			return nil
		}
		return err
	})
}
