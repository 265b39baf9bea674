package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// This file has the work that a lost body disk causes, on its node and on recovering peers.

func countLostRecords(status *replica.StatusReply) (count int64) {
	for _, disk := range status.Disks {
		count += int64(disk.LostRecordCount)
	}
	return count
}

// hasLostBodies reports whether a bulk copy from the peer would have gaps.
func (p *peerState) hasLostBodies() bool { return p.status != nil && countLostRecords(p.status) > 0 }

// measureCopyBack counts each decrease of the lost records as progress, also if a client's
// delete has caused it.
func (s *trackedState) measureCopyBack(local *replica.StatusReply) {
	remainingCount := countLostRecords(local)
	if remainingCount == 0 || !local.Voting {
		s.copyBack = meter{}
		return
	}
	doneCount := max(s.copyBack.done, s.copyBack.total-remainingCount)
	s.copyBack.set(time.Now(), doneCount, doneCount+remainingCount)
}

// repairGroup runs the pulls of one round of damage repair, so that the survey of a page
// overlaps the pulls of the pages before it.
type repairGroup struct {
	repairer *Repairer
	salvager *salvager
	pulls    errgroup.Group
	// hasSlowDonor means that a pull has ended with errDonorSlow.
	hasSlowDonor atomic.Bool
}

func (r *Repairer) newRepairGroup(salvager *salvager) *repairGroup {
	g := &repairGroup{repairer: r, salvager: salvager}
	g.pulls.SetLimit(max(r.getStreamCount(), workersPerDonor*len(r.peers)))
	return g
}

// startPull waits while the group is at its limit. A pull that fails does not end the others.
func (g *repairGroup) startPull(ctx context.Context, member int, keys []string) {
	if len(keys) == 0 {
		return
	}
	g.pulls.Go(func() error {
		err := g.repairer.repairKeys(ctx, member, keys)
		if errors.Is(err, errDonorSlow) {
			g.hasSlowDonor.Store(true)
			return nil
		}
		return err
	})
}

// markUnobtainable takes a suspect mark for each of damaged, which donor cannot supply, unless
// this member has that write or gets it from another voter. Those failures only cost marks.
func (s *session) markUnobtainable(ctx context.Context, damaged []record.KeyVersion) error {
	r := s.repairer
	state := r.tracker.getState()
	others := slices.DeleteFunc(r.selectPeers(&state, (*peerState).isVoter), func(member int) bool {
		return member == s.member
	})
	missing, err := r.selectMissing(damaged)
	// Each key is offered to the next voter in each round, and to the slow ones after all others.
	shares := map[string]int{}
	for index, write := range missing {
		shares[write.Key] = index
	}
	for round := 0; round < 2*len(others) && len(missing) > 0 && err == nil && !r.isDiskFull(ctx); round++ {
		keys := map[int][]string{}
		for _, write := range missing {
			member := others[(shares[write.Key]+round)%len(others)]
			keys[member] = append(keys[member], write.Key)
		}
		var pulls sync.WaitGroup
		for _, member := range others {
			pulls.Go(func() {
				if round < len(others) {
					s.pullFromOtherVoter(withReplaceableDonor(ctx), member, keys[member])
				} else if r.selectSlowPeers().Contains(member) && !r.selectHungPeers().Contains(member) {
					s.pullFromOtherVoter(ctx, member, keys[member])
				}
			})
		}
		pulls.Wait()
		missing, err = r.selectMissing(missing)
	}
	if err != nil {
		return err
	}
	return r.markSuspect(missing)
}

func (s *session) pullFromOtherVoter(ctx context.Context, member int, keys []string) {
	if len(keys) == 0 {
		return
	}
	if other := s.openOtherVoter(ctx, member); other != nil {
		_, _ = other.pullKeys(ctx, keys)
	}
}
