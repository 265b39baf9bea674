package repair

import (
	"context"
	"errors"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/recovery"
)

// syncSearchTimeout is how long a sync may fetch nothing before the next one begins beside it, unless a cover votes.
const syncSearchTimeout = time.Second

// syncGroup runs the syncs of one incarnation. Only the goroutine of the recovery calls its methods.
type syncGroup struct {
	running cluster.Set
	cancels [record.MaxMembers]context.CancelFunc
	results chan syncResult
}

type syncResult struct {
	member     int
	sync       recovery.CompletedSync
	err        error
	isCanceled bool
}

func (g *syncGroup) start(ctx context.Context, member int, sync func(context.Context) (recovery.CompletedSync, error)) {
	if g.results == nil {
		g.results = make(chan syncResult, record.MaxMembers)
	}
	ctx, cancel := context.WithCancel(ctx)
	g.cancels[member] = cancel
	g.running.Add(member)
	go func() {
		defer cancel()
		completed, err := sync(ctx)
		g.results <- syncResult{member, completed, err, ctx.Err() != nil}
	}()
}

// stop cancels the running syncs, waits for them, and discards their results.
func (g *syncGroup) stop() {
	for member := range g.running.All() {
		g.cancels[member]()
	}
	for g.running != 0 {
		g.running.Remove((<-g.results).member)
	}
}

// runSync syncs with member, unless that is in progress. It waits for the end of a sync that fetches records, since
// another would fetch the same ones. It leaves one that only searches to collectSyncs, so that no slow or lagging
// member keeps a resume quorum from being certified.
func (c *recoveryRun) runSync(ctx context.Context, view *recovery.View, member int) (failures error) {
	if c.syncs.running.Contains(member) {
		return nil
	}
	selected := view.States[member]
	c.syncs.start(ctx, member, func(ctx context.Context) (recovery.CompletedSync, error) {
		return c.syncWithPeer(ctx, member, selected)
	})
	ticker := time.NewTicker(syncSearchTimeout)
	defer ticker.Stop()
	for counters := c.puller.GetActivity().Counters; c.syncs.running.Contains(member); {
		select {
		case result := <-c.syncs.results:
			failures = errors.Join(failures, c.acceptSync(result))
		case <-ticker.C:
			previous := counters
			if counters = c.puller.GetActivity().Counters; counters == previous && !view.IsCover(view.SelectVoters()) {
				return failures
			}
		}
	}
	return failures
}

// collectSyncs takes the results of the syncs that runSync has left running. A cover of voters makes the others unnecessary.
func (c *recoveryRun) collectSyncs() (failures error) {
	for len(c.syncs.results) > 0 {
		failures = errors.Join(failures, c.acceptSync(<-c.syncs.results))
	}
	if view := c.getTrackedView(); view.IsCover(view.SelectVoters()) {
		for member := range (c.syncs.running &^ view.SelectVoters()).All() {
			c.syncs.cancels[member]()
		}
	}
	return failures
}

func (c *recoveryRun) acceptSync(result syncResult) error {
	c.syncs.running.Remove(result.member)
	if result.err == nil {
		c.Syncs[result.member] = result.sync
	} else if !result.isCanceled {
		return result.err
	}
	return nil
}

// syncWithPeer returns the recovery.CompletedSync of member.
func (c *recoveryRun) syncWithPeer(ctx context.Context, member int, selected recovery.Member) (recovery.CompletedSync, error) {
	donor, err := c.openDonor(ctx, member, selected)
	if err != nil {
		return recovery.CompletedSync{}, err
	}
	if !donor.IsStale() {
		c.setPhase(PhaseCertifying)
		if err = c.pullAllFromPeer(ctx, donor); ctx.Err() == nil {
			c.recordPass(member, err)
		}
	}
	return recovery.CompletedSync{Disk: donor.Disk, Incarnation: donor.Status.Incarnation, ProposalBound: donor.Status.ProposalBound}, err
}
