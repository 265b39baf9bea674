package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// recovery makes a recovering member vote. It holds what one attempt has
// established, and nothing in it needs to survive a restart.
type recovery struct {
	*Repairer
	generation uint64
	// incarnation is 0 until one is begun. It exceeds all that the surveyed
	// peers knew of this member, and only those peers are used as donors.
	incarnation uint64
	surveyed    [record.MaxMembers]bool
	// certificates were all earned under incarnation, after the last drop pass.
	certificates [record.MaxMembers]*certificate
	// pulled means that an ordinary pass has finished.
	pulled       bool
	dropAttempts int
}

// certificate says that this member holds each record that a donor had when it
// recorded this member's incarnation, or a newer one, or a suspect mark.
type certificate struct {
	incarnation uint64
	voting      bool
	// mark is above every promise that the donor made before it recorded this
	// member's incarnation, and so above those that this member has forgotten.
	mark uint64
}

// runRecovery returns when the member votes, ctx ends or recovery is restarted.
func (r *Repairer) runRecovery(ctx context.Context) {
	if r.isVoting() {
		return
	}
	attempt := &recovery{Repairer: r, generation: r.restartRecovery()}
	for lastFailure := ""; ctx.Err() == nil && !attempt.isAbandoned(); {
		voted, err := attempt.advance(ctx)
		if voted {
			r.tracker.update(func(state *trackedState) { state.counters.Recoveries++ })
			attempt.setPhase(PhaseWaiting)
			r.options.Logger.Info("voting", "incarnation", attempt.incarnation)
			return
		}
		if err != nil && !errors.Is(err, errLocalChanged) && !errors.Is(err, errDonorChanged) && err.Error() != lastFailure {
			lastFailure = err.Error()
			r.logFailure(ctx, "recovery step failed", err)
			attempt.setBlocker(lastFailure, "Recovery retries by itself. If this persists, see the logs of this node and of the named member.")
		}
		_ = sleep(ctx, r.options.RecoveryInterval)
	}
}

// restartRecovery discards all that earlier recoveries have established, and
// returns the new generation.
func (r *Repairer) restartRecovery() (generation uint64) {
	r.vouched.Store(nil)
	r.tracker.update(func(state *trackedState) {
		state.generation++
		generation = state.generation
		for member := range state.peers {
			state.peers[member].status = nil
		}
	})
	return generation
}

func (c *recovery) isAbandoned() bool { return c.tracker.getState().generation != c.generation }

// advance does all that the reachable peers allow, and reports whether the
// member now votes.
func (c *recovery) advance(ctx context.Context) (bool, error) {
	state := c.tracker.getState()
	for _, member := range c.selectPeers(&state, (*peerState).isReachable) {
		if err := c.mergeStatus(ctx, state.peers[member].status); err != nil {
			return false, err
		}
	}
	if err := c.updateIncarnation(ctx, &state); err != nil {
		return false, err
	}
	local, err := c.getLocalStatus(ctx)
	if err != nil {
		return false, err
	}
	if c.incarnation == 0 {
		c.reportMissingPeers(&state, local)
		return false, nil
	}
	// Healthy voters come first: they have the most to give, and they hold each
	// tombstone or fence that an old disk among the others may lack.
	voters := c.selectPeers(&state, (*peerState).isDonor)
	voters = append(voters, c.selectPeers(&state, func(peer *peerState) bool { return peer.isVoter() && !peer.isDonor() })...)
	if isStale(c.cluster.Self, local, &local.MinEpochs) {
		return false, c.clearStale(ctx, local, voters)
	}

	donors := voters
	everyone, reachable := c.selectEveryone(&state)
	if len(voters) < c.cluster.Cover() && reachable {
		donors = append(donors, slices.DeleteFunc(slices.Clone(everyone), func(member int) bool { return slices.Contains(voters, member) })...)
	}
	var failures error
	for _, member := range donors {
		held := c.getCertificate(member)
		if !c.isCertified(everyone) && (held == nil || !held.voting && state.peers[member].isVoter()) {
			failures = errors.Join(failures, c.certifyPeer(ctx, member, &state.peers[member]))
		}
	}
	if !c.isCertified(everyone) {
		if len(voters) < c.cluster.Cover() && !reachable {
			c.reportMissingPeers(&state, local)
		}
		return false, failures
	}
	// The donors' vectors may name incarnations that only they had recorded.
	header := c.local.GetHeader()
	if local, err = c.local.GetStatus(ctx, &replica.StatusRequest{Record: &header.Incarnations}); err != nil || local.Stale {
		return false, err
	}
	var mark uint64
	for _, held := range c.certificates {
		if held != nil {
			mark = max(mark, held.mark)
		}
	}
	if err := c.local.MergeMark(mark); err != nil {
		return false, err
	}
	err = c.local.StartVoting(c.incarnation)
	return err == nil, err
}

