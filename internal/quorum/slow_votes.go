package quorum

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// A member that answers heartbeats gets members.TransferTimeout for its vote, because a slow disk looks like a hung one until then.
// After one such timeout it gets only members.RefusalDelay, until it has answered a write again (journal/bug-stalled-disks-delay-refusal.md).

// slowVoteInterval is the time between two checks whether a write still waits for such a member.
const slowVoteInterval = 100 * time.Millisecond

// hungMembers has the members whose last Apply has timed out.
type hungMembers [record.MaxMembers]atomic.Bool

// observe takes the result of an Apply to member.
func (h *hungMembers) observe(ctx context.Context, member int, err error) {
	if err == nil && h[member].Load() {
		h[member].Store(false)
	} else if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		h[member].Store(true)
	}
}

func (h *hungMembers) selectAmong(candidates cluster.Set) (hung cluster.Set) {
	for member := range candidates.All() {
		if h[member].Load() {
			hung.Add(member)
		}
	}
	return hung
}

// needsHungMember reports whether the voters are a majority only with a hung member.
func (c *Coordinator) needsHungMember(configuration cluster.Configuration) bool {
	hung := c.hungMembers.selectAmong(configuration.Members)
	return hung != 0 && !configuration.IsMajority(c.members.GetVoters()&^hung)
}

// expectsSlowVotes reports whether pending members that answer heartbeats, and are not hung, can commit an item.
// Beside a damaged newer version it is false, because a new query is faster.
func (c *Coordinator) expectsSlowVotes(p *members.Poll[*replica.ApplyReply], itemCount int) bool {
	expected := p.Pending & c.members.GetVoters() &^ c.hungMembers.selectAmong(p.Pending)
	for index := range itemCount {
		votes := selectByOutcome(p, index, replica.Stored)
		if !p.IsMajority(votes) && p.IsMajority(votes|expected) && selectByOutcome(p, index, replica.Uncountable) == 0 {
			return p.IsOpen()
		}
	}
	return false
}
