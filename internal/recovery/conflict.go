package recovery

import (
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Conflict says why two members must exchange nothing but their statuses. The empty Conflict is none.
// No conflict says which side is right: an operator decides that.
type Conflict string

// The conflicts. They have no quotation marks, because the status redacts quoted text for callers without the admin token.
const (
	ConflictHistory Conflict = "the disks have different history IDs"
	ConflictFork    Conflict = "one side has resumed from a state after which the other has seen changes"
	ConflictUpgrade Conflict = "one side knows a member from a backup from before its upgrade"
	ConflictRelease Conflict = "one side runs a release that is older than the cluster version"
	ConflictMembers Conflict = "the two sides have changed the members in different ways"
	ConflictWitness Conflict = "a disk has been replaced by one from another history"
)

// FindAncestryConflict compares what two disks know.
func FindAncestryConflict(first, second replica.Ancestry) Conflict {
	first.Follow(&second)
	second.Follow(&first)
	switch {
	case first.History.ID != second.History.ID:
		return ConflictHistory
	case missesFork(&first, &second), missesFork(&second, &first):
		return ConflictFork
	case first.Membership.ConflictsWith(second.Membership):
		return ConflictMembers
	case first.Legacy == nil || second.Legacy == nil:
		return ""
	case missesLegacyFork(first.Legacy, second.Legacy), missesLegacyFork(second.Legacy, first.Legacy):
		return ConflictFork
	}
	for member, id := range first.Legacy.UpgradeIDs {
		if other := second.Legacy.UpgradeIDs[member]; id != 0 && other != 0 && id != other {
			return ConflictUpgrade
		}
	}
	return ""
}

// missesFork reports whether disk has seen a member pass the start of a final fork in other without that fork.
func missesFork(disk, other *replica.Ancestry) bool {
	return slices.ContainsFunc(other.Forks.List(), func(fork replica.Fork) bool {
		return fork.IsFinal && fork.Start.Less(disk.Checkpoints[fork.Member]) && !disk.Forks.Contains(fork.ID)
	})
}

// missesLegacyFork is missesFork for the forks of disk format 3.
func missesLegacyFork(disk, other *replica.LegacyGossip) bool {
	for member, known := range disk.Progress {
		for _, fork := range other.Forks.Get(member) {
			// A counter of 0 may be from an attempt that failed.
			if known.Counter != 0 && fork.SkipsCheckpoint(known) && fork.ProposalBound != replica.DiscardedDiskBound &&
				!disk.Forks.Contains(member, fork.Incarnation) {
				return true
			}
		}
	}
	return false
}

// findDiskConflict returns the conflict of the disk of member, which has status, with known, which may be the same status.
func findDiskConflict(member int, status, known *replica.StatusReply) Conflict {
	switch {
	case status.ContradictsWitness:
		return ConflictWitness
	case status.ProtocolVersion < known.ClusterVersion:
		return ConflictRelease
	case known.Legacy != nil && status.History.ID.IsZero() && !status.Cleared && known.Legacy.Forks.IsDiscarded(member, status.Checkpoint):
		return ConflictFork
	}
	return ""
}

// FindOwnConflict returns a conflict that member, which has status, has with every other member.
func FindOwnConflict(member int, status *replica.StatusReply) Conflict {
	return findDiskConflict(member, status, status)
}

// FindConflict compares the statuses of two members.
func FindConflict(firstMember int, first *replica.StatusReply, secondMember int, second *replica.StatusReply) Conflict {
	for _, conflict := range [...]Conflict{
		findDiskConflict(firstMember, first, second), findDiskConflict(secondMember, second, first),
		FindOwnConflict(firstMember, first), FindOwnConflict(secondMember, second),
	} {
		if conflict != "" {
			return conflict
		}
	}
	return FindAncestryConflict(first.Ancestry, second.Ancestry)
}

// provesRollback reports whether the disk of member shows that the side of resumed may have lost writes. That side has resumed without
// member, and so many of the disks on which it relied were old copies that the others are no cover.
//
// A disk from a discarded history differs from that in one respect only: its member has since merged those forks with another disk.
func (v *View) provesRollback(member int, disk, resumed *replica.StatusReply) bool {
	// A vouch during an upgrade leaves the absent members without a history ID.
	if !disk.History.ID.IsZero() && disk.History.ID != resumed.History.ID {
		return false
	}
	missed := slices.DeleteFunc(slices.Clone(resumed.Forks.List()), func(fork replica.Fork) bool { return !fork.IsFinal || disk.Forks.Contains(fork.ID) })
	var old cluster.Set
	for _, fork := range missed {
		if fork.Start.Less(disk.Checkpoints[fork.Member]) {
			old.Add(fork.Member)
		}
	}
	return slices.ContainsFunc(missed, func(fork replica.Fork) bool {
		return fork.Absent.Contains(member) && fork.Trusted&old != 0 && !v.IsCover(fork.Trusted&^old)
	})
}

// SelectPeersWithRollbackProof returns the conflicting peers that prove that the side of Self has resumed from old disks.
// That is a known loss, so Self must not vote until an operator has chosen a side.
func (v *View) SelectPeersWithRollbackProof() (members cluster.Set) {
	for member := range v.SelectConflicting().All() {
		if v.provesRollback(member, v.Excluded[member].Status, v.States[v.Self].Status) {
			members.Add(member)
		}
	}
	return members
}

// selectRolledBackPeers returns the conflicting peers against which Self has such a proof.
func (v *View) selectRolledBackPeers() (members cluster.Set) {
	for member := range v.SelectConflicting().All() {
		if v.provesRollback(v.Self, v.States[v.Self].Status, v.Excluded[member].Status) {
			members.Add(member)
		}
	}
	return members
}

// FindMutualConflicts returns the peers that a member must exclude so that no two of the others conflict. That arises if its own
// disk is empty, or from before a fork. statuses is nil for the member itself, and for the peers that it cannot use anyway.
//
// The peers that conflict with the most voters go first, and then those with the most conflicts. In a tie, both sides are excluded.
// Unless isEmpty is set, the member has compared each history ID with its own, so statuses from before and after a change do not conflict.
func FindMutualConflicts(statuses *[record.MaxMembers]*replica.StatusReply, isEmpty bool) (excluded [record.MaxMembers]Conflict) {
	var opponents [record.MaxMembers]cluster.Set
	var causes [record.MaxMembers]Conflict
	var voters cluster.Set
	for first, status := range statuses {
		if status != nil && status.Voting {
			voters.Add(first)
		}
		for second, other := range statuses[:first] {
			if status == nil || other == nil || !isEmpty && status.History.ID != other.History.ID {
				continue
			}
			if conflict := FindConflict(first, status, second, other); conflict != "" {
				opponents[first].Add(second)
				opponents[second].Add(first)
				causes[first], causes[second] = conflict, conflict
			}
		}
	}
	for remaining := ^cluster.Set(0); ; {
		worst, highestScore := cluster.Set(0), 1
		for member := range statuses {
			score := (opponents[member]&remaining&voters).Count()*record.MaxMembers + (opponents[member] & remaining).Count()
			if !remaining.Contains(member) || score < highestScore {
				continue
			} else if score > highestScore {
				worst, highestScore = 0, score
			}
			worst.Add(member)
		}
		if worst == 0 {
			return excluded
		}
		for member := range worst.All() {
			excluded[member] = causes[member]
		}
		remaining &^= worst
	}
}
