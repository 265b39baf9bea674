package record

import (
	"cmp"
	"fmt"

	"plenum/internal/wire"
)

// MaxMembers is the largest cluster size.
const MaxMembers = 15

// Epoch fences a member's operations. An operation captures its node's epoch
// before it reads any record, and a replica refuses records from an epoch below
// its minimum for that member.
type Epoch struct {
	// Incarnation rises whenever the member may have lost acknowledged data.
	Incarnation uint64
	// Counter rises with each batch of tombstones that the member confirms.
	Counter uint64
}

// Less reports whether e is below other.
func (e Epoch) Less(other Epoch) bool {
	return cmp.Or(cmp.Compare(e.Incarnation, other.Incarnation), cmp.Compare(e.Counter, other.Counter)) < 0
}

// Max returns the higher of e and other.
func (e Epoch) Max(other Epoch) Epoch {
	if e.Less(other) {
		return other
	}
	return e
}

func (e Epoch) String() string { return fmt.Sprintf("%d.%d", e.Incarnation, e.Counter) }

// Code implements wire.Message.
func (e *Epoch) Code(c *wire.Codec) {
	wire.Int(c, &e.Incarnation)
	wire.Int(c, &e.Counter)
}

// Epochs has one epoch for each member index.
type Epochs [MaxMembers]Epoch

// Merge raises each element of e to that of other.
func (e *Epochs) Merge(other *Epochs) {
	for member, epoch := range other {
		e[member] = e[member].Max(epoch)
	}
}

// Code implements wire.Message.
func (e *Epochs) Code(c *wire.Codec) {
	for member := range e {
		e[member].Code(c)
	}
}

// Incarnations has the highest known incarnation for each member index.
type Incarnations [MaxMembers]uint64

// Merge raises each element of i to that of other.
func (i *Incarnations) Merge(other *Incarnations) {
	for member, incarnation := range other {
		i[member] = max(i[member], incarnation)
	}
}

// Code implements wire.Message.
func (i *Incarnations) Code(c *wire.Codec) {
	for member := range i {
		wire.Int(c, &i[member])
	}
}
