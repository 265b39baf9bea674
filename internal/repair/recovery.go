package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// recoveryRun carries out the decisions of one recovery.Attempt.
type recoveryRun struct {
	*Repairer
	recovery.Attempt
	generation uint64
	// pulled means that an ordinary pass has finished.
	pulled       atomic.Bool
	dropAttempts int
	syncs        syncGroup
}

// runRecovery returns when the member votes, ctx ends or recovery is restarted.
func (r *Repairer) runRecovery(ctx context.Context) {
	if r.isVoting() {
		return
	}
	run := &recoveryRun{Repairer: r, generation: r.restartRecovery()}
	defer run.syncs.stop()
	for lastFailure := ""; ctx.Err() == nil && !run.isRestarted(); {
		voted, err := run.advance(ctx)
		if voted {
			r.tracker.update(func(state *trackedState) { state.counters.Recoveries++ })
			run.setPhase(PhaseWaiting)
			r.options.Logger.Info("voting", "incarnation", run.Incarnation)
			return
		}
		if err != nil && !errors.Is(err, pull.ErrLocalChanged) && !errors.Is(err, pull.ErrDonorChanged) && !errors.Is(err, pull.ErrDonorSlow) {
			if err.Error() != lastFailure {
				lastFailure = err.Error()
				r.logFailure(ctx, "recovery step failed", err)
			}
			run.setAdvice(recovery.Advice{
				Blocker:    lastFailure,
				NextAction: "Recovery retries by itself. If this persists, see the logs of this node and the named one.",
			})
		}
		_ = ctxtime.Sleep(ctx, r.options.RecoveryInterval)
	}
}

// restartRecovery discards all that earlier recoveries have established, and
// returns the new generation.
func (r *Repairer) restartRecovery() (generation uint64) {
	r.tracker.update(func(state *trackedState) {
		state.generation++
		generation = state.generation
		r.puller.ClearPeers()
		clear(state.polls.peers[:])
	})
	return generation
}

func (c *recoveryRun) isRestarted() bool { return c.tracker.getState().generation != c.generation }

// advance does all that the reachable peers allow, and reports whether the
// member now votes.
func (c *recoveryRun) advance(ctx context.Context) (bool, error) {
	failures := c.collectSyncs() // The view must be from after the gossip that they have merged.
	view, err := c.prepareView(ctx)
	if err != nil {
		return false, err
	}
	c.MeasureResumeWait(view, time.Now())
	switch {
	case !view.HasGossipQuorum() || !c.HasValidIncarnation(view) || c.isStarting() && !view.IsCover(view.SelectVoters()):
		c.setAdvice(view.Advise())
		return false, nil
	case view.States[view.Self].Disk == recovery.DiskStale:
		c.syncs.stop()
		return false, c.clearStale(ctx, view)
	}
	for _, member := range c.planSyncs(view) {
		if c.IsComplete(view, view.Members) {
			break
		}
		failures = errors.Join(failures, c.runSync(ctx, view, member))
		if err := c.refreshView(ctx, view); err != nil {
			return false, err
		}
	}
	if !c.IsComplete(view, view.Members) {
		if failures == nil && c.syncs.running == 0 && view.States[view.Self].Disk != recovery.DiskStale {
			c.setAdvice(view.Advise())
		}
		return false, failures
	}
	c.syncs.stop()
	err = c.completeRecovery(ctx, view)
	return err == nil, err
}

// planSyncs is PlanSyncs with the slow voters after the other voters.
func (c *recoveryRun) planSyncs(view *recovery.View) []int {
	members := c.PlanSyncs(view)
	c.puller.SortSlowLast(members[:(cluster.NewSet(members...) & view.SelectVoters()).Count()])
	return members
}

