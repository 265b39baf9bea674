package quorum

import (
	"iter"
	"math/bits"
)

// memberSet is a bit set of member indexes.
type memberSet uint16

func (s memberSet) contains(member int) bool { return s&(1<<member) != 0 }
func (s memberSet) count() int               { return bits.OnesCount16(uint16(s)) }
func (s memberSet) first() int               { return bits.TrailingZeros16(uint16(s)) }
func (s *memberSet) add(member int)          { *s |= 1 << member }
func (s *memberSet) remove(member int)       { *s &^= 1 << member }

// all yields the members in ascending order.
func (s memberSet) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint16(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros16(rest)) {
				return
			}
		}
	}
}

func (c *Coordinator) getMembers() memberSet { return 1<<c.cluster.Size() - 1 }
func (c *Coordinator) getPeers() memberSet   { return c.getMembers() &^ (1 << c.cluster.Self) }
