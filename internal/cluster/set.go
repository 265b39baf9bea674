package cluster

import (
	"iter"
	"math/bits"
)

// Set is a set of member indexes. The zero Set is empty.
type Set uint16

// NewSet returns the set of members.
func NewSet(members ...int) (s Set) {
	for _, member := range members {
		s.Add(member)
	}
	return s
}

// Contains reports whether member is in s.
func (s Set) Contains(member int) bool { return s&(1<<member) != 0 }

// Count returns the number of members in s.
func (s Set) Count() int { return bits.OnesCount16(uint16(s)) }

// First returns the lowest member of s, which is not empty.
func (s Set) First() int { return bits.TrailingZeros16(uint16(s)) }

// Add puts member into s.
func (s *Set) Add(member int) { *s |= 1 << member }

// Remove takes member out of s.
func (s *Set) Remove(member int) { *s &^= 1 << member }

// All yields the members of s in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0; rest &= rest - 1 {
			if !yield(rest.First()) {
				return
			}
		}
	}
}

// HasMajority reports whether members has more than half of s.
func (s Set) HasMajority(members Set) bool { return 2*(s&members).Count() > s.Count() }

// GetRank returns how many elements of s lie from first up to member, without member, in cyclic order.
func (s Set) GetRank(member, first int) int {
	return (s.rotate(first) & (1<<((member-first)&15) - 1)).Count()
}

// ListAfter returns the elements of s in cyclic order, from the next one above previous.
func (s Set) ListAfter(previous int) []int {
	members := make([]int, 0, s.Count())
	for offset := range s.rotate(previous + 1).All() {
		members = append(members, (previous+1+offset)&15)
	}
	return members
}

// rotate subtracts first from each element, modulo the width of a Set.
func (s Set) rotate(first int) Set { return Set(bits.RotateLeft16(uint16(s), -first)) }