// prepareView merges what the reachable peers know, begins an incarnation if that
// is necessary, and returns the view that results.
func (c *recoveryRun) prepareView(ctx context.Context) (*recovery.View, error) {
	view := c.getTrackedView()
	err := c.mergeView(ctx, view)
	if err != nil || !view.HasGossipQuorum() || !c.NeedsIncarnation(view) || view.States[view.Self].Status.Standing.Number != view.Number {
		return view, err
	}
	c.syncs.stop()
	incarnation := recovery.ChooseIncarnation(view)
	if err := c.reserveIncarnation(ctx, view, incarnation); err != nil {
		return nil, fmt.Errorf("reserve a new incarnation: %w", err)
	}
	if err := c.beginIncarnation(ctx, incarnation, func(replica.Header) bool { return true }); err != nil {
		return nil, fmt.Errorf("begin a new incarnation: %w", err)
	}
	c.BeginIncarnation(view, incarnation)
	return view, c.refreshView(ctx, view)
}

// reserveIncarnation makes a majority know incarnation. Client writes carry it as
// soon as it has begun, and only a higher one can fence them after this disk is lost.
func (c *recoveryRun) reserveIncarnation(ctx context.Context, view *recovery.View, incarnation uint64) error {
	request := view.States[view.Self].Status.GetGossip()
	request.Incarnations[view.Self] = incarnation
	informed, err := c.sendGossip(ctx, view.SelectReachable()&view.GetPeers(), request, view.IsMajority)
	if view.IsMajority(informed) {
		return nil
	}
	return err
}

// openDonor opens a session that ends when the member needs a new incarnation.
// The donor must still have the incarnation and the vote for which it was selected.
func (c *recoveryRun) openDonor(ctx context.Context, member int, selected recovery.Member) (*pull.Session, error) {
	donor, err := c.puller.OpenPassSession(ctx, member)
	if err != nil {
		return nil, err
	}
	donor.IsCurrent = func() bool {
		view := c.getTrackedView()
		view.States[view.Self].Disk = recovery.DiskIntact // Only its being reachable matters.
		return !c.isRestarted() && c.HasValidIncarnation(view) && !c.NeedsIncarnation(view)
	}
	switch {
	case !donor.IsCurrent():
		return nil, pull.ErrLocalChanged
	case c.isSuperseded(member, donor.Status.Incarnation),
		!donor.IsVoter() && selected.Disk == recovery.DiskVoting,
		!donor.IsVoter() && donor.Status.Incarnation != selected.Status.Incarnation:
		return nil, pull.ErrDonorChanged
	}
	return donor, c.mergeStatus(ctx, donor.Status)
}

// pullOnce makes an ordinary pass, unless this recovery has made one.
func (c *recoveryRun) pullOnce(ctx context.Context, donor *pull.Session) error {
	if c.pulled.Load() {
		return nil
	}
	err := (&pull.Pass{Session: donor}).Run(ctx, record.AllVersions)
	if errors.As(err, new(pull.UnpulledKeysError)) {
		err = nil // A certifying pass pulls or marks those keys.
	}
	c.pulled.CompareAndSwap(false, err == nil)
	return err
}

// pullAllFromPeer makes the passes that a completed sync stands for.
func (c *recoveryRun) pullAllFromPeer(ctx context.Context, donor *pull.Session) error {
	if isCertified, err := c.tryPullChanges(ctx, donor); err != nil {
		return err
	} else if !isCertified {
		if err := c.pullOnce(ctx, donor); err != nil {
			return err
		}
		if err := c.certifyDonor(ctx, donor); err != nil {
			return err
		}
	}
	// If the fences make this disk stale, a drop pass comes next.
	last, err := c.mergeFences(ctx, donor)
	if err == nil && last.IsStale() {
		return pull.ErrDonorChanged
	}
	return err
}

// certifyDonor gives this member each record that donor had at the start of the session, or a newer one, or a suspect mark.
func (r *Repairer) certifyDonor(ctx context.Context, donor *pull.Session) error {
	// Damage is listed before the pass. A repair or revert during the pass puts
	// a record at a version that the pass may have left behind, and takes the
	// key off the list.
	donor.MarksDamage = true
	listDamage := func(ctx context.Context, request *replica.ListDamageRequest) (*replica.ListDamageReply, error) {
		return pull.CallDonor(ctx, donor, replica.Replica.ListDamage, request)
	}
	markPage := func(damaged []record.KeyVersion) error { return donor.MarkUnobtainable(ctx, damaged) }
	if err := forEachDamagePage(ctx, listDamage, markPage); err != nil {
		return err
	}
	return (&pull.Pass{Session: donor, Certifying: true}).Run(ctx, record.AllVersions)
}

