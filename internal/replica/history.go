package replica

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/wire"
)

// HistoryID names one history of the cluster. It is random, and zero on an empty disk and until the upgrade to Version5 has finished.
type HistoryID [16]byte

// NewHistoryID returns a random ID.
func NewHistoryID() (id HistoryID) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

// ParseHistoryID is the inverse of HistoryID.String. It refuses the zero ID.
func ParseHistoryID(text string) (id HistoryID, err error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(id) || HistoryID(decoded).IsZero() {
		return id, fmt.Errorf("history ID %q is invalid: expected %d hexadecimal digits that are not all 0", text, 2*len(id))
	}
	return HistoryID(decoded), nil
}

// IsZero reports whether id is the zero HistoryID.
func (id HistoryID) IsZero() bool { return id == HistoryID{} }

func (id HistoryID) String() string { return hex.EncodeToString(id[:]) }

// History is the history to which a disk belongs, and those into which running members may change it.
type History struct {
	ID HistoryID
	// Predecessor is set if this history continues that one without any loss.
	Predecessor HistoryID
	// Pending has the latest proposal of each member.
	Pending [record.MaxMembers]PendingHistory
}

// PendingHistory is an ID that its proposer activates once all members have stored it. The others activate it when they meet a peer that has.
type PendingHistory struct {
	// Round is above that of each proposal that the proposer knew. It is 0 if there is no proposal.
	Round uint64
	ID    HistoryID
}

// FindLatestProposer returns the member whose proposal has the highest round, and among those the highest index.
func (h *History) FindLatestProposer() (proposer int) {
	for member, pending := range h.Pending {
		if pending.Round >= h.Pending[proposer].Round {
			proposer = member
		}
	}
	return proposer
}

// GetRound returns the highest round of the proposals, or 0.
func (h *History) GetRound() uint64 { return h.Pending[h.FindLatestProposer()].Round }

// mergePending keeps the later proposal of each member.
func (h *History) mergePending(other *History) {
	for member, pending := range other.Pending {
		own := &h.Pending[member]
		if own.Round < pending.Round || own.Round == pending.Round && string(own.ID[:]) < string(pending.ID[:]) {
			*own = pending
		}
	}
}

// Code implements wire.Message.
func (h *History) Code(c *wire.Codec) {
	hasPredecessor, hasPending := !h.Predecessor.IsZero(), h.Pending != [record.MaxMembers]PendingHistory{}
	c.Flags(&hasPredecessor, &hasPending)
	c.Array(h.ID[:])
	if hasPredecessor {
		c.Array(h.Predecessor[:])
	}
	for member := 0; hasPending && member < len(h.Pending); member++ {
		wire.Int(c, &h.Pending[member].Round)
		c.Array(h.Pending[member].ID[:])
	}
}
