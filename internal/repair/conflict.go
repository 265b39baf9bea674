package repair

import (
	"context"
	"errors"
	"fmt"

	"plenum/internal/cluster"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// conflictError is the result of readPeerState for a peer that conflicts with this member.
type conflictError struct {
	recovery.Exclusion
	name string
}

func (e conflictError) Error() string {
	return fmt.Sprintf("member %s conflicts: %s", e.name, e.Conflict)
}

// pollResults has the last result of readPeerState for each peer.
type pollResults struct {
	peers [record.MaxMembers]pull.Peer
	// conflicts keeps an element until that peer answers without a conflict. Its becoming
	// unreachable must not let the other members resume without an operator.
	conflicts [record.MaxMembers]recovery.Exclusion
	// polledWhileEmpty has the peers whose history IDs this member could not compare with its own, because it had none yet.
	polledWhileEmpty cluster.Set
}

func (p *pollResults) add(member int, peer pull.Peer, err error, wasEmpty bool) {
	p.peers[member] = peer
	if p.polledWhileEmpty.Remove(member); wasEmpty && err == nil {
		p.polledWhileEmpty.Add(member)
	}
	if conflict, isConflict := errors.AsType[conflictError](err); isConflict || err == nil {
		p.conflicts[member] = conflict.Exclusion
	}
}

// selectUsable returns the peers that conflict neither with this member, which has the status local, nor with each other.
func (p *pollResults) selectUsable(local *replica.StatusReply) (usable [record.MaxMembers]pull.Peer, excluded [record.MaxMembers]recovery.Exclusion) {
	var statuses [record.MaxMembers]*replica.StatusReply
	for member, peer := range p.peers {
		statuses[member] = peer.Status
	}
	usable, excluded = p.peers, p.conflicts
	for member, conflict := range recovery.FindMutualConflicts(&statuses, local.IsEmpty() || p.polledWhileEmpty != 0) {
		if conflict != "" {
			usable[member], excluded[member] = pull.Peer{}, recovery.Exclusion{Conflict: conflict, Status: statuses[member]}
		}
	}
	return usable, excluded
}

// stopVotingAfterRollback stops voting if a member that was absent proves that the others have resumed from old disks.
func (r *Repairer) stopVotingAfterRollback(ctx context.Context) {
	view, err := r.getCurrentView(ctx)
	if err != nil || !view.States[view.Self].Status.Voting {
		return
	}
	if absent := view.SelectPeersWithRollbackProof(); absent != 0 {
		reason := fmt.Sprintf("the cluster has resumed from old disks: %s has seen later states of them", r.joinNames(absent))
		r.options.Logger.Error("stopped voting", "reason", reason)
		r.logFailure(ctx, "cannot stop voting", r.local.StopVoting(reason))
	}
}

// publishPoll makes the puller, the transport and the store follow state.polls, in which the result of polled is new.
func (r *Repairer) publishPoll(state *trackedState, polled int, isAnswered bool, local *replica.StatusReply) {
	usable, excluded := state.polls.selectUsable(local)
	var conflictingVoters cluster.Set
	for _, member := range r.cluster.ListPeers() {
		conflict, previous := excluded[member].Conflict, state.excluded[member].Conflict
		r.puller.SetPeer(member, usable[member])
		// Without a new answer, a handshake may know better.
		if member == polled && isAnswered || conflict != previous {
			r.cluster.Excluded[member].Store(conflict != "")
		}
		if conflict != "" && conflict != previous {
			r.options.Logger.Error("a peer conflicts, and gets only status requests", "peer", r.cluster.GetName(member), "cause", conflict,
				"peer_history", excluded[member].Status.History.ID.String(), "history", local.History.ID.String())
		}
		if conflict != "" && excluded[member].Status.Voting {
			conflictingVoters.Add(member)
		}
	}
	state.excluded = excluded
	r.local.SetOutvoted(r.cluster.GetConfiguration().IsMajority(conflictingVoters))
}
