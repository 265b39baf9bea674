// Package recovery decides when a member may vote, and what it may remove without
// a tombstone. It does no I/O: package store keeps State durable, and package
// repair reads the statuses for a View and carries out the decisions.
//
// Its invariants:
//
//   - A member starts to vote only under an incarnation that its donors recorded
//     before their passes, and with a checkpoint that they have recorded since.
//   - A recovering member begins an incarnation only once a majority knows it, and a
//     voting member adds one only once a cover of its peers knows the current one. Two
//     more than the highest known incarnation therefore exceeds all that were used.
//   - A record is removed without a tombstone only if a peer has a newer one, a
//     cover of the voters lacks it, or an operator has vouched for that.
//   - Members whose disks conflict exchange nothing but their statuses, and no disk
//     relays between them. Histories are never ordered: an operator says which one counts.
//   - If a majority is known to have lost data, no member starts to vote until an operator accepts that.
package recovery

import (
	"fmt"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// State is the durable part of a member's voting state. The parameter minimum of
// its methods is the lowest epoch of this member that it accepts.
type State struct {
	Incarnation uint64
	// DiskEpoch rises with each confirmation of tombstones, and Checkpoint after each
	// change that the member makes as a voter. Peers remember both, so an older copy of
	// the disk has a lower Checkpoint, and a lower DiskEpoch too if it predates a purge.
	DiskEpoch, Checkpoint record.Epoch
	Gossip                replica.Gossip
	// IndexRebuilt means that commits are missing from the middle of the log.
	IndexRebuilt bool
	// RolledBack means that the disk was found to be old, and Cleared that a drop
	// pass has ended. Both last until the member has recovered.
	RolledBack, Cleared bool
	// Joining means that the records are from another history. It lasts until a drop pass has ended.
	Joining bool
	// HasNewForks means that the member has learned of a fork since it last voted.
	HasNewForks bool
	// IsCheckpointOpen means that the member may have voted in commits after Checkpoint; see CloseCheckpoint.
	IsCheckpointOpen bool
	// NeedsMigration means that a release before disk format 4 has stored this state.
	NeedsMigration bool
	// Transferred is cluster.Standing.Transferred.
	Transferred uint32
}

// IsStale reports whether the disk may hold records whose tombstones are purged, or that are from another history.
func (s *State) IsStale(minimum record.Epoch) bool {
	return s.IndexRebuilt || s.Joining || s.DiskEpoch.Less(minimum)
}

// IsRolledBack reports whether the disk is known to lack commits of member self.
func (s *State) IsRolledBack(self int, minimum record.Epoch) bool {
	return s.RolledBack || s.IsStale(minimum) || s.Checkpoint.Less(s.Gossip.Checkpoints[self])
}

// HasLostData is replica.StatusReply.DataLost. A disk without an epoch has never voted.
func (s *State) HasLostData(self int, minimum record.Epoch) bool {
	return s.IsRolledBack(self, minimum) || s.DiskEpoch == record.Epoch{}
}

// FindVotingBlocker returns why member self must not vote, or "". observed is the
// highest incarnation of self that any member has named.
func (s *State) FindVotingBlocker(self int, minimum record.Epoch, observed uint64) string {
	switch blocker := s.findMembershipBlocker(self); {
	case blocker != "":
		return blocker
	case s.IndexRebuilt:
		return "the index was rebuilt"
	case s.Joining:
		return "the disk has joined another history"
	case s.IsStale(minimum):
		return fmt.Sprintf("disk epoch %s is below the minimum %s", s.DiskEpoch, minimum)
	case observed > s.Incarnation:
		return fmt.Sprintf("incarnation %d is superseded by %d", s.Incarnation, observed)
	case s.Checkpoint.Less(s.Gossip.Checkpoints[self]):
		return fmt.Sprintf("the disk is an old copy: it has checkpoint %s, and a peer has seen %s",
			s.Checkpoint, s.Gossip.Checkpoints[self])
	}
	return ""
}

// BeginIncarnation implements the method of replica.LocalRecovery.
func (s *State) BeginIncarnation(self int, incarnation uint64, isVoting bool) error {
	if incarnation <= s.Incarnation {
		return fmt.Errorf("incarnation %d is not above the current one, %d", incarnation, s.Incarnation)
	}
	s.Incarnation = incarnation
	s.Gossip.Incarnations[self] = max(s.Gossip.Incarnations[self], incarnation)
	if isVoting {
		s.adoptIncarnation(self)
	}
	return nil
}

// adoptIncarnation makes every earlier copy of the disk an old one.
func (s *State) adoptIncarnation(self int) {
	epoch := record.Epoch{Incarnation: s.Incarnation}
	s.DiskEpoch = s.DiskEpoch.Max(epoch)
	s.raiseCheckpoint(self, epoch)
}

// AdvanceCheckpoint implements the method of replica.LocalRecovery. commit is the number of the commit that does so.
func (s *State) AdvanceCheckpoint(self int, commit uint64) {
	s.raiseCheckpoint(self, record.Epoch{Incarnation: s.Checkpoint.Incarnation, Counter: max(s.Checkpoint.Counter+1, commit)})
	s.IsCheckpointOpen = true
}

// CloseCheckpoint makes the checkpoint of a member that has stopped voting cover all commits up to lastCommit. Of two copies
// of a disk, the one with more votes then has the higher checkpoint, however little time lies between them.
func (s *State) CloseCheckpoint(self int, lastCommit uint64) {
	if s.IsCheckpointOpen && !s.Checkpoint.Less(s.Gossip.Checkpoints[self]) {
		s.raiseCheckpoint(self, record.Epoch{Incarnation: s.Checkpoint.Incarnation, Counter: lastCommit})
	}
	s.IsCheckpointOpen = false
}

func (s *State) raiseCheckpoint(self int, checkpoint record.Epoch) {
	s.Checkpoint = s.Checkpoint.Max(checkpoint)
	s.Gossip.Checkpoints[self] = s.Gossip.Checkpoints[self].Max(checkpoint)
}

// ClearStale implements the method of replica.LocalRecovery.
func (s *State) ClearStale(epoch record.Epoch) {
	s.DiskEpoch = s.DiskEpoch.Max(epoch)
	// A joining disk has lost data only if its member has voted in this history, which its checkpoints show.
	s.RolledBack = s.RolledBack || !s.Joining
	s.IndexRebuilt, s.Joining, s.Cleared = false, false, true
}

// CommitRecovery implements the method of replica.LocalRecovery. After an error s
// is unchanged.
func (s *State) CommitRecovery(self int, incarnation uint64, minimum record.Epoch, observed uint64) error {
	if s.Incarnation != incarnation {
		return fmt.Errorf("end recovery: the incarnation is %d, not %d", s.Incarnation, incarnation)
	}
	// Only the checkpoint may be behind: a higher disk epoch would hide staleness.
	next := *s
	next.raiseCheckpoint(self, record.Epoch{Incarnation: incarnation})
	if blocker := next.FindVotingBlocker(self, minimum, observed); blocker != "" {
		return fmt.Errorf("end recovery: %s", blocker)
	}
	s.adoptIncarnation(self)
	s.RolledBack, s.Cleared, s.HasNewForks, s.IsCheckpointOpen = false, false, false, true
	return nil
}

// Start is the evidence that a store has after it has replayed its log.
type Start struct {
	// Commit is the number of the last commit, or 0.
	Commit uint64
	// History and PreviousHistory hash the log with and without that commit. The log
	// can be one commit ahead of Witnessed, which is updated after the sync.
	History, PreviousHistory, Witnessed uint64
	// HasGaps means that commits before the last one are missing.
	HasGaps bool
	// EndProblem, unless empty, says why commits after the last one are missing.
	EndProblem string
}

// Decide returns why the member must recover, or "" if it votes at once, and
// whether its disk is known to have lost commits.
func (s Start) Decide() (reason string, isRolledBack bool) {
	disagrees := s.Witnessed != 0 && s.Witnessed != s.History && s.Witnessed != s.PreviousHistory
	switch {
	case s.HasGaps:
		return "the index was rebuilt, or part of the log is damaged", true
	case s.EndProblem != "":
		return s.EndProblem, true
	case s.Commit == 0:
		return "the data directory is empty", disagrees
	case s.Witnessed == 0:
		return "there is no witness: the machine restarted, or the member was not voting", false
	case disagrees:
		return fmt.Sprintf("the log, which ends at commit %d, disagrees with the witness: the disk is old or damaged",
			s.Commit), true
	}
	return "", false
}
