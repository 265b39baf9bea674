package recovery

import (
	"slices"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// HasDivergedAhead reports whether the disk of member, which has status, is from another history than the disk with known,
// and has the higher incarnations or purges. Merging its status would make the disks of known's history count as old or discarded.
//
// Only the clocks order the incarnations of two histories, so that does not show which of them has discarded the other.
func HasDivergedAhead(member int, status, known *replica.StatusReply) bool {
	// An earlier release stores no forks, whatever its history.
	if status.Forks == (replica.Forks{}) {
		return false
	}
	isDiscarded := known.Forks.IsDiscarded(member, status.Checkpoint)
	// A vouch raises the incarnations in known, but its forks then skip the purges of the other history.
	isAhead := RevealsUndonePurge(known.GetGossip(), &known.MinEpochs, &status.MinEpochs)
	for other, checkpoint := range status.Checkpoints {
		isAhead = isAhead || checkpoint.Incarnation > known.Checkpoints[other].Incarnation
	}
	return slices.ContainsFunc(known.Forks.Get(member), func(fork replica.Fork) bool {
		// The members that a vouch left out may know later incarnations in the same history, and a discarded disk leaves its forks behind.
		isConclusive := fork.ProposalBound != replica.DiscardedDiskBound && fork.Absent == 0 && isAfterUpgrade(fork, known) &&
			!known.Forks.IsDiscarded(member, record.Epoch{Incarnation: fork.Incarnation})
		hasDiverged := fork.Checkpoint.Less(status.Checkpoint) && status.Forks.IsMissing(member, fork.Incarnation)
		return isConclusive && hasDiverged && (isAhead || !isDiscarded && status.Checkpoint.Incarnation >= fork.Incarnation)
	})
}

// isAfterUpgrade reports whether every member stored forks at the time of fork, according to known. Otherwise its member
// can have lost it within one history, by recovering from members at an earlier release.
func isAfterUpgrade(fork replica.Fork, known *replica.StatusReply) bool {
	isLaterUpgrade := func(other replica.Fork) bool {
		return other.ProposalBound == replica.UpgradeBound && other.Incarnation >= fork.Incarnation
	}
	for member, checkpoint := range known.Checkpoints {
		forks := known.Forks.Get(member)
		if len(forks) == 0 && checkpoint != (record.Epoch{}) || slices.ContainsFunc(forks, isLaterUpgrade) {
			return false
		}
	}
	return true
}

// HasUndoneUpgrade reports whether member, which has status, votes under an earlier release although the disk with known
// has seen it upgraded, and that disk does not vote. The cluster has then returned to that release, which cannot refuse the disk.
func HasUndoneUpgrade(member int, status, known *replica.StatusReply) bool {
	return !known.Voting && status.Voting && IsCounterIncarnation(status.Incarnation) && len(known.Forks.Get(member)) > 0 &&
		!IsCounterIncarnation(known.Checkpoints[member].Incarnation)
}

// FindOverrulingFences returns the minimum epochs with which member, which has status and runs an earlier release, overrules
// a vouch in known. That release ignores forks, so it would copy from the vouched disks unless they are stale before it connects.
func FindOverrulingFences(member int, status, known *replica.StatusReply) (minEpochs record.Epochs, found bool) {
	if status.Forks != (replica.Forks{}) {
		return minEpochs, false
	}
	minEpochs = PredictFences(member, status, known).MinEpochs
	return minEpochs, RevealsUndonePurge(known.GetGossip(), &known.MinEpochs, &minEpochs)
}
