package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

const (
	// vouchSettleRounds is the number of rounds with unchanged incarnations after
	// which Vouch leaves the members to finish a long recovery by themselves.
	vouchSettleRounds = 30
	// unreachableTimeout is how long a command waits for a member that the monitor
	// finds unreachable.
	unreachableTimeout = 250 * time.Millisecond
)

// Vouch asserts that the current disks among the reachable members hold every acknowledged write. Each recovering member
// then votes once it has synced with the others, as if there were no further members. During an upgrade, Vouch first finishes
// that without the unreachable members.
//
// Vouch fails as recovery.View.CheckVouch does, or if a member keeps refusing the assertion. That lapses when
// one of the members restarts. Vouch returns when a majority votes, or after a few
// seconds if the members have accepted the assertion and are still copying records.
func (r *Repairer) Vouch(ctx context.Context) error {
	view, err := r.pollAndCheck(ctx, (*recovery.View).CheckVouch)
	if err != nil || view.IsMajority(view.Select(recovery.DiskVoting)) {
		return err
	}
	if absent := view.Members &^ view.SelectReachable(); absent != 0 && view.States[view.Self].Status.History.ID.IsZero() {
		if err := r.withHistoryLock(ctx, func() error { return r.finishUpgrade(ctx, absent) }); err != nil {
			return err
		}
	}
	if err := r.overruleConflicts(ctx, view); err != nil {
		return err
	}
	return r.spreadAssertion(ctx, (*recovery.View).CheckVouch, false)
}

// overruleConflicts makes the reachable members in view disregard the proofs of a rollback that conflicting ones have.
func (r *Repairer) overruleConflicts(ctx context.Context, view *recovery.View) error {
	overruled := view.SelectPeersWithRollbackProof()
	if overruled == 0 {
		return nil
	}
	gossip := view.States[view.Self].Status.GetGossip()
	gossip.Forks = gossip.Forks.WithoutAbsent(overruled)
	if _, err := r.mergeGossip(ctx, gossip); err != nil {
		return err
	}
	_, err := r.sendGossip(ctx, view.SelectReachable()&view.GetPeers(), gossip, waitForAll)
	return err
}

// AcceptLoss lets the members resume although a majority of their disks is known to have lost data. They merge what is
// left under a new history ID, and quarantine each record that may have been deleted. It needs all members, and does
// nothing unless there is such a loss. Otherwise it behaves as Vouch does.
func (r *Repairer) AcceptLoss(ctx context.Context) error {
	hasLoss := false
	err := r.withHistoryLock(ctx, func() error {
		view, err := r.pollAndCheck(ctx, (*recovery.View).CheckAcceptLoss)
		if hasLoss = err == nil && view.HasKnownLoss(); !hasLoss {
			return err
		}
		r.options.Logger.Error("an operator accepted that acknowledged writes may have been lost", "empty_or_old_disks", r.joinNames(view.SelectLost()))
		return r.changeHistory(ctx, view, false)
	})
	if err != nil || !hasLoss {
		return err
	}
	return r.spreadAssertion(ctx, (*recovery.View).CheckAcceptLoss, true)
}

// spreadAssertion sends an assertion for the reachable members to each of them, and again whenever their incarnations change.
func (r *Repairer) spreadAssertion(ctx context.Context, check func(*recovery.View) error, acceptsLoss bool) error {
	var previous replica.Assertion
	failedRounds := 0
	for settledRounds := 0; settledRounds < vouchSettleRounds; settledRounds++ {
		view, err := r.pollAndCheck(ctx, check)
		if err != nil || view.IsMajority(view.Select(recovery.DiskVoting)) {
			return err
		}
		assertion := replica.Assertion{Members: view.SelectReachable(), AcceptsLoss: acceptsLoss}
		reachable := slices.Collect(assertion.Members.All())
		for _, member := range reachable {
			assertion.Incarnations[member] = view.States[member].Status.Incarnation
		}
		_, errs := pull.CallEach(reachable, func(member int) (*replica.Header, error) {
			return pull.Call(ctx, r.puller, member, replica.Replica.Vouch, &replica.VouchRequest{Assertion: assertion})
		})
		failure := errors.Join(errs...)
		if failure != nil {
			if failedRounds++; failedRounds == vouchSettleRounds {
				return fmt.Errorf("vouch for %s: %w", r.joinNames(assertion.Members), failure)
			}
		}
		lacksIncarnation := slices.ContainsFunc(reachable, func(member int) bool { return assertion.Incarnations[member] == 0 })
		if failure != nil || lacksIncarnation || assertion != previous {
			settledRounds, previous = 0, assertion
		}
		if err := ctxtime.Sleep(ctx, r.options.RecoveryInterval); err != nil {
			return fmt.Errorf("vouch for %s: %w", r.joinNames(assertion.Members), err)
		}
	}
	return nil
}

// Vouch refuses an assertion that this member needs but cannot use, because it names an unreachable peer or comes from an earlier release.
func (p reportingReplica) Vouch(ctx context.Context, request *replica.VouchRequest) (*replica.Header, error) {
	if len(request.FailedWrites) > 0 {
		return p.repairer.applyFailedWrites(ctx, request)
	}
	view := p.repairer.getTrackedView()
	switch unreachable := request.Members & view.GetPeers() &^ view.SelectReachable(); {
	case p.repairer.isVoting():
	case request.Members == 0:
		return nil, fmt.Errorf("%s has been upgraded: upgrade the other running members, and then run `plenum vouch` again", view.Names[view.Self])
	case unreachable != 0:
		return nil, fmt.Errorf("%[1]s cannot reach %[2]s: reconnect them, or run `plenum vouch` on %[1]s",
			view.Names[view.Self], view.Names[unreachable.First()])
	}
	return p.Replica.Vouch(ctx, request)
}

// pollAndCheck returns the state of all members now, if check accepts it. An operator's command lets
// this member merge the gossip of all of them, which can expose old disks, so check runs again after that.
func (r *Repairer) pollAndCheck(ctx context.Context, check func(*recovery.View) error) (*recovery.View, error) {
	view, err := r.pollAndMerge(ctx)
	if err == nil {
		err = check(view)
	}
	if err == nil {
		err = r.mergeStatuses(ctx, view, view.SelectReachable())
	}
	if err == nil {
		view, err = r.pollAndMerge(ctx)
	}
	if err == nil {
		err = check(view)
	}
	return view, err
}

// pollAndMerge reads the state of all members now, and calls mergeView.
func (r *Repairer) pollAndMerge(ctx context.Context) (*recovery.View, error) {
	polls, view := r.tracker.getState().polls, r.newView()
	local, err := r.getLocalStatus(ctx)
	if err != nil {
		return nil, err
	}
	members := r.cluster.ListPeers()
	peers, errs := pull.CallEach(members, func(member int) (pull.Peer, error) {
		timeout := pull.StatusTimeout
		if !polls.peers[member].IsReachable() {
			timeout = unreachableTimeout
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return r.readPeerState(ctx, member, false)
	})
	for _, member := range members {
		polls.add(member, peers[member], errs[member], local.IsEmpty())
	}
	usable, excluded := polls.selectUsable(local)
	for _, member := range members {
		view.States[member] = recovery.Member(usable[member])
	}
	view.Excluded = excluded
	return view, r.mergeView(ctx, view)
}

// ForceRecovery makes the member stop voting and recover as after a reboot. It
// is for a machine that was restored with its memory, and so with its witness.
func (r *Repairer) ForceRecovery(context.Context) error {
	if err := r.local.StopVoting("an operator forced recovery"); err != nil {
		return err
	}
	r.restartRecovery()
	return nil
}