// mergeStatus durably merges a peer's minimum epochs and clock floor.
func (c *recovery) mergeStatus(ctx context.Context, peer *replica.StatusReply) error {
	local, err := c.getLocalStatus(ctx)
	if err != nil {
		return err
	}
	merged := local.MinEpochs
	if merged.Merge(&peer.MinEpochs); merged == local.MinEpochs && peer.ClockFloor <= local.ClockFloor {
		return nil
	}
	return c.local.MergeFences(&peer.MinEpochs, peer.ClockFloor)
}

// needsIncarnation reports whether a peer knows, or may have known before this
// recovery, an incarnation of this member that is not below the current one.
func (c *recovery) needsIncarnation(state *trackedState) bool {
	if header := c.local.GetHeader(); c.incarnation != 0 && header.Incarnations[c.cluster.Self] > c.incarnation {
		return true
	}
	return slices.ContainsFunc(c.peers, func(member int) bool { return state.peers[member].isReachable() && !c.surveyed[member] }) ||
		c.incarnation == 0 && len(c.peers) == 0
}

// updateIncarnation begins an incarnation as soon as one peer has answered,
// because client writes need it, and another whenever one more peer does.
func (c *recovery) updateIncarnation(ctx context.Context, state *trackedState) error {
	if !c.needsIncarnation(state) {
		return nil
	}
	local, err := c.getLocalStatus(ctx)
	if err != nil {
		return err
	}
	self := c.cluster.Self
	incarnation, err := c.beginIncarnation(func(header replica.Header) (uint64, error) {
		return max(header.Incarnation, header.Incarnations[self], local.MinEpochs[self].Incarnation) + 2, nil
	})
	if err != nil {
		return fmt.Errorf("begin incarnation %d: %w", incarnation, err)
	}
	c.incarnation, c.certificates = incarnation, [record.MaxMembers]*certificate{}
	for _, member := range c.selectPeers(state, (*peerState).isReachable) {
		c.surveyed[member] = true
	}
	return nil
}

// selectEveryone returns the peers whose disks, in any state, together hold all
// acknowledged writes: all peers, or those that an operator has vouched for. It
// also reports whether all of them are reachable.
func (c *recovery) selectEveryone(state *trackedState) (members []int, reachable bool) {
	if vouched := c.vouched.Load(); vouched != nil && vouched[c.cluster.Self] == c.incarnation {
		members = slices.DeleteFunc(slices.Clone(c.peers), func(member int) bool { return vouched[member] == 0 })
		// A member that has restarted since may have another disk.
		if !slices.ContainsFunc(members, func(member int) bool {
			peer := &state.peers[member]
			return !peer.isVoter() && (peer.isUnreachable() || peer.status.Incarnation != vouched[member])
		}) {
			return members, true
		}
	}
	return c.peers, len(c.selectPeers(state, (*peerState).isUnreachable)) == 0
}

// getCertificate returns the certificate of member, unless it is superseded.
func (c *recovery) getCertificate(member int) *certificate {
	if held := c.certificates[member]; held != nil && !c.isSuperseded(member, held.incarnation) {
		return held
	}
	return nil
}

// isCertified reports whether the certificates cover every acknowledged write.
func (c *recovery) isCertified(everyone []int) bool {
	voterCount := 0
	for _, member := range c.peers {
		if held := c.getCertificate(member); held != nil && held.voting {
			voterCount++
		}
	}
	return voterCount >= c.cluster.Cover() ||
		!slices.ContainsFunc(everyone, func(member int) bool { return c.getCertificate(member) == nil })
}

