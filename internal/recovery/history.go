package recovery

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// MaxForkCount is the number of forks at which the members change to a new history, which has none. While one of them is absent, forks accumulate.
const MaxForkCount = 128

// NeedsNewHistory reports whether all members are present, and should change to a new history without an operator: to form
// a cluster, to finish an upgrade, or to delete the forks.
func (v *View) NeedsNewHistory() bool {
	if v.SelectReachable() != v.Members || v.SelectOutdated() != 0 || v.Passive != 0 || v.isSelfPassive() {
		return false
	}
	local := v.States[v.Self].Status
	return local.History.ID.IsZero() && v.Number == 0 || len(local.Forks.List()) >= MaxForkCount && v.Select(DiskVoting) == v.Members
}

// MergeGossip merges other into the gossip of member self, unless it conflicts.
func (s *State) MergeGossip(self int, other *replica.Gossip, isVoting bool) error {
	if err := s.CheckGossip(other); err != nil {
		return err
	}
	forks := s.Gossip.Forks
	s.Gossip.Merge(other)
	s.Gossip.Forks = s.Gossip.Forks.WithoutAbsent(cluster.NewSet(self))
	s.HasNewForks = s.HasNewForks || !isVoting && len(s.Gossip.Forks.List()) > len(forks.List())
	return nil
}

// CheckGossip returns an error if other conflicts with the gossip of s.
func (s *State) CheckGossip(other *replica.Gossip) error {
	if conflict := FindAncestryConflict(s.Gossip.Ancestry, other.Ancestry); conflict != "" {
		return fmt.Errorf("the gossip conflicts: %s", conflict)
	}
	return nil
}

// ActivateHistory implements the method of replica.LocalRecovery.
//
// Of two concurrent proposals at most one is activated. Each proposer needs the other one to store its proposal first,
// which that one does only before its own activation, and which prevents that activation if it is the later proposal.
func (s *State) ActivateHistory(self int, id replica.HistoryID, isLossless bool) error {
	history := &s.Gossip.History
	if history.Pending[self].ID != id || history.FindLatestProposer() != self || !s.Gossip.IsPending(id) {
		return errors.New("another member is changing the history at the same time")
	}
	var predecessor replica.HistoryID
	if isLossless {
		predecessor = history.ID
	}
	s.Gossip.Activate(id, predecessor)
	return nil
}

// ResetHistory makes the disk of member self the only one of the new history id. membership is from ResetMembership, or nil if the
// members have never changed. The caller clears the minimum epochs.
func (s *State) ResetHistory(self int, id replica.HistoryID, membership *replica.Membership) {
	*s = State{Incarnation: s.Incarnation + 1}
	s.Gossip.Membership = membership
	s.Gossip.Activate(id, replica.HistoryID{})
	s.Gossip.Incarnations[self] = s.Incarnation
	s.adoptIncarnation(self)
}

// isResetDisk reports whether the disk of member, with checkpoint and ancestry, has been reset, and no member has voted since.
func isResetDisk(member int, checkpoint record.Epoch, ancestry *replica.Ancestry) bool {
	var onlyOwn record.Epochs
	onlyOwn[member] = checkpoint
	return !ancestry.History.ID.IsZero() && checkpoint != record.Epoch{} && ancestry.Checkpoints == onlyOwn && len(ancestry.Forks.List()) == 0
}

// JoinHistory makes the disk of member self part of the history id, in which none of its records counts until a current
// disk has confirmed it. The caller clears the minimum epochs.
func (s *State) JoinHistory(self int, id replica.HistoryID) error {
	switch {
	case id.IsZero():
		return errors.New("the history ID is zero")
	case id == s.Gossip.History.ID && isResetDisk(self, s.Checkpoint, &s.Gossip.Ancestry):
		return fmt.Errorf("history %s began on this disk, and no other member has voted in it: only the other members must join it", id)
	}
	*s = State{Joining: true}
	s.Gossip.Activate(id, replica.HistoryID{})
	return nil
}

// Migrate adapts the state of member self that an earlier release has stored.
func (s *State) Migrate(self int) {
	s.NeedsMigration = false
	if s.DiskEpoch == (record.Epoch{}) {
		return
	}
	// Format 1 has no checkpoint.
	s.raiseCheckpoint(self, record.Epoch{Incarnation: s.DiskEpoch.Incarnation})
	legacy := s.Gossip.Legacy.GetValue()
	// Format 3 stored a fork one commit before the checkpoint that follows it. The next checkpoint must not lie within that fork.
	for _, fork := range legacy.Forks.Get(self) {
		if fork.Checkpoint == s.Checkpoint && fork.Incarnation <= s.Incarnation && s.Gossip.Checkpoints[self] == s.Checkpoint &&
			fork.ProposalBound != replica.DiscardedDiskBound {
			s.raiseCheckpoint(self, record.Epoch{Incarnation: fork.Incarnation})
		}
	}
	legacy.UpgradeIDs[self] = rand.Uint64() | 1
	s.Gossip.Legacy = &legacy
}
