package recovery

import (
	"fmt"

	"plenum/internal/cluster"
	"plenum/internal/replica"
)

// This file has what a change of the members means for recovery (journal/membership.md).

// RemovedReason says why a member that is not in the latest membership does not vote.
const RemovedReason = "this node has been removed from the cluster"

// GetStanding returns the replica.Header.Standing of the member.
func (s *State) GetStanding() cluster.Standing {
	membership := s.Gossip.Membership
	if membership == nil {
		return cluster.Standing{}
	}
	return cluster.Standing{Number: membership.Number, MinNumber: membership.MinNumber, Transferred: s.Transferred}
}

// IsBeforeTransfer reports whether the voters are changing, or have changed without this member's transfer.
func (s *State) IsBeforeTransfer() bool {
	membership := s.Gossip.Membership
	return membership != nil && s.Transferred < max(membership.RequiredTransfer, membership.PendingTransfer)
}

func (s *State) findMembershipBlocker(self int) string {
	switch membership := s.Gossip.Membership; {
	case membership == nil:
	case !membership.Members.Contains(self):
		return RemovedReason
	case s.Transferred < membership.RequiredTransfer:
		return "the members have changed without this one"
	}
	return ""
}

// ResetMembership returns the successor of current in which members vote, and no change is in progress. It is for a new
// history, in which no earlier incarnation or transfer counts.
func ResetMembership(current *replica.Membership, members cluster.Set) *replica.Membership {
	next := current.NewSuccessor()
	next.Configuration = cluster.Configuration{Members: members, OldVoters: members, NewVoters: members, Number: next.Number, MinNumber: next.Number}
	next.Leaving, next.PendingTransfer = 0, 0
	for member := range next.Slots {
		if next.Slots[member].MinIncarnation = 0; !members.Contains(member) {
			next.Slots[member] = replica.MemberSlot{}
		}
	}
	return next
}

// SetMembership makes v that of membership, of which Self may be no part. Passive peers are in no quorum, so v leaves them out.
func (v *View) SetMembership(membership *replica.Membership) {
	v.Configuration, v.Passive = membership.Configuration, membership.Members&^membership.GetVoters()
	v.Members = v.GetVoters() | cluster.NewSet(v.Self)
	v.Names = membership.GetNames()
	for len(v.Names) <= v.Self {
		v.Names = append(v.Names, "")
	}
}

// isSelfPassive reports whether Self is in no quorum. It then recovers only from a cover of voters.
func (v *View) isSelfPassive() bool { return !v.GetVoters().Contains(v.Self) }

// hasMissedTransfer reports whether the votes of member, which is reachable, were cast for earlier voters and are unproven.
func (v *View) hasMissedTransfer(member int) bool {
	return v.States[member].Status.Standing.Transferred < v.RequiredTransfer
}

// awaitsTransferredVoter reports whether Self should let a peer vote first, which can then prove its votes.
func (v *View) awaitsTransferredVoter() bool {
	if !v.hasMissedTransfer(v.Self) || v.SelectVoters() != 0 {
		return false
	}
	for member := range (v.Select(DiskIntact) & v.GetPeers()).All() {
		if !v.hasMissedTransfer(member) {
			return true
		}
	}
	return false
}

func (v *View) adviseOnMembership() (_ Advice, found bool) {
	switch {
	case v.IsRemoved:
		return Advice{
			Blocker:    "It is no member of the cluster any more, and exchanges no data.",
			NextAction: "Stop it. To use its host again, empty its disks and run `plenum member add`.",
		}, true
	case v.GetVoters() == 0:
		return Advice{
			Blocker:    "No member has connected to this node yet.",
			NextAction: "Check that `plenum status` on a member lists this node, and that the members can reach its peer port.",
		}, true
	case v.isSelfPassive() && !v.IsCover(v.SelectVoters()) && v.SelectConflicting() == 0:
		return Advice{
			Blocker:    fmt.Sprintf("A new member needs %d voting peers, and there are %d.", v.GetCoverSize(), v.SelectVoters().Count()),
			NextAction: "Follow the advice for the other members.",
		}, true
	}
	return Advice{}, false
}
