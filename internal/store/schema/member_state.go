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
	// Covered has the results of replica.LocalRecovery.GetCoveredPosition.
	Covered [record.MaxMembers]replica.LogPosition
}

func (m *MemberState) Code(c *wire.Codec) {
	wire.Int(c, &m.Incarnation)
	m.DiskEpoch.Code(c)
	m.Gossip.Incarnations.Code(c)
	m.MinEpochs.Code(c)
	wire.Int(c, &m.ClockFloor)
	replica.CodeLegacy(c, &m.Gossip.Legacy, func(legacy *replica.LegacyGossip) { m.codeOptionalFields(c, legacy) })
	m.Scrub.Code(c)
}

// codeOptionalFields codes the flags and the fields that they announce. legacy stands for m.Gossip.Legacy.
func (m *MemberState) codeOptionalFields(c *wire.Codec, legacy *replica.LegacyGossip) {
	hasProposalBound, hasCheckpoints := m.ProposalBound != 0, m.Gossip.Checkpoints != record.Epochs{}
	hasDataLoss, hasLegacyForks := legacy.DataLoss != replica.LegacyDataLoss{}, legacy.Forks != replica.LegacyForks{}
	hasLossTimes, hasProgress, hasVoterMark := legacy.VoterLossTimes != record.Incarnations{}, m.Gossip.History.ID.IsZero(), false
	hasClusterVersion, isMigrated, hasHistory := m.Gossip.ClusterVersion != 0, !m.NeedsMigration, m.Gossip.History != replica.History{}
	hasUpgradeIDs, hasMembership := legacy.UpgradeIDs != [record.MaxMembers]uint64{}, m.Gossip.Membership != nil
	hasCovered := m.Covered != [record.MaxMembers]replica.LogPosition{}
	c.Flags(&m.IndexRebuilt, &m.RolledBack, &hasProposalBound, &m.Cleared, &hasCheckpoints, &hasDataLoss, &hasLegacyForks, &hasLossTimes,
		&hasProgress, &hasVoterMark, &hasClusterVersion, &isMigrated, &hasHistory, &hasUpgradeIDs, &m.Joining, &m.HasNewForks, &m.IsCheckpointOpen,
		&hasMembership, &hasCovered)
	if hasProposalBound {
		wire.Int(c, &m.ProposalBound)
	}
	if hasCheckpoints {
		m.Checkpoint.Code(c)
		m.Gossip.Checkpoints.Code(c)
	}
	if hasDataLoss {
		legacy.DataLoss.Code(c)
	}
	if hasLegacyForks {
		legacy.Forks.Code(c)
	}
	if hasLossTimes {
		legacy.VoterLossTimes.Code(c)
	}
	if hasProgress {
		legacy.Progress.Code(c)
	} else if !hasHistory {
		legacy.Progress = m.Gossip.Checkpoints
	}
	if hasVoterMark {
		wire.Int(c, new(uint64)) // Early programs of format 3 stored this field.
	}
	if hasClusterVersion {
		wire.Int(c, &m.Gossip.ClusterVersion)
	}
	if hasHistory {
		m.Gossip.History.Code(c)
		m.Gossip.Forks.Code(c)
	}
	if hasUpgradeIDs {
		legacy.CodeUpgradeIDs(c)
	}
	if hasMembership {
		replica.CodeMembership(c, &m.Gossip.Membership)
		wire.Int(c, &m.Transferred)
	}
	if hasCovered {
		for member := range m.Covered {
			m.Covered[member].Code(c)
		}
	}
	if c.IsDecoding() {
		m.NeedsMigration = !isMigrated
	}
}

// MergeFences raises the minimum epochs and the clock floor.
func (m *MemberState) MergeFences(minEpochs *record.Epochs, clockFloor uint64) {
	m.MinEpochs.Merge(minEpochs)
	m.ClockFloor = max(m.ClockFloor, clockFloor)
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
