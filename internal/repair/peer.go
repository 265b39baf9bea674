package repair

import (
	"context"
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

// readPeerState returns the status of member and the state of its disk. If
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
		gossip := r.newCheckpointGossip(local)
		gossip.Checkpoints[r.cluster.Self].Counter = 0 // Most sessions then need no commit.
		status, err = r.cluster.Replicas[member].MergeGossip(ctx, gossip)
	} else {
		status, err = r.cluster.Replicas[member].GetStatus(ctx, &replica.StatusRequest{OmitReport: true})
	}
	if err == nil && status.Failed {
		err = replica.ErrFailed
	}
	if err != nil {
		return pull.Peer{}, fmt.Errorf("status of member %s: %w", r.cluster.Names[member], err)
	}
	r.local.ObserveIncarnations(&status.Incarnations)
	return pull.Peer{Status: status, Disk: recovery.ClassifyDisk(member, status, recovery.PredictFences(r.cluster.Self, local, status))}, nil
}

// newView returns a view in which all members are unreachable.
func (r *Repairer) newView() *recovery.View {
	return &recovery.View{
		Configuration: r.cluster.GetConfiguration(), Self: r.cluster.Self, Names: r.cluster.Names,
		Known: r.local.GetHeader().Incarnations,
	}
}

// getTrackedView returns a view of the peers as the monitor last saw them.
func (r *Repairer) getTrackedView() *recovery.View {
	view, peers := r.newView(), r.puller.GetPeers()
	for _, member := range r.peers {
		view.States[member] = recovery.Member(peers[member])
	}
	return view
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
	view.States[view.Self] = recovery.Member{Status: local, Disk: recovery.ClassifyDisk(view.Self, local, local)}
	view.Known, view.Vouched = local.Incarnations, r.local.GetVouched()
	view.MarkStalePeers()
	return nil
}

// monitorPeer keeps the tracked status of member current. That status selects
// donors and explains delays; a decision to vote or to remove reads its own.
func (r *Repairer) monitorPeer(ctx context.Context, member int) {
	for {
		generation := r.tracker.getState().generation
		statusContext, cancel := context.WithTimeout(ctx, pull.StatusTimeout)
		peer, err := r.readPeerState(statusContext, member, false)
		cancel()
		if err == nil {
			r.checkOwnDisk(ctx, member, peer.Status)
		}
		r.cluster.CatchingUp[member].Store(err == nil && peer.Status.CatchingUp)
		r.tracker.update(func(state *trackedState) {
			if state.generation == generation {
				r.puller.SetPeer(member, peer)
			}
			if !peer.IsVoter() || peer.Status.CatchingUp {
				state.peers[member].markBehind(r.options.Now())
			}
		})
		interval := r.options.RecoveryInterval
		if r.isVoting() {
			interval = r.options.StatusInterval
		}
		if ctxtime.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// checkOwnDisk stops voting if a peer has seen an epoch or a checkpoint that this disk
// never had, which happens when the witness is restored with the disk.
func (r *Repairer) checkOwnDisk(ctx context.Context, member int, peer *replica.StatusReply) {
	local, err := r.getLocalStatus(ctx)
	if err == nil && local.Voting && recovery.ClassifyDisk(r.cluster.Self, local, peer) != recovery.DiskVoting {
		reason := fmt.Sprintf("the disk is an old copy: member %s has seen a later state of it", r.cluster.Names[member])
		r.options.Logger.Error("stopped voting", "reason", reason)
		r.logFailure(ctx, "cannot stop voting", r.local.StopVoting(reason))
	}
}

func (r *Repairer) joinNames(members cluster.Set) string {
	return recovery.JoinNames(r.cluster.Names, members)
}