// completeRecovery takes the steps from the last sync to the first vote.
func (c *recoveryRun) completeRecovery(ctx context.Context, view *recovery.View) error {
	completion := c.PlanCompletion(view)
	if completion.NeedsProof {
		if err := c.puller.ProveVotes(ctx, record.AllVersions, view.IsCover); err != nil {
			return fmt.Errorf("check the votes on an old disk: %w", err)
		}
	}
	if completion.NeedsTransferProof {
		if err := c.proveMissedTransfer(ctx, view); err != nil {
			return fmt.Errorf("check the votes from before a change of the members: %w", err)
		}
	}
	gossip := view.States[view.Self].Status.GetGossip()
	// The donors' vectors may name incarnations that only they had recorded.
	gossip.Incarnations = c.local.GetHeader().Incarnations
	if completion.Fork.ID != 0 {
		if err := c.storeFork(ctx, view, *gossip, completion.Fork); err != nil {
			return err
		}
	}
	if _, err := c.mergeGossip(ctx, gossip); err != nil {
		return err
	}
	if err := c.local.MergeProposalBound(completion.ProposalBound); err != nil {
		return err
	}
	if view.RequiredTransfer > 0 {
		if err := c.local.MarkTransferred(ctx, view.RequiredTransfer); err != nil {
			return err
		}
	}
	if err := c.local.CommitRecovery(c.Incarnation); err != nil {
		return err
	}
	if err := c.announceCheckpoint(ctx, view); err != nil {
		return err
	}
	return c.local.StartVoting(c.Incarnation)
}

// announceCheckpoint makes the donors record the checkpoint of this recovery, so that
// the next one recognizes any earlier copy of this disk, whose votes it must not trust.
func (c *recoveryRun) announceCheckpoint(ctx context.Context, view *recovery.View) error {
	local, err := c.getLocalStatus(ctx)
	if err != nil {
		return err
	}
	if err := c.informDonors(ctx, view, local.GetGossip(), func(*replica.StatusReply) bool { return true }); err != nil {
		return fmt.Errorf("announce the end of recovery: %w", err)
	}
	return nil
}

// storeFork adds fork to gossip, and stores it first on the donors as pending, and then on this member as final.
// A recovery after a loss of this disk thus finds every fork that has become final.
func (c *recoveryRun) storeFork(ctx context.Context, view *recovery.View, gossip replica.Gossip, fork replica.Fork) error {
	hasFork := func(status *replica.StatusReply) bool {
		return status.Forks.Contains(fork.ID) && !fork.Start.Less(status.Checkpoints[fork.Member])
	}
	pending, final := gossip, gossip
	pending.Forks = gossip.Forks.With(fork)
	if err := c.informDonors(ctx, view, &pending, hasFork); err != nil {
		return fmt.Errorf("store a fork: %w", err)
	}
	fork.IsFinal = true
	final.Forks = gossip.Forks.With(fork)
	local, err := c.mergeGossip(ctx, &final)
	if err == nil && !hasFork(local) {
		return pull.ErrLocalChanged // The history has changed.
	}
	return err
}

// informDonors is sendCheckedGossip to so many donors that their syncs alone complete the recovery.
func (c *recoveryRun) informDonors(ctx context.Context, view *recovery.View, gossip *replica.Gossip, isStored func(*replica.StatusReply) bool) error {
	isEnough := func(informed cluster.Set) bool {
		view.Known = c.local.GetHeader().Incarnations
		return c.IsComplete(view, informed)
	}
	informed, err := c.sendCheckedGossip(ctx, c.SelectDonors(view), gossip, isStored, isEnough)
	if isEnough(informed) {
		return nil
	}
	return cmp.Or(err, pull.ErrDonorChanged)
}

func (c *recoveryRun) setPhase(phase Phase) {
	c.tracker.update(func(state *trackedState) { state.recoveryPhase, state.advice = phase, recovery.Advice{} })
}

func (c *recoveryRun) setAdvice(advice recovery.Advice) {
	c.tracker.update(func(state *trackedState) { state.recoveryPhase, state.advice = PhaseWaiting, advice })
}
