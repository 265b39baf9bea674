package replica

import (
	"cmp"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// Fork is a recovery after which a member may have continued from an old copy of its disk, because no cover of voters could tell.
// A disk that lacks a final fork, and knows a checkpoint of Member above Start, has seen another continuation.
type Fork struct {
	// ID is random.
	ID     uint64
	Member int
	// Start is the highest checkpoint of Member that the recovery found.
	Start record.Epoch
	// Round is History.GetRound at that time. The fork cancels the proposals up to it.
	Round uint64
	// Trusted has the members on whose disks the recovery relied. Absent has those that it could not reach,
	// until they have merged the fork or an operator has overruled them.
	Trusted, Absent cluster.Set
	// IsFinal is set once the donors of the recovery have stored the fork, and before Member raises its checkpoint. Until
	// then the fork is pending and proves nothing, because Member may yet lose its disk and recover without it.
	IsFinal bool
}

// Code implements wire.Message.
func (f *Fork) Code(c *wire.Codec) {
	c.Fixed64(&f.ID)
	wire.Int(c, &f.Member)
	f.Start.Code(c)
	wire.Int(c, &f.Round)
	codeMembers(c, &f.Trusted)
	codeMembers(c, &f.Absent)
	c.Flags(&f.IsFinal)
	if f.Member < 0 || f.Member >= record.MaxMembers {
		c.Fail("fork of member %d", f.Member)
	}
}

// Forks is an immutable set of forks. Two values are equal under == if one is a copy of the other, or both are empty.
type Forks struct {
	// sorted is ordered by ID. It is nil if the set is empty.
	sorted *[]Fork
}

// List returns the forks, which the caller must not modify.
func (f Forks) List() []Fork {
	if f.sorted == nil {
		return nil
	}
	return *f.sorted
}

func (f Forks) search(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(f.List(), id, func(fork Fork, id uint64) int { return cmp.Compare(fork.ID, id) })
}

// Contains reports whether f has the fork with id, be it pending or final.
func (f Forks) Contains(id uint64) bool {
	_, found := f.search(id)
	return found
}

// With returns the set that also has fork. Two forks with one ID merge into one that is final if either is, and has their common Absent.
func (f Forks) With(fork Fork) Forks {
	index, found := f.search(fork.ID)
	if found {
		known := f.List()[index]
		if fork.IsFinal, fork.Absent = fork.IsFinal || known.IsFinal, fork.Absent&known.Absent; fork == known {
			return f
		}
	}
	sorted := slices.Clone(f.List())
	if found {
		sorted[index] = fork
	} else {
		sorted = slices.Insert(sorted, index, fork)
	}
	return Forks{&sorted}
}

// WithoutAbsent returns the set in which no fork has one of members in Absent.
func (f Forks) WithoutAbsent(members cluster.Set) Forks {
	for _, fork := range f.List() {
		fork.Absent &^= members
		f = f.With(fork)
	}
	return f
}

// Code implements wire.Message.
func (f *Forks) Code(c *wire.Codec) {
	sorted := f.List()
	wire.Slice(c, &sorted)
	if !c.IsDecoding() {
		return
	}
	for index := 1; index < len(sorted); index++ {
		if sorted[index-1].ID >= sorted[index].ID {
			c.Fail("fork %d is out of order", index)
		}
	}
	if *f = (Forks{}); len(sorted) > 0 {
		f.sorted = &sorted
	}
}
