package replica

import (
	"math"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/wire"
)

const (
	// ForkVersion is the first protocol version whose gossip has forks.
	ForkVersion = 4
	// maxForkCount is the number of forks that the gossip keeps for each member.
	maxForkCount = 8
	// UpgradeBound is the Fork.ProposalBound of a current disk's first recovery under this release. Its peers knew no later state of the member.
	UpgradeBound = math.MaxUint64
	// DiscardedDiskBound is the Fork.ProposalBound with which a member records that its own disk may be from a discarded history.
	// Such a fork is no recovery, and also skips states that are part of the cluster's history.
	DiscardedDiskBound = UpgradeBound - 1
)

// Fork is a recovery that may have discarded a later state of the member's disk. No state between
// Checkpoint and Incarnation is part of the cluster's history.
type Fork struct {
	// Checkpoint and DiskEpoch are those of the disk from which the member recovered.
	Checkpoint, DiskEpoch record.Epoch
	// Incarnation is the one under which it then voted. It is 0 in an unused element of Forks.
	Incarnation uint64
	// ProposalBound is above the Time of each write from before the fork, and not above that of a later one.
	// See also UpgradeBound and DiscardedDiskBound.
	ProposalBound uint64
	// Absent has the members that an operator's assertion left out of the recovery.
	Absent cluster.Set
	// Recovered has the members of Absent that have recovered since. Only this field changes.
	Recovered cluster.Set
}

// SkipsCheckpoint reports whether checkpoint is one of the discarded states.
func (f *Fork) SkipsCheckpoint(checkpoint record.Epoch) bool {
	return f.Checkpoint.Less(checkpoint) && checkpoint.Incarnation < f.Incarnation
}

// SkipsPurge reports whether one of the discarded states confirmed a purge with the epoch minimum.
func (f *Fork) SkipsPurge(minimum record.Epoch) bool {
	return f.DiskEpoch.Less(minimum) && minimum.Incarnation < f.Incarnation
}

// Code implements wire.Message.
func (f *Fork) Code(c *wire.Codec) {
	f.Checkpoint.Code(c)
	f.DiskEpoch.Code(c)
	wire.Int(c, &f.Incarnation)
	wire.Int(c, &f.ProposalBound)
	codeMembers(c, &f.Absent)
	codeMembers(c, &f.Recovered)
}

// Forks has the latest forks of each member, by descending Incarnation.
type Forks [record.MaxMembers][maxForkCount]Fork

// Get returns the forks of member. The result aliases f.
func (f *Forks) Get(member int) []Fork {
	if count := slices.Index(f[member][:], Fork{}); count >= 0 {
		return f[member][:count]
	}
	return f[member][:]
}

// Contains reports whether member has a fork with incarnation.
func (f *Forks) Contains(member int, incarnation uint64) bool {
	return slices.ContainsFunc(f.Get(member), func(fork Fork) bool { return fork.Incarnation == incarnation })
}

// IsMissing reports whether member has no fork with incarnation, and cannot have had one that was evicted.
func (f *Forks) IsMissing(member int, incarnation uint64) bool {
	return !f.Contains(member, incarnation) && f[member][maxForkCount-1].Incarnation < incarnation
}

// MarkRecovered adds recovered to Fork.Recovered in each fork from which it was absent.
func (f *Forks) MarkRecovered(recovered int) {
	for member := range f {
		for index, fork := range f.Get(member) {
			f[member][index].Recovered |= fork.Absent & cluster.NewSet(recovered)
		}
	}
}

// Add inserts fork, or merges it into the one of member with that Incarnation.
func (f *Forks) Add(member int, fork Fork) {
	forks := f[member][:]
	index := slices.IndexFunc(forks, func(other Fork) bool { return other.Incarnation <= fork.Incarnation })
	switch {
	case index < 0:
	case forks[index].Incarnation == fork.Incarnation:
		forks[index].Recovered |= fork.Recovered
	default:
		copy(forks[index+1:], forks[index:])
		forks[index] = fork
	}
}

// Merge adds each fork of other.
func (f *Forks) Merge(other *Forks) {
	for member := range other {
		for _, fork := range other.Get(member) {
			f.Add(member, fork)
		}
	}
}

// IsDiscarded reports whether a fork of member has discarded its disk with checkpoint,
// or an evicted one may have.
func (f *Forks) IsDiscarded(member int, checkpoint record.Epoch) bool {
	if checkpoint != (record.Epoch{}) && checkpoint != f[member][0].Checkpoint && checkpoint.Less(f[member][maxForkCount-1].Checkpoint) {
		return true
	}
	return slices.ContainsFunc(f.Get(member), func(fork Fork) bool { return fork.SkipsCheckpoint(checkpoint) })
}

// Code implements wire.Message.
func (f *Forks) Code(c *wire.Codec) {
	for member := range f {
		forks := f.Get(member)
		wire.Slice(c, &forks)
		if c.IsDecoding() {
			clear(f[member][copy(f[member][:], forks):])
		}
	}
}
