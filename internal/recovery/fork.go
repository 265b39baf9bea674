package recovery

import (
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// isDiscarded reports whether the disk of member, which has status, is from a history that
// one of forks has discarded, and has had no drop pass since.
func isDiscarded(member int, status *replica.StatusReply, forks *replica.Forks) bool {
	return !status.Cleared && forks.IsDiscarded(member, status.Checkpoint)
}

// SelectAbandoned returns the members whose disks are from a discarded history.
func (v *View) SelectAbandoned() (members cluster.Set) {
	for member := range v.Select(DiskStale).All() {
		if isDiscarded(member, v.States[member].Status, &v.States[v.Self].Status.Forks) {
			members.Add(member)
		}
	}
	return members
}

// undoesPurge reports whether fork skips the purge with epoch minimum. A fork is final once all its absent members have recovered.
func undoesPurge(fork *replica.Fork, minimum record.Epoch) bool {
	return fork.Recovered != fork.Absent && fork.SkipsPurge(minimum)
}

// SelectVouchedStale returns the members that were vouched for despite a purge in revealed of which status is unaware.
func SelectVouchedStale(status *replica.StatusReply, revealed *record.Epochs, members cluster.Set) (vouched cluster.Set) {
	// An emptied disk learns the forks before the fences, however long ago they were resolved.
	if status.DiskEpoch == (record.Epoch{}) || !RevealsUndonePurge(status.GetGossip(), &status.MinEpochs, revealed) {
		return 0
	}
	for member := range members.All() {
		for _, fork := range status.Forks.Get(member) {
			if undoesPurge(&fork, revealed[member]) {
				vouched |= members &^ fork.Absent
			}
		}
	}
	return vouched
}

// FindUndonePurge returns the lowest Fork.ProposalBound of the disks in gossip for which an operator has vouched
// although they predate a purge in minEpochs.
func FindUndonePurge(gossip *replica.Gossip, minEpochs *record.Epochs) (bound uint64, found bool) {
	for member := range gossip.Forks {
		for _, fork := range gossip.Forks.Get(member) {
			if undoesPurge(&fork, minEpochs[member]) && (!found || fork.ProposalBound < bound) {
				bound, found = fork.ProposalBound, true
			}
		}
	}
	return bound, found
}

// RevealsUndonePurge reports whether FindUndonePurge succeeds with the minimum epochs revealed, but not with
// held. A disk with gossip and held may then have copied deleted objects, whatever its own epoch is.
func RevealsUndonePurge(gossip *replica.Gossip, held, revealed *record.Epochs) bool {
	merged := *held
	merged.Merge(revealed)
	_, wasKnown := FindUndonePurge(gossip, held)
	_, isKnown := FindUndonePurge(gossip, &merged)
	return isKnown && !wasKnown
}

// findOldVouchedDisks returns the members for whose disks an operator has vouched, according to the forks that other adds
// to held, although member self has seen later states. held and checkpoint are from the disk of self.
//
// minEpochs treats each of those states as a purge that its fork has undone. Every disk that knows the fork is then
// stale, so that no reproposal of an overwritten record is copied before a drop pass has judged it.
func findOldVouchedDisks(self int, checkpoint record.Epoch, held, other *replica.Gossip) (old cluster.Set, minEpochs record.Epochs) {
	if checkpoint.Less(held.Checkpoints[self].Max(other.Checkpoints[self])) {
		return 0, minEpochs
	}
	for member := range other.Forks {
		for _, fork := range other.Forks.Get(member) {
			if fork.Absent.Contains(self) && fork.SkipsCheckpoint(held.Checkpoints[member]) && !held.Forks.Contains(member, fork.Incarnation) {
				old.Add(member)
				minEpochs[member] = record.Epoch{Incarnation: fork.DiskEpoch.Incarnation, Counter: fork.DiskEpoch.Counter + 1}
			}
		}
	}
	return old, minEpochs
}

// PredictFences returns known, the status of member self, with the minimum epochs that it has once it merges the gossip of peer.
func PredictFences(self int, known, peer *replica.StatusReply) *replica.StatusReply {
	old, minEpochs := findOldVouchedDisks(self, known.Checkpoint, known.GetGossip(), peer.GetGossip())
	if old == 0 {
		return known
	}
	predicted := *known
	predicted.MinEpochs.Merge(&minEpochs)
	return &predicted
}

// getLastVote returns an epoch from the last time that the disk voted, or zero. Disk format 1 has no checkpoint.
func (s *State) getLastVote() record.Epoch {
	if s.Checkpoint == (record.Epoch{}) {
		return s.DiskEpoch
	}
	return s.Checkpoint
}

// isFromUndoneUpgrade reports whether the disk of member self has a fork of which that member was unaware at a later upgrade in other.
func (s *State) isFromUndoneUpgrade(self int, other *replica.Gossip) bool {
	return len(s.Gossip.Forks.Get(self)) > 0 && slices.ContainsFunc(other.Forks.Get(self), func(fork replica.Fork) bool {
		lastVote := s.getLastVote().Incarnation
		return fork == newRepeatedUpgradeFork(fork.Incarnation, fork.DiskEpoch.Incarnation) &&
			lastVote < fork.Incarnation && lastVote != fork.DiskEpoch.Incarnation && !s.Gossip.Forks.Contains(self, fork.Incarnation)
	})
}

// newRepeatedUpgradeFork returns a fork that skips no state. It records that its member knew no earlier fork of its own,
// whether or not its checkpoint was a counter. An earlier release continues a clock incarnation that it finds in a backup.
// Such a release also returns no fork to an emptied disk, so the disks that voted under validIncarnation stay valid.
func newRepeatedUpgradeFork(incarnation, validIncarnation uint64) replica.Fork {
	return replica.Fork{
		Checkpoint: record.Epoch{Incarnation: incarnation}, DiskEpoch: record.Epoch{Incarnation: validIncarnation},
		Incarnation: incarnation, ProposalBound: replica.UpgradeBound,
	}
}

// NeedsUpgradeFork reports whether member self, which has status, has yet to complete a recovery that separates
// its history from those that an earlier release has discarded.
func NeedsUpgradeFork(self int, status *replica.StatusReply) bool {
	return IsCounterIncarnation(status.Checkpoint.Incarnation) || len(status.Forks.Get(self)) == 0
}

// isDiscardedBy reports whether other shows that the disk of member self may be from a discarded history, although
// the member may have stored no fork of its own since. Merging other overwrites the evidence.
func (s *State) isDiscardedBy(self int, other *replica.Gossip) bool {
	latest := other.Progress[self]
	switch {
	case s.getLastVote() == record.Epoch{} || s.Cleared:
		return false
	case s.isFromUndoneUpgrade(self, other):
		return true
	// Earlier releases left no trace of what they discarded.
	case IsCounterIncarnation(s.getLastVote().Incarnation) && !IsCounterIncarnation(latest.Incarnation) && latest.Counter != 0:
		return true
	}
	isSuperseded := other.Incarnations[self] > s.Incarnation
	for member := range other.Forks {
		// A disk that took part in a recovery has recorded its incarnation, and Counter 0 may be from an attempt that failed.
		held := s.Gossip.Progress[member]
		for _, fork := range other.Forks.Get(member) {
			isBypassed := isSuperseded && !(fork.Absent &^ fork.Recovered).Contains(self)
			// In this history the member had only counters until that fork.
			isFromEarlierUpgrade := fork.ProposalBound == replica.UpgradeBound && !IsCounterIncarnation(held.Incarnation)
			if held.Counter != 0 && fork.ProposalBound != replica.DiscardedDiskBound && fork.SkipsCheckpoint(held) && (isBypassed || isFromEarlierUpgrade) {
				return true
			}
		}
	}
	return false
}

// MergeGossip merges other into the gossip of member self. If an operator has vouched for a disk of which self has seen a
// later state, it reports a data loss, and returns minimum epochs for the same commit. now is in microseconds.
func (s *State) MergeGossip(self int, other *replica.Gossip, now uint64) (minEpochs record.Epochs) {
	old, minEpochs := findOldVouchedDisks(self, s.Checkpoint, &s.Gossip, other)
	isDiscarded := s.isDiscardedBy(self, other)
	s.Gossip.Merge(other)
	if isDiscarded && !s.isDiscarded(self) {
		s.Checkpoint = s.getLastVote()
		s.Gossip.Forks.Add(self, replica.Fork{Incarnation: s.Checkpoint.Incarnation + 1, ProposalBound: replica.DiscardedDiskBound})
	}
	if old != 0 {
		s.Gossip.DataLoss.Merge(newDataLoss(old, s.Gossip.DataLoss, now))
	}
	return minEpochs
}

// IsCounterIncarnation reports whether incarnation is too low to come from a clock, as all in disk formats 1 and 2 are.
func IsCounterIncarnation(incarnation uint64) bool { return incarnation < 1<<32 }

// newDataLoss returns a loss of members that is pending after previous, whatever now is.
func newDataLoss(members cluster.Set, previous replica.DataLoss, now uint64) replica.DataLoss {
	return replica.DataLoss{DetectedAt: max(now, previous.DetectedAt+1, previous.AcknowledgedAt+1), Members: members}
}

// hasLossyFork reports whether one of forks is from a recovery that may have lost writes.
func hasLossyFork(forks *replica.Forks) bool {
	for member := range forks {
		for _, fork := range forks.Get(member) {
			if fork.ProposalBound != replica.UpgradeBound && fork.ProposalBound != replica.DiscardedDiskBound {
				return true
			}
		}
	}
	return false
}

// planRepeatedUpgradeFork returns the result of newRepeatedUpgradeFork if that applies to Self, or the zero Fork.
// fork is the result of planFork.
func (a *Attempt) planRepeatedUpgradeFork(v *View, fork replica.Fork) replica.Fork {
	local := v.States[v.Self].Status
	validIncarnation := local.Checkpoints[v.Self].Incarnation
	// After a counter, any fork records the upgrade. An emptied or restored disk may make no other, and isAfterUpgrade needs one.
	isUnneeded := IsCounterIncarnation(validIncarnation) && (fork != replica.Fork{} || IsCounterIncarnation(a.Incarnation))
	if len(local.Forks.Get(v.Self)) > 0 || isUnneeded {
		return replica.Fork{}
	}
	if local.DataLoss.DetectedAt/1000 > validIncarnation {
		validIncarnation = 0 // The cluster may have been restored since the last vote of Self.
	}
	return newRepeatedUpgradeFork(a.Incarnation-1, validIncarnation) // Incarnation belongs to the result of planFork.
}

// planFork returns the fork that completion makes, or the zero Fork if the cluster has kept
// every write that Self can have acknowledged.
func (a *Attempt) planFork(v *View, completion *Completion) replica.Fork {
	local := v.States[v.Self].Status
	fork := replica.Fork{Checkpoint: local.Checkpoint, DiskEpoch: local.DiskEpoch, Incarnation: a.Incarnation, ProposalBound: completion.ProposalBound}
	if !a.isLossless(v) && !v.IsCover(a.selectSynced(v, DiskVoting)) {
		fork.Absent = v.GetPeers() &^ v.selectRequiredPeers()
		return fork
	}
	// The voters may themselves have forked while Self was recovering.
	isFork := true
	switch v.States[v.Self].Disk {
	case DiskIntact:
		isFork = local.Forks != a.InitialForks
		// This skips the states from an earlier upgrade, if the cluster has since returned to an earlier release.
		if IsCounterIncarnation(local.Checkpoint.Incarnation) && !IsCounterIncarnation(a.Incarnation) {
			isFork, fork.ProposalBound = true, replica.UpgradeBound
		}
	case DiskRolledBack:
		// A loss without a lossy fork is from a release whose voters did not record VoterLossTimes.
		isFirstSinceLoss := local.VoterLossTimes[v.Self] < local.DataLoss.DetectedAt && hasLossyFork(&local.Forks)
		isFork = completion.DataLoss.IsPending() || isFirstSinceLoss
	}
	if !isFork {
		return replica.Fork{}
	}
	return fork
}