// openDonor opens a session that ends when the member needs a new incarnation.
// The donor must still be in the state for which it was selected.
func (c *recovery) openDonor(ctx context.Context, member int, voter bool) (*session, error) {
	donor, err := c.openSession(ctx, member)
	if err != nil {
		return nil, err
	}
	donor.isCurrent = func() bool {
		state := c.tracker.getState()
		return state.generation == c.generation && !c.needsIncarnation(&state)
	}
	switch {
	case !donor.isCurrent():
		return nil, errLocalChanged
	case voter && !donor.isVoter() || c.isSuperseded(member, donor.status.Incarnation):
		return nil, errDonorChanged
	}
	return donor, c.mergeStatus(ctx, donor.status)
}

// pullOnce makes an ordinary pass, unless this recovery has made one.
func (c *recovery) pullOnce(ctx context.Context, donor *session) error {
	if c.pulled {
		return nil
	}
	err := (&pass{session: donor}).run(ctx, record.AllVersions)
	c.pulled = err == nil
	return err
}

// certifyPeer earns the certificate of member. A stale disk counts as empty.
func (c *recovery) certifyPeer(ctx context.Context, member int, selected *peerState) error {
	donor, err := c.openDonor(ctx, member, selected.isVoter())
	if err != nil {
		return err
	}
	if !donor.isVoter() && donor.status.Incarnation != selected.status.Incarnation {
		return errDonorChanged
	}
	if !donor.stale {
		c.setPhase(PhaseCertifying)
		err = c.coverDonor(ctx, donor)
		if c.recordPass(member, err); err != nil {
			return err
		}
	}
	c.certificates[member] = &certificate{incarnation: donor.status.Incarnation, voting: donor.isVoter(), mark: donor.status.Mark}
	return nil
}

// coverDonor makes the passes that a certificate stands for.
func (c *recovery) coverDonor(ctx context.Context, donor *session) error {
	if err := c.pullOnce(ctx, donor); err != nil {
		return err
	}
	// Damage is listed before the pass. A repair or revert during the pass puts
	// a record at a version that the pass may have left behind, and takes the
	// key off the list.
	donor.marksDamage = true
	listDamage := func(ctx context.Context, request *replica.ListDamageRequest) (*replica.ListDamageReply, error) {
		return callDonor(ctx, donor, replica.Replica.ListDamage, request)
	}
	if err := forEachDamagePage(ctx, listDamage, c.markSuspect); err != nil {
		return err
	}
	if err := (&pass{session: donor, certifying: true}).run(ctx, record.AllVersions); err != nil {
		return err
	}
	// The fences are read after the pass, so they cover each purge that the pass
	// saw. If they make this disk stale, a drop pass comes next.
	last, err := c.readPeerState(ctx, donor.member, false)
	if err != nil {
		return err
	}
	if last.stale {
		return errDonorChanged
	}
	if err := donor.checkHeader(&last.status.Header); err != nil {
		return err
	}
	return c.mergeStatus(ctx, last.status)
}

func (c *recovery) setPhase(phase Phase) {
	c.tracker.update(func(state *trackedState) { state.recoveryPhase, state.blocker, state.nextAction = phase, "", "" })
}

func (c *recovery) setBlocker(blocker, nextAction string) {
	c.tracker.update(func(state *trackedState) {
		state.recoveryPhase, state.blocker, state.nextAction = PhaseWaiting, blocker, nextAction
	})
}

func (c *recovery) reportMissingPeers(state *trackedState, local *replica.StatusReply) {
	unreachable := c.selectPeers(state, (*peerState).isUnreachable)
	names := c.joinNames(unreachable)
	blocker := fmt.Sprintf("Recovery needs %d voting peers, or all members in any state. Voting peers: %d. Unreachable: %s.",
		c.cluster.Cover(), len(c.selectPeers(state, (*peerState).isVoter)), names)
	nextAction := fmt.Sprintf("Start or reconnect %s.", names)
	reachableCount, lostCount := c.cluster.Size()-len(unreachable), len(c.selectPeers(state, (*peerState).hasLostData))
	if local.DataLost {
		lostCount++
	}
	if reachableCount >= c.cluster.Majority() && reachableCount-lostCount >= c.cluster.Cover() {
		nextAction += " If that is impossible and no reachable member's disk was replaced or restored from a copy, " +
			"run `plenum vouch --config FILE` on one of them."
	}
	c.setBlocker(blocker, nextAction)
}
