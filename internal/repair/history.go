package repair

import (
	"context"
	"errors"
	"fmt"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/ctxtime"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

const maxProposalAttempts = 5

var errProposalFailed = errors.New("the proposal of a new history has failed")

// runHistoryChanges changes the history whenever recovery.View.NeedsNewHistory holds. Any member can,
// but each one leaves that to the lower ones for a while, because concurrent proposals cancel each other.
func (r *Repairer) runHistoryChanges(ctx context.Context) {
	var dueSince time.Time
	for failureCount := 0; ; {
		interval := r.options.StatusInterval
		view, err := r.getCurrentView(ctx)
		if err == nil && view.States[view.Self].Status.History.ID.IsZero() {
			interval = r.options.RecoveryInterval
		}
		delay := time.Duration(2*r.cluster.Self+min(failureCount, 10)) * r.options.StatusInterval
		switch {
		case err != nil || !view.NeedsNewHistory() || r.isStarting():
			dueSince, failureCount = time.Time{}, 0
		case dueSince.IsZero() && delay > 0:
			dueSince = time.Now()
		case time.Since(dueSince) >= delay:
			r.logFailure(ctx, "cannot change the history", r.changeHistoryIfNeeded(ctx))
			dueSince, failureCount = time.Now(), failureCount+1
		}
		if ctxtime.Sleep(ctx, interval) != nil {
			return
		}
	}
}

func (r *Repairer) changeHistoryIfNeeded(ctx context.Context) error {
	return r.withHistoryLock(ctx, func() error {
		view, err := r.pollAndMerge(ctx)
		if err != nil || !view.NeedsNewHistory() {
			return err
		}
		return r.changeHistory(ctx, view, true)
	})
}

// withHistoryLock runs step, which polls the members and may call changeHistory. A proposal replaces this member's
// previous one on its peers, which is safe only if the poll has shown that this one was not activated, or all have followed it.
//
// It repeats step for a few seconds after errProposalFailed. A peer may still exclude a member that has just joined, or be proposing too.
func (r *Repairer) withHistoryLock(ctx context.Context, step func() error) error {
	if err := r.historyLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.historyLock.Release(1)
	for attempt := 1; ; attempt++ {
		err := step()
		if !errors.Is(err, errProposalFailed) || attempt == maxProposalAttempts || ctxtime.Sleep(ctx, r.options.StatusInterval) != nil {
			return err
		}
	}
}

// changeHistory gives the reachable members in view, whose gossip this member has merged, a new history ID.
// Every disk that takes no part conflicts with them afterwards. isLossless sets replica.History.Predecessor. The caller holds historyLock.
func (r *Repairer) changeHistory(ctx context.Context, view *recovery.View, isLossless bool) error {
	if outdated := view.SelectOutdated(); outdated != 0 {
		return fmt.Errorf("this needs the current release on all running members: upgrade %s first", r.joinNames(outdated))
	}
	gossip, participants := view.States[view.Self].Status.GetGossip(), view.SelectReachable()
	proposal := replica.PendingHistory{Round: gossip.History.GetRound() + 1, ID: replica.NewHistoryID()}
	gossip.History.Pending[view.Self] = proposal
	if local, err := r.mergeGossip(ctx, gossip); err != nil {
		return fmt.Errorf("store the proposal of a new history: %w", err)
	} else if !local.IsPending(proposal.ID) {
		return fmt.Errorf("%w: the history has just changed", errProposalFailed)
	}
	isStored := func(status *replica.StatusReply) bool { return status.IsPending(proposal.ID) }
	informed, err := r.sendCheckedGossip(ctx, participants&view.GetPeers(), gossip, isStored, waitForAll)
	if informed != participants {
		return fmt.Errorf("%w on %s: %w", errProposalFailed, r.joinNames(participants&^informed), err)
	}
	if err := r.local.ActivateHistory(ctx, proposal.ID, isLossless); err != nil {
		return fmt.Errorf("%w: %w", errProposalFailed, err)
	}
	r.options.Logger.Info("began a new history", "history", proposal.ID.String(), "previous", gossip.History.ID.String(),
		"members", r.joinNames(participants))
	if err := r.refreshView(ctx, view); err != nil {
		return err
	}
	_, err = r.sendGossip(ctx, participants&view.GetPeers(), view.States[view.Self].Status.GetGossip(), waitForAll)
	r.logFailure(ctx, "some members will learn of the new history later", err)
	return nil
}

// FinishUpgrade raises the cluster version although the members with absentNames are unreachable. Those then need
// store.Store.JoinHistory. It does nothing if the upgrade has finished, which needs no operator if all members are present.
func (r *Repairer) FinishUpgrade(ctx context.Context, absentNames []string) error {
	var absent cluster.Set
	for _, name := range absentNames {
		member, found := r.cluster.GetMembership().FindMember(name)
		if !found {
			return fmt.Errorf("%q is not a member; the members are %s", name, r.joinNames(r.cluster.GetConfiguration().Members))
		}
		absent.Add(member)
	}
	return r.withHistoryLock(ctx, func() error { return r.finishUpgrade(ctx, absent) })
}

// finishUpgrade gives the reachable members their first history ID, if all others are among absent and an operator may vouch for that.
func (r *Repairer) finishUpgrade(ctx context.Context, absent cluster.Set) error {
	view, err := r.pollAndMerge(ctx)
	if err != nil || !view.States[view.Self].Status.History.ID.IsZero() {
		return err
	}
	if unnamed := view.Members &^ view.SelectReachable() &^ absent; unnamed != 0 {
		return fmt.Errorf("the upgrade also needs %s: start those members under this release, or name them as absent", r.joinNames(unnamed))
	}
	if err := view.CheckVouch(); err != nil && view.SelectReachable() != view.Members {
		return fmt.Errorf("finishing the upgrade without some members counts as a vouch: %w", err)
	}
	if err := r.mergeStatuses(ctx, view, view.SelectReachable()); err != nil {
		return err
	}
	return r.changeHistory(ctx, view, view.SelectReachable() == view.Members)
}
