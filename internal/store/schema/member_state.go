package schema

import (
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// MemberState is the durable state that belongs to no key.
type MemberState struct {
	recovery.State
	MinEpochs  record.Epochs
	ClockFloor uint64
	// ProposalBound is above the Time of every proposal that the member has answered.
	ProposalBound uint64
	Scrub         ScrubPosition
}

func (m *MemberState) Code(c *wire.Codec) {
	wire.Int(c, &m.Incarnation)
	m.DiskEpoch.Code(c)
	m.Gossip.Incarnations.Code(c)
	m.MinEpochs.Code(c)
	wire.Int(c, &m.ClockFloor)
	hasProposalBound, hasCheckpoints := m.ProposalBound != 0, m.Gossip.Checkpoints != record.Epochs{}
	hasDataLoss, hasForks := m.Gossip.DataLoss != replica.DataLoss{}, m.Gossip.Forks != replica.Forks{}
	hasLossTimes := m.Gossip.VoterLossTimes != replica.LossTimes{}
	hasProgress, hasVoterMark := m.Gossip.Progress != m.Gossip.Checkpoints, false
	hasClusterVersion := m.Gossip.ClusterVersion != 0
	c.Flags(&m.IndexRebuilt, &m.RolledBack, &hasProposalBound, &m.Cleared, &hasCheckpoints, &hasDataLoss, &hasForks, &hasLossTimes,
		&hasProgress, &hasVoterMark, &hasClusterVersion)
	if hasProposalBound {
		wire.Int(c, &m.ProposalBound)
	}
	if hasCheckpoints {
		m.Checkpoint.Code(c)
		m.Gossip.Checkpoints.Code(c)
	}
	if hasDataLoss {
		m.Gossip.DataLoss.Code(c)
	}
	if hasForks {
		m.Gossip.Forks.Code(c)
	}
	if hasLossTimes {
		m.Gossip.VoterLossTimes.Code(c)
	}
	if hasProgress {
		m.Gossip.Progress.Code(c)
	} else if c.IsDecoding() {
		m.Gossip.Progress = m.Gossip.Checkpoints
	}
	if hasVoterMark {
		wire.Int(c, new(uint64)) // Early programs of format 3 stored this field.
	}
	if hasClusterVersion {
		wire.Int(c, &m.Gossip.ClusterVersion)
	}
	m.Scrub.Code(c)
}

// MergeFences raises the minimum epochs and the clock floor. If they show that an operator
// has vouched for a stale disk, the disk of member self becomes stale too.
func (m *MemberState) MergeFences(self int, minEpochs *record.Epochs, clockFloor uint64) {
	if recovery.RevealsUndonePurge(&m.Gossip, &m.MinEpochs, minEpochs) {
		// The minimum of self is still zero if no tombstone was ever purged.
		m.DiskEpoch, m.MinEpochs[self] = record.Epoch{}, m.MinEpochs[self].Max(record.Epoch{Counter: 1})
	}
	m.MinEpochs.Merge(minEpochs)
	m.ClockFloor = max(m.ClockFloor, clockFloor)
}

// MergeGossip is recovery.State.MergeGossip. The resulting minimum epochs do not make this disk stale, because it has copied nothing yet.
func (m *MemberState) MergeGossip(self int, other *replica.Gossip, now uint64) {
	m.MinEpochs.Merge(new(m.State.MergeGossip(self, other, now)))
}

// HasLostData reports whether the disk of member self is known to have lost data.
func (m *MemberState) HasLostData(self int) bool { return m.State.HasLostData(self, m.MinEpochs[self]) }

// ScrubPosition is the next content to verify. The scrub follows the version
// index, whose order is roughly that of the disk.
type ScrubPosition struct {
	Version record.Version
	// Offset is how much of the blobs of that version has been verified.
	Offset    int64
	PassBytes int64
}

func (p *ScrubPosition) Code(c *wire.Codec) {
	p.Version.Code(c)
	wire.Int(c, &p.Offset)
	wire.Int(c, &p.PassBytes)
}
