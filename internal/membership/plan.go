package membership

import (
	"fmt"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// incarnationMargin exceeds the incarnations that a member may have used unknown to the one that removes it.
const incarnationMargin = 1000

// state is what one member knows about a change. Its methods do no I/O.
type state struct {
	*replica.Membership
	// statuses is nil for the unreachable members.
	statuses [record.MaxMembers]*replica.StatusReply
}

func (s *state) joinNames(members cluster.Set) string {
	return recovery.JoinNames(s.GetNames(), members)
}

// selectWorking returns the members that vote and satisfy condition, which may be nil.
func (s *state) selectWorking(condition func(*replica.StatusReply) bool) (members cluster.Set) {
	for member := range s.Members.All() {
		if status := s.statuses[member]; status != nil && status.CountsIn(s.Configuration) && (condition == nil || condition(status)) {
			members.Add(member)
		}
	}
	return members
}

// checkMajority returns why voters could not serve.
func (s *state) checkMajority(voters cluster.Set) error {
	if working := s.selectWorking(nil); !voters.HasMajority(working) {
		return fmt.Errorf("%d of the %d remaining members vote, and a majority is %d (not voting: %s)",
			(voters & working).Count(), voters.Count(), voters.Count()/2+1, s.joinNames(voters&^working))
	}
	return nil
}

// selectBehind returns the members whose rounds the next step could void, because they have not adopted this one.
func (s *state) selectBehind() (members cluster.Set) {
	for member := range s.Members.All() {
		if status := s.statuses[member]; status != nil && status.Standing.Number < s.Number {
			members.Add(member)
		}
	}
	return members
}

// selectUntransferred returns the members that vote and have yet to finish the pending transfer.
func (s *state) selectUntransferred() cluster.Set {
	return s.selectWorking(func(status *replica.StatusReply) bool { return status.Standing.Transferred < s.PendingTransfer })
}

// planStep returns the next membership on the way to the one that the operators have asked for, or nil. The voters change by one at a time:
//
//  1. The configuration becomes joint.
//  2. It voids the rounds of the old voters alone, and each member makes its transfer.
//  3. The new voters replace the old ones.
//
// An added member is passive before these steps, and a removed one after them.
func (s *state) planStep() *replica.Membership {
	next, retired := s.NewSuccessor(), s.Leaving&^s.GetVoters()
	switch changing := s.OldVoters ^ s.NewVoters; {
	case changing&s.NewVoters&s.Leaving != 0, changing&s.OldVoters&^s.Leaving != 0: // An operator has aborted it.
		next.NewVoters, next.PendingTransfer = s.OldVoters, 0
	case changing != 0 && s.PendingTransfer == 0:
		next.MinNumber, next.PendingTransfer = s.Number, next.Number
	case changing != 0:
		if s.findTransferBlocker() != "" {
			return nil
		}
		next.OldVoters, next.RequiredTransfer, next.PendingTransfer = s.NewVoters, s.PendingTransfer, 0
	case retired != 0:
		next.Members, next.Leaving, next.MinNumber = s.Members&^retired, s.Leaving&^retired, s.Number
		for member := range retired.All() {
			next.Slots[member] = replica.MemberSlot{MinIncarnation: s.findHighestIncarnation(member) + incarnationMargin}
		}
	default:
		if next.NewVoters = s.chooseVoters(); next.NewVoters == s.OldVoters {
			return nil
		}
	}
	return next
}

func (s *state) findHighestIncarnation(member int) uint64 {
	highest := s.Slots[member].MinIncarnation
	for _, status := range s.statuses {
		if status != nil {
			highest = max(highest, status.Incarnations[member], status.MinEpochs[member].Incarnation)
		}
	}
	return highest
}

// chooseVoters returns OldVoters with at most one change. The ones that raise the tolerance of failures come first.
func (s *state) chooseVoters() cluster.Set {
	working, leaving := s.selectWorking(nil), s.Leaving&s.OldVoters
	ready := s.selectWorking(func(status *replica.StatusReply) bool { return !status.CatchingUp }) &^ s.OldVoters &^ s.Leaving
	for _, candidates := range []cluster.Set{leaving &^ working, ready, leaving & working} {
		for member := range candidates.All() {
			if voters := s.OldVoters ^ cluster.NewSet(member); voters.HasMajority(working) {
				return voters
			}
		}
	}
	return s.OldVoters
}

// findTransferBlocker returns why the new voters cannot replace the old ones yet, or "".
func (s *state) findTransferBlocker() string {
	transferred := s.selectWorking(nil) &^ s.selectUntransferred()
	undamaged := s.selectWorking(func(status *replica.StatusReply) bool { return status.DamagedCount == 0 })
	switch leaving := s.OldVoters &^ s.NewVoters; {
	case !s.NewVoters.HasMajority(transferred):
		return fmt.Sprintf("A majority of the new members must compare their data with the old ones. Waiting for %s.", s.joinNames(s.NewVoters&^transferred))
	case leaving&s.selectWorking(nil) != 0 && s.NewVoters&transferred&undamaged == 0:
		return fmt.Sprintf("All remaining members have damaged or missing objects, which %s may have. Repair their disks, or stop it to go on without those objects.",
			s.joinNames(leaving))
	}
	return ""
}

// describeStep returns what the change of member waits for.
func (s *state) describeStep(member int) string {
	status, isLeaving := s.statuses[member], s.Leaving.Contains(member)
	switch changing := s.OldVoters ^ s.NewVoters; {
	case !s.IsMajority(s.selectWorking(nil)):
		return fmt.Sprintf("It needs a voting majority of %s.", s.joinNames(s.GetVoters()))
	case changing.Contains(member) && s.PendingTransfer != 0 && s.findTransferBlocker() != "":
		return s.findTransferBlocker()
	case changing.Contains(member):
		return "The members are changing their majorities."
	case isLeaving && !s.OldVoters.Contains(member):
		return "It is in no majority any more, and is about to be disconnected."
	case isLeaving && s.checkMajority(s.OldVoters&^cluster.NewSet(member)) != nil:
		return fmt.Sprintf("It waits, because %v.", s.checkMajority(s.OldVoters&^cluster.NewSet(member)))
	case !isLeaving && status == nil:
		return "It does not run, or is unreachable. Start it with the file that `plenum member add` has written."
	case !isLeaving && (!status.Voting || status.CatchingUp):
		return "It is copying the objects."
	case changing != 0:
		return fmt.Sprintf("It follows the change of %s.", s.joinNames(changing))
	}
	return "It is about to begin."
}
