package replica

import (
	"math/rand/v2"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// maxPredecessorCount bounds Membership.Predecessors. A fork that long ago is exposed by the checkpoints.
const maxPredecessorCount = 32

// Membership is one committed state of the cluster's members. It is immutable once shared.
type Membership struct {
	cluster.Configuration
	// ID is random, or 0 if Number is. Predecessors has the latest earlier ones, from the last one back.
	ID           uint64
	Predecessors []uint64
	// Leaving has the Members that an operator has asked to remove. All others are to become voters.
	Leaving cluster.Set
	// PendingTransfer is 0, or the Number from which a joint configuration has voided the rounds of the old voters alone.
	PendingTransfer uint32
	// Slots is indexed by member.
	Slots [record.MaxMembers]MemberSlot
}

// MemberSlot describes the member with one index. A vacant one keeps only MinIncarnation.
type MemberSlot struct {
	Name string
	// ID is random and never reused. It is empty for the members with which the cluster was created.
	ID string
	// Address is the peer port's. If it is empty, each node relies on its configuration file.
	Address string
	// MinIncarnation is above each incarnation of earlier members with this index, and below each of the present one.
	MinIncarnation uint64
}

// NewFirstMembership returns the Membership of a cluster that was created with the sorted names.
func NewFirstMembership(names []string) *Membership {
	m := &Membership{Configuration: cluster.NewConfiguration(len(names))}
	for member, name := range names {
		m.Slots[member].Name = name
	}
	return m
}

// NewSuccessor returns a copy of m with the next Number, which the caller may modify.
func (m *Membership) NewSuccessor() *Membership {
	next := *m
	next.Number, next.ID = m.Number+1, rand.Uint64()|1
	next.Predecessors = slices.Concat([]uint64{m.ID}, m.Predecessors[:min(len(m.Predecessors), maxPredecessorCount-1)])
	return &next
}

// GetNumber returns 0 if m is nil.
func (m *Membership) GetNumber() uint32 {
	if m == nil {
		return 0
	}
	return m.Number
}

// GetNames returns the name of each index. It is empty for a vacant one.
func (m *Membership) GetNames() []string {
	names := make([]string, 0, len(m.Slots))
	for member := range m.Slots {
		if m.Members>>member != 0 {
			names = append(names, m.Slots[member].Name)
		}
	}
	return names
}

// FindMember returns the index of the member with name.
func (m *Membership) FindMember(name string) (member int, found bool) {
	member = slices.Index(m.GetNames(), name)
	return member, name != "" && member >= 0
}

// HasMember reports whether the index member belongs to the member with id.
func (m *Membership) HasMember(member int, id string) bool {
	return m.Members.Contains(member) && m.Slots[member].ID == id
}

// SelectChanging returns the members that are being added or removed.
func (m *Membership) SelectChanging() cluster.Set {
	return m.Leaving | m.Members&^(m.OldVoters&m.NewVoters)
}

// ConflictsWith reports whether neither of m and other derives from the other one. Either may be nil.
func (m *Membership) ConflictsWith(other *Membership) bool {
	switch {
	case m == nil || other == nil:
		return false
	case m.Number < other.Number:
		return other.ConflictsWith(m)
	case m.Number == other.Number:
		return m.ID != other.ID
	}
	distance := int(m.Number - other.Number)
	return distance <= len(m.Predecessors) && m.Predecessors[distance-1] != other.ID
}

// Code implements wire.Message.
func (m *Membership) Code(c *wire.Codec) {
	for _, members := range []*cluster.Set{&m.Members, &m.OldVoters, &m.NewVoters, &m.Leaving} {
		codeMembers(c, members)
	}
	for _, number := range []*uint32{&m.Number, &m.MinNumber, &m.RequiredTransfer, &m.PendingTransfer} {
		wire.Int(c, number)
	}
	c.Fixed64(&m.ID)
	wire.SliceFunc(c, &m.Predecessors, (*wire.Codec).Fixed64)
	for member := range m.Slots {
		slot := &m.Slots[member]
		if wire.Int(c, &slot.MinIncarnation); m.Members.Contains(member) {
			c.String(&slot.Name)
			c.String(&slot.ID)
			c.String(&slot.Address)
		}
	}
	if c.IsDecoding() && (m.Members>>record.MaxMembers != 0 || (m.GetVoters()|m.Leaving)&^m.Members != 0 || m.OldVoters == 0 || m.NewVoters == 0) {
		c.Fail("members %#b with the old voters %#b, the new voters %#b and the leaving ones %#b", m.Members, m.OldVoters, m.NewVoters, m.Leaving)
	}
}

// CodeMembership codes *membership, which is not nil unless c is decoding.
func CodeMembership(c *wire.Codec, membership **Membership) {
	if c.IsDecoding() {
		*membership = new(Membership)
	}
	(*membership).Code(c)
}
