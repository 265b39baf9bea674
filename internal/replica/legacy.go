package replica

import (
	"math"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// This file has the gossip that exists only while History.ID is zero, that is until the upgrade from disk format 3 has finished.

const (
	// maxLegacyForkCount is the number of forks that format 3 keeps for each member.
	maxLegacyForkCount = 8
	// DiscardedDiskBound is the LegacyFork.ProposalBound with which a member recorded that its own disk may be from a discarded
	// history. Such a fork is no recovery, and also skips states that are part of the cluster's history.
	DiscardedDiskBound = math.MaxUint64 - 1
)

// LegacyGossip is immutable once a Gossip refers to it. Members at protocol 4 need all of it but UpgradeIDs relayed, and only they add to that part.
type LegacyGossip struct {
	DataLoss       LegacyDataLoss
	Forks          LegacyForks
	VoterLossTimes record.Incarnations
	// Progress has the highest checkpoint of each member that came together with Forks.
	Progress record.Epochs
	// UpgradeIDs has the random number that each member drew when it migrated its disk to format 4, or 0.
	// Two different ones show that the member was later restored from a backup from before that.
	UpgradeIDs [record.MaxMembers]uint64
}

// GetValue returns *l, or the zero value if l is nil.
func (l *LegacyGossip) GetValue() LegacyGossip {
	if l == nil {
		return LegacyGossip{}
	}
	return *l
}

// merge returns the union of l and other, which is l itself if other adds nothing. Either may be nil.
func (l *LegacyGossip) merge(other *LegacyGossip) *LegacyGossip {
	if other == nil || other == l {
		return l
	}
	merged := l.GetValue()
	merged.DataLoss.merge(other.DataLoss)
	for member := range other.Forks {
		for _, fork := range other.Forks.Get(member) {
			merged.Forks.Add(member, fork)
		}
		merged.UpgradeIDs[member] = max(merged.UpgradeIDs[member], other.UpgradeIDs[member])
	}
	merged.VoterLossTimes.Merge(&other.VoterLossTimes)
	merged.Progress.Merge(&other.Progress)
	if merged == l.GetValue() {
		return l
	}
	return new(merged)
}

// CodeLegacy lets code pass the fields of *legacy to c. After decoding, *legacy is nil if all of them are zero.
func CodeLegacy(c *wire.Codec, legacy **LegacyGossip, code func(*LegacyGossip)) {
	value := (*legacy).GetValue()
	code(&value)
	if !c.IsDecoding() {
		return
	}
	if *legacy = nil; value != (LegacyGossip{}) {
		*legacy = new(value)
	}
}

// CodeUpgradeIDs codes that field.
func (l *LegacyGossip) CodeUpgradeIDs(c *wire.Codec) { (*record.Incarnations)(&l.UpgradeIDs).Code(c) }

// codeMessage codes the fields that a message has after the checkpoints. A hello at protocol 4 has a status at protocol 2.
func (l *LegacyGossip) codeMessage(c *wire.Codec) {
	l.DataLoss.Code(c)
	if c.GetVersion() >= 4 {
		l.Forks.Code(c)
		l.VoterLossTimes.Code(c)
		l.Progress.Code(c)
	}
}

// LegacyDataLoss is the last recovery under an earlier release in which a majority of the disks had lost data.
type LegacyDataLoss struct {
	// DetectedAt is its time in microseconds, and AcknowledgedAt is the highest
	// DetectedAt that an operator has acknowledged.
	DetectedAt, AcknowledgedAt uint64
	// Members had those disks.
	Members cluster.Set
}

// IsPending reports whether no operator has acknowledged l.
func (l LegacyDataLoss) IsPending() bool { return l.DetectedAt > l.AcknowledgedAt }

// merge keeps the later detection and the later acknowledgment.
func (l *LegacyDataLoss) merge(other LegacyDataLoss) {
	if other.DetectedAt > l.DetectedAt {
		l.DetectedAt, l.Members = other.DetectedAt, other.Members
	} else if other.DetectedAt == l.DetectedAt {
		l.Members |= other.Members
	}
	l.AcknowledgedAt = max(l.AcknowledgedAt, other.AcknowledgedAt)
}

// Code implements wire.Message.
func (l *LegacyDataLoss) Code(c *wire.Codec) {
	wire.Int(c, &l.DetectedAt)
	wire.Int(c, &l.AcknowledgedAt)
	codeMembers(c, &l.Members)
}

// LegacyFork is a recovery under disk format 3 that may have discarded a later state of the member's disk.
// No state between Checkpoint and Incarnation is part of the cluster's history.
type LegacyFork struct {
	// Checkpoint and DiskEpoch describe the disk from which the member recovered.
	Checkpoint, DiskEpoch record.Epoch
	// Incarnation is the one under which it then voted. It is 0 in an unused element of LegacyForks.
	Incarnation   uint64
	ProposalBound uint64
	// Absent has the members that a vouch left out, and Recovered those of them that have recovered since.
	Absent, Recovered cluster.Set
}

// SkipsCheckpoint reports whether checkpoint is one of the discarded states.
func (f *LegacyFork) SkipsCheckpoint(checkpoint record.Epoch) bool {
	return f.Checkpoint.Less(checkpoint) && checkpoint.Incarnation < f.Incarnation
}

// Code implements wire.Message.
func (f *LegacyFork) Code(c *wire.Codec) {
	f.Checkpoint.Code(c)
	f.DiskEpoch.Code(c)
	wire.Int(c, &f.Incarnation)
	wire.Int(c, &f.ProposalBound)
	codeMembers(c, &f.Absent)
	codeMembers(c, &f.Recovered)
}

// LegacyForks has the latest forks of each member, by descending Incarnation.
type LegacyForks [record.MaxMembers][maxLegacyForkCount]LegacyFork

// Get returns the forks of member. The result aliases f.
func (f *LegacyForks) Get(member int) []LegacyFork {
	if count := slices.Index(f[member][:], LegacyFork{}); count >= 0 {
		return f[member][:count]
	}
	return f[member][:]
}

// Contains reports whether member has a fork with incarnation.
func (f *LegacyForks) Contains(member int, incarnation uint64) bool {
	return slices.ContainsFunc(f.Get(member), func(fork LegacyFork) bool { return fork.Incarnation == incarnation })
}

// Add inserts fork, or merges it into the one of member with that Incarnation.
func (f *LegacyForks) Add(member int, fork LegacyFork) {
	forks := f[member][:]
	index := slices.IndexFunc(forks, func(other LegacyFork) bool { return other.Incarnation <= fork.Incarnation })
	switch {
	case index < 0:
	case forks[index].Incarnation == fork.Incarnation:
		forks[index].Recovered |= fork.Recovered
	default:
		copy(forks[index+1:], forks[index:])
		forks[index] = fork
	}
}

// IsDiscarded reports whether a fork of member has discarded its disk with checkpoint, or an evicted one may have.
func (f *LegacyForks) IsDiscarded(member int, checkpoint record.Epoch) bool {
	if checkpoint != (record.Epoch{}) && checkpoint != f[member][0].Checkpoint && checkpoint.Less(f[member][maxLegacyForkCount-1].Checkpoint) {
		return true
	}
	return slices.ContainsFunc(f.Get(member), func(fork LegacyFork) bool { return fork.SkipsCheckpoint(checkpoint) })
}

// Code implements wire.Message.
func (f *LegacyForks) Code(c *wire.Codec) {
	for member := range f {
		forks := f.Get(member)
		wire.Slice(c, &forks)
		if c.IsDecoding() {
			clear(f[member][copy(f[member][:], forks):])
		}
	}
}
