package repair

import (
	"context"
	"errors"
	"fmt"

	"plenum/internal/cluster"
	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// isSuperseded reports whether member is known to have left that incarnation.
func (r *Repairer) isSuperseded(member int, incarnation uint64) bool {
	var replies cluster.Replies
	replies.AddVoter(member, incarnation)
	return replies.Observe(new(r.local.GetHeader().Incarnations)) != 0
}

// readPeerState returns the status of member and the state of its disk, or a conflictError. If
// recordIncarnation is set, member first stores this member's incarnation vector, and
// the incarnation of its checkpoint.
func (r *Repairer) readPeerState(ctx context.Context, member int, recordIncarnation bool) (pull.Peer, error) {
	local, err := r.getLocalStatus(ctx)
	if err != nil {
		return pull.Peer{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.CallTimeout)
	defer cancel()
	var status *replica.StatusReply
	if recordIncarnation {
		status, err = r.registerWithPeer(ctx, member, local)
	} else {
		status, err = r.cluster.Replicas[member].GetStatus(ctx, &replica.StatusRequest{OmitReport: true})
	}
	if err == nil && status.Failed {
		err = replica.ErrFailed
	}
	if err != nil {
		return pull.Peer{}, fmt.Errorf("status of member %s: %w", r.cluster.GetName(member), err)
	}
	after, err := r.getLocalStatus(ctx)
	if err != nil {
		return pull.Peer{}, err
	}
	if conflict := recovery.FindConflict(r.cluster.Self, after, member, status); conflict != "" {
		if after.History.ID != local.History.ID {
			return r.readPeerState(ctx, member, recordIncarnation) // The status may predate that change.
		}
		r.cluster.ObserveStatus(member, status, true)
		return pull.Peer{}, conflictError{recovery.Exclusion{Conflict: conflict, Status: status}, r.cluster.GetName(member)}
	}
	r.cluster.ObserveStatus(member, status, false)
	if recordIncarnation {
		r.local.SupersedeIncarnations(&status.Incarnations)
	} else if !r.cluster.Excluded[member].Load() {
		r.local.ObserveIncarnations(&status.Incarnations)
	}
	return pull.Peer{Status: status, Disk: recovery.ClassifyDisk(member, status, local)}, nil
}

// registerWithPeer sends the gossip in local, this member's status, to member. Most calls need no commit there.
func (r *Repairer) registerWithPeer(ctx context.Context, member int, local *replica.StatusReply) (*replica.StatusReply, error) {
	view := r.getTrackedView()
	view.SetSelf(local)
	if !view.SelectGossipPeers().Contains(member) && (!local.Voting || !view.Passive.Contains(member)) {
		return nil, fmt.Errorf("too few members are reachable to exchange gossip: %w", pull.ErrDonorChanged)
	}
	gossip := local.GetGossip()
	gossip.IsRegistration = true
	return r.cluster.Replicas[member].MergeGossip(ctx, gossip)
}

// newView returns a view in which all members are unreachable.
func (r *Repairer) newView() *recovery.View {
	view := &recovery.View{
		Self: r.cluster.Self, Known: r.local.GetHeader().Incarnations, Vouched: r.local.GetAssertion(), MaxUnseenRollbacks: *r.options.MaxUnseenRollbacks,
	}
	r.setViewMembership(view)
	return view
}

func (r *Repairer) setViewMembership(view *recovery.View) {
	view.SetMembership(r.cluster.GetLatestMembership())
	view.Names[view.Self], view.IsRemoved = r.cluster.GetName(view.Self), r.cluster.IsRemoved()
}

// getTrackedView returns a view of the peers as the monitor last saw them.
func (r *Repairer) getTrackedView() *recovery.View {
	view := r.newView()
	r.tracker.update(func(state *trackedState) {
		for member, peer := range r.puller.GetPeers() {
			view.States[member] = recovery.Member(peer)
		}
		view.Excluded = state.excluded
	})
	return view
}

// getCurrentView is getTrackedView and refreshView.
func (r *Repairer) getCurrentView(ctx context.Context) (*recovery.View, error) {
	view := r.getTrackedView()
	return view, r.refreshView(ctx, view)
}

// refreshView sets the parts of view that come from this member's store.
func (r *Repairer) refreshView(ctx context.Context, view *recovery.View) error {
	local, err := r.getLocalStatus(ctx)
	if err != nil {
		return err
	}
	if local.Failed {
		return fmt.Errorf("%w: %s", replica.ErrFailed, local.Reason)
	}
	r.setViewMembership(view)
	view.SetSelf(local)
	view.Known, view.Vouched = local.Incarnations, r.local.GetAssertion()
	view.MarkStalePeers()
	return nil
}

// monitorPeer keeps the tracked status of member current. That status selects
// donors and explains delays; a decision to vote or to remove reads its own.
func (r *Repairer) monitorPeer(ctx context.Context, member int) {
	for {
		if !r.waitUntilPeer(ctx, member) {
			return
		}
		generation := r.tracker.getState().generation
		statusContext, cancel := context.WithTimeout(ctx, pull.StatusTimeout)
		before, _ := r.getLocalStatus(ctx) // A store never fails this call.
		peer, err := r.readPeerState(statusContext, member, false)
		cancel()
		local, _ := r.getLocalStatus(ctx)
		if err == nil {
			r.checkOwnDisk(ctx, local, member, peer.Status)
		}
		isConflict := errors.As(err, new(conflictError))
		r.cluster.CatchingUp[member].Store(err == nil && peer.Status.CatchingUp)
		r.tracker.update(func(state *trackedState) {
			if state.generation == generation {
				state.polls.add(member, peer, err, before.IsEmpty())
				r.publishPoll(state, member, err == nil || isConflict, local)
			}
			if !peer.IsVoter() || peer.Status.CatchingUp {
				state.peers[member].markBehind(r.options.Now())
			}
		})
		if isConflict {
			r.stopVotingAfterRollback(ctx)
		}
		interval := r.options.RecoveryInterval
		if r.isVoting() {
			interval = r.options.StatusInterval
		}
		if ctxtime.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// waitUntilPeer forgets a member that has been removed, and waits for the next one with its index. It returns false if ctx ends first.
func (r *Repairer) waitUntilPeer(ctx context.Context, member int) bool {
	if r.cluster.IsPeer(member) {
		return true
	}
	r.cluster.CatchingUp[member].Store(false)
	r.cluster.Excluded[member].Store(false)
	r.tracker.update(func(state *trackedState) {
		state.polls.add(member, pull.Peer{}, nil, false)
		state.peers[member], state.excluded[member] = peerState{}, recovery.Exclusion{}
		r.puller.SetPeer(member, pull.Peer{})
	})
	for !r.cluster.IsPeer(member) {
		if ctxtime.Sleep(ctx, r.options.StatusInterval/2) != nil {
			return false
		}
	}
	return true
}

// checkOwnDisk acts if a peer has seen an epoch or a checkpoint that this disk, with the later status local, never had. A voter stops
// voting: its witness was restored with the disk. Any other member stores that fact, because the peer may be gone before its gossip may be merged.
func (r *Repairer) checkOwnDisk(ctx context.Context, local *replica.StatusReply, member int, peer *replica.StatusReply) {
	disk := recovery.ClassifyDisk(r.cluster.Self, local, peer)
	switch {
	case local.Failed || local.Stale || local.DataLost || disk == recovery.DiskVoting || disk == recovery.DiskIntact:
	case local.Voting:
		reason := fmt.Sprintf("the disk is an old copy: member %s has seen a later state of it", r.cluster.GetName(member))
		r.options.Logger.Error("stopped voting", "reason", reason)
		r.logFailure(ctx, "cannot stop voting", r.local.StopVoting(reason))
	default:
		ctx, cancel := context.WithTimeout(ctx, pull.StatusTimeout)
		defer cancel()
		r.logFailure(ctx, "cannot record that the disk is old", r.local.MarkRolledBack(ctx))
	}
}

func (r *Repairer) joinNames(members cluster.Set) string {
	return recovery.JoinNames(r.cluster.GetLatestMembership().GetNames(), members)
}
