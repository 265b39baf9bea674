package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"plenum/internal/cluster"
	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// runTransfers makes the transfer of each joint configuration, while the member goes on voting.
func (r *Repairer) runTransfers(ctx context.Context) {
	for interval := r.options.StatusInterval / 4; ctxtime.Sleep(ctx, interval) == nil; {
		header, membership := r.local.GetHeader(), r.cluster.GetMembership()
		var err error
		if header.Voting && header.Standing.Transferred < membership.PendingTransfer {
			err = r.transfer(ctx, membership)
		}
		if r.tracker.update(func(state *trackedState) { state.transferFailure = err }); err != nil {
			r.logFailure(ctx, "the transfer for a change of the members failed, and is repeated", err)
			_ = ctxtime.Sleep(ctx, r.options.StatusInterval)
		}
	}
}

// transfer gives this member the records and promises of a majority of the old voters, which no longer count in rounds of the
// old voters alone. Its votes from those rounds then become tentative unless they are committed, since fewer voters could commit them.
func (r *Repairer) transfer(ctx context.Context, membership *replica.Membership) error {
	before := r.local.GetHeader()
	isCurrent := func() bool {
		header := r.local.GetHeader()
		return header.Voting && header.Incarnation == before.Incarnation && r.cluster.GetMembership().PendingTransfer == membership.PendingTransfer
	}
	var donors cluster.Replies
	donors.AddVoter(r.cluster.Self, before.Incarnation)
	clock, failures := before.Clock, error(nil)
	for _, member := range r.puller.SortSlowLast(r.puller.SelectPeers(pull.Peer.IsVoter)) {
		if membership.OldVoters.HasMajority(donors.Voters) || !membership.OldVoters.Contains(member) {
			continue
		}
		status, err := r.transferFromPeer(ctx, member, isCurrent)
		if failures = errors.Join(failures, err); err == nil {
			donors.AddVoter(member, status.Incarnation)
			clock = max(clock, status.Clock)
		}
	}
	if donors.Observe(new(r.local.GetHeader().Incarnations)); !membership.OldVoters.HasMajority(donors.Voters) {
		return cmp.Or(failures, fmt.Errorf("it needs a majority of %s", r.joinNames(membership.OldVoters)))
	}
	// The writes in flight are then above clock, and are not denied their votes.
	if err := ctxtime.Sleep(ctx, r.options.StatusInterval); err != nil {
		return err
	}
	if err := r.local.MergeProposalBound(clock + 1); err != nil {
		return err
	}
	// This commit follows each vote that the earlier promises have allowed.
	if err := r.local.AdvanceCheckpoint(ctx); err != nil {
		return err
	}
	isCommitted := func(holders cluster.Set) bool {
		return membership.OldVoters.HasMajority(holders | cluster.NewSet(r.cluster.Self))
	}
	if err := r.puller.ProveVotes(ctx, record.VersionRange{End: record.Version{Time: clock + 1}}, isCommitted); err != nil {
		return fmt.Errorf("check the votes: %w", err)
	}
	if !isCurrent() {
		return pull.ErrLocalChanged
	}
	return r.local.MarkTransferred(ctx, membership.PendingTransfer)
}

// transferFromPeer certifies member, and returns its status from the start. Opening the session makes it adopt this member's configuration.
func (r *Repairer) transferFromPeer(ctx context.Context, member int, isCurrent func() bool) (*replica.StatusReply, error) {
	donor, err := r.puller.OpenPassSession(ctx, member)
	if err != nil {
		return nil, err
	} else if !donor.IsVoter() {
		return nil, pull.ErrDonorChanged
	}
	donor.IsCurrent = isCurrent
	return donor.Status, r.certifyDonor(ctx, donor)
}

// proveMissedTransfer keeps the votes that a voter holds too. That one has either shown them to be committed, or cast them after its transfer.
func (r *Repairer) proveMissedTransfer(ctx context.Context, view *recovery.View) error {
	voters := view.SelectVoters()
	if voters == 0 {
		return r.puller.ClearVotes(ctx)
	}
	return r.puller.ProveVotes(ctx, record.AllVersions, func(holders cluster.Set) bool { return holders&voters != 0 })
}

// stopVotingIfObsolete stops a member that was absent during its removal, or that serves with the members of long ago.
func (r *Repairer) stopVotingIfObsolete(ctx context.Context) {
	reason := recovery.RemovedReason
	if r.cluster.IsObsolete() {
		reason = "the disk is from before a change of the members, and conflicts with the present ones"
	} else if !r.cluster.IsRemoved() {
		return
	}
	if r.isVoting() {
		r.options.Logger.Error("stopped voting", "reason", reason)
		r.logFailure(ctx, "cannot stop voting", r.local.StopVoting(reason))
	}
}

// GetStatuses returns this member's status, and the last one of each peer that is reachable and does not conflict with it.
func (r *Repairer) GetStatuses(ctx context.Context) (statuses [record.MaxMembers]*replica.StatusReply) {
	for member, peer := range r.puller.GetPeers() {
		statuses[member] = peer.Status
	}
	if local, err := r.GetReplica().GetStatus(ctx, &replica.StatusRequest{OmitReport: true}); err == nil {
		statuses[r.cluster.Self] = local
	}
	return statuses
}

// AdoptMembership stores membership, which is committed and the successor of this member's, and offers it to the peers.
func (r *Repairer) AdoptMembership(ctx context.Context, membership *replica.Membership) error {
	view, err := r.getCurrentView(ctx)
	if err != nil {
		return err
	}
	gossip, peers := view.States[view.Self].Status.GetGossip(), view.SelectGossipPeers()
	if gossip.Membership = membership; view.States[view.Self].Status.Voting {
		peers |= view.Passive & cluster.NewSet(r.puller.SelectPeers(pull.Peer.IsVoter)...)
	}
	if _, err := r.mergeGossip(ctx, gossip); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, pull.StatusTimeout)
	defer cancel()
	_, _ = r.sendGossip(ctx, peers, gossip, waitForAll) // The others find it in their next poll.
	return nil
}
