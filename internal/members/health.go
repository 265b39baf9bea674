package members

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	minHedgeDelay = time.Millisecond
	// MaxHedgeDelay bounds GetHedgeDelay.
	MaxHedgeDelay  = 50 * time.Millisecond
	behindDuration = 30 * time.Second
)

// Estimate is a moving average of durations. Racing updates may lose a sample.
type Estimate struct{ nanoseconds atomic.Int64 }

// Get returns the average.
func (e *Estimate) Get() time.Duration { return time.Duration(e.nanoseconds.Load()) }

// Observe moves the estimate by 1/smoothingDivisor of its distance to sample.
func (e *Estimate) Observe(sample, smoothingDivisor time.Duration) {
	current := e.Get()
	e.nanoseconds.Store(int64(current + (sample-current)/smoothingDivisor))
}

// health decides whom to ask first and when to ask more.
type health struct {
	voting [record.MaxMembers]atomic.Bool
	// stalledSince is when a member missed a hedge delay, unless it has replied since.
	stalledSince [record.MaxMembers]atomic.Pointer[time.Time]
	latencies    [record.MaxMembers]Estimate
	// behindUntil is the time until which listings avoid a member whose page differed from that of a majority.
	behindUntil [record.MaxMembers]atomic.Pointer[time.Time]
	round       Estimate
	clocks      peerClocks
	gaps        heartbeatGaps
}

// GetHedgeDelay returns how long a query waits before it asks every member. It
// follows the usual round time, so that overload does not multiply queries.
func (h *health) GetHedgeDelay() time.Duration {
	return min(max(3*h.round.Get(), minHedgeDelay), MaxHedgeDelay)
}

// GetLatency returns the usual time of a query to member.
func (h *health) GetLatency(member int) time.Duration { return h.latencies[member].Get() }

// GetRoundTime returns the usual time in which a majority answers a query.
func (h *health) GetRoundTime() time.Duration { return h.round.Get() }

// ObserveRound records the time that a majority has taken for a query.
func (h *health) ObserveRound(duration time.Duration) { h.round.Observe(duration, 16) }

// observeReply records a member's reply to a query sent at started.
func (h *health) observeReply(member int, started time.Time, smoothingDivisor time.Duration) {
	h.latencies[member].Observe(min(time.Since(started), MaxHedgeDelay), smoothingDivisor)
	h.stalledSince[member].Store(nil)
}

// MarkStalled records that members have missed a hedge delay.
func (h *health) MarkStalled(members cluster.Set) {
	for member := range members.All() {
		h.stalledSince[member].CompareAndSwap(nil, new(time.Now()))
	}
}

// IsSilent reports whether a peer has been stalled for longer than a busy CPU explains.
func (h *health) IsSilent(member int) bool {
	since := h.stalledSince[member].Load()
	return since != nil && time.Since(*since) >= MaxHedgeDelay
}

// ObserveLag moves back a member that lacked a write, which cost a round trip.
func (h *health) ObserveLag(member int) {
	h.latencies[member].Observe(h.GetHedgeDelay(), 4)
}

// MarkBehind records that the pages of members differed from that of a majority.
func (h *health) MarkBehind(members cluster.Set) {
	for member := range members.All() {
		h.behindUntil[member].Store(new(time.Now().Add(behindDuration)))
	}
}

// GetMembersBehind returns the members for which MarkBehind was called within behindDuration.
func (h *health) GetMembersBehind() (members cluster.Set) {
	for member := range h.behindUntil {
		if until := h.behindUntil[member].Load(); until != nil && time.Now().Before(*until) {
			members.Add(member)
		}
	}
	return members
}

// GetUnresponsive returns the members that do not vote or have stalled.
func (c *Client) GetUnresponsive() (members cluster.Set) {
	for member := range c.GetConfiguration().Members.All() {
		if !c.IsVoting(member) || c.isStalled(member) {
			members.Add(member)
		}
	}
	return members
}

// PrefersPeerMajority reports whether this member often lacks the winner, and enough peers respond to do without its vote.
func (c *Client) PrefersPeerMajority() bool {
	return c.CatchingUp[c.Self].Load() && c.GetConfiguration().IsMajority(c.GetPeers()&^c.GetUnresponsive())
}

// IsVoting reports whether member was voting at the last contact.
func (c *Client) IsVoting(member int) bool {
	if member == c.Self {
		return c.Local.GetHeader().Voting
	}
	return c.voting[member].Load()
}

func (c *Client) isStalled(member int) bool {
	if member == c.Self {
		return c.IndexGuard.isSuspect() || c.ListGuard.isSuspect()
	}
	return c.stalledSince[member].Load() != nil
}

// SelectFastest returns the best of candidates, which is not empty.
func (c *Client) SelectFastest(candidates cluster.Set) int {
	best, bestLatency := 0, time.Duration(math.MaxInt64)
	for member := range candidates.All() {
		latency := c.latencies[member].Get()
		switch {
		case !c.IsVoting(member):
			latency += time.Hour
		case c.isStalled(member):
			latency += time.Second
		case c.CatchingUp[member].Load():
			latency += 2 * MaxHedgeDelay // Its slots match no digest, and each key that it lacks costs a second round trip.
		}
		if latency < bestLatency {
			best, bestLatency = member, latency
		}
	}
	return best
}

// sendHeartbeat samples a peer with an empty query, so that one which is not
// being asked can regain its rank.
func (c *Client) sendHeartbeat(member int, observeHeartbeat func(member int)) {
	ctx, cancel := context.WithTimeout(c.Lifetime, QueryTimeout)
	defer cancel()
	started, jumpCount := time.Now(), c.clocks.jumpCount.Load()
	c.ObserveWallClock() // AbandonIfOvertaken requires that each heartbeat carries the current time.
	reply, err := c.Replicas[member].Query(ctx, &replica.QueryRequest{Clock: c.Local.GetHeader().Clock})
	if err == nil {
		offset := reply.WallTime - c.now().UnixMicro()
		c.clocks.observe(member, offset, jumpCount)
		c.sampleMajorityTime(reply.WallTime, offset)
		c.observeReply(member, started, 2)
		c.gaps.recordReply(member)
		observeHeartbeat(member)
		c.Local.ObserveIncarnations(&reply.Incarnations)
		c.Local.ObserveClock(reply.Clock)
	}
	c.voting[member].Store(err == nil && reply.CountsIn(c.GetConfiguration()))
}
