package quorum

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
	minHedgeDelay  = time.Millisecond
	maxHedgeDelay  = 50 * time.Millisecond
	behindDuration = 30 * time.Second
)

// estimate is a moving average of durations. Racing updates may lose a sample.
type estimate struct{ nanoseconds atomic.Int64 }

func (e *estimate) get() time.Duration { return time.Duration(e.nanoseconds.Load()) }

// observe moves the estimate by 1/smoothingDivisor of its distance to sample.
func (e *estimate) observe(sample, smoothingDivisor time.Duration) {
	current := e.get()
	e.nanoseconds.Store(int64(current + (sample-current)/smoothingDivisor))
}

// health decides whom to ask first and when to ask more.
type health struct {
	voting [record.MaxMembers]atomic.Bool
	// stalledSince is when a member missed a hedge delay, unless it has replied since.
	stalledSince [record.MaxMembers]atomic.Pointer[time.Time]
	latencies    [record.MaxMembers]estimate
	// behindUntil is the time until which listings avoid a member whose page differed from that of a majority.
	behindUntil [record.MaxMembers]atomic.Pointer[time.Time]
	round       estimate
	clocks      peerClocks
	gaps        heartbeatGaps
}

// getHedgeDelay returns how long a query waits before it asks every member. It
// follows the usual round time, so that overload does not multiply queries.
func (h *health) getHedgeDelay() time.Duration {
	return min(max(3*h.round.get(), minHedgeDelay), maxHedgeDelay)
}

// observeReply records a member's reply to a query sent at started.
func (h *health) observeReply(member int, started time.Time, smoothingDivisor time.Duration) {
	h.latencies[member].observe(min(time.Since(started), maxHedgeDelay), smoothingDivisor)
	h.stalledSince[member].Store(nil)
}

func (h *health) markStalled(members cluster.Set) {
	for member := range members.All() {
		h.stalledSince[member].CompareAndSwap(nil, new(time.Now()))
	}
}

// isSilent reports whether a peer has been stalled for longer than a busy CPU explains.
func (h *health) isSilent(member int) bool {
	since := h.stalledSince[member].Load()
	return since != nil && time.Since(*since) >= maxHedgeDelay
}

// observeLag moves back a member that lacked a write, which cost a round trip.
func (h *health) observeLag(member int) {
	h.latencies[member].observe(h.getHedgeDelay(), 4)
}

func (h *health) markBehind(members cluster.Set) {
	for member := range members.All() {
		h.behindUntil[member].Store(new(time.Now().Add(behindDuration)))
	}
}

func (h *health) getMembersBehind() (members cluster.Set) {
	for member := range h.behindUntil {
		if until := h.behindUntil[member].Load(); until != nil && time.Now().Before(*until) {
			members.Add(member)
		}
	}
	return members
}

// getUnresponsive returns the members that do not vote or have stalled.
func (c *Coordinator) getUnresponsive() (members cluster.Set) {
	for member := range c.configuration.Members.All() {
		if !c.isVoting(member) || c.isStalled(member) {
			members.Add(member)
		}
	}
	return members
}

// prefersPeerMajority reports whether this member often lacks the winner, and enough peers respond to do without its vote.
func (c *Coordinator) prefersPeerMajority() bool {
	return c.cluster.CatchingUp[c.cluster.Self].Load() && c.configuration.IsMajority(c.getPeers()&^c.getUnresponsive())
}

func (c *Coordinator) isVoting(member int) bool {
	if member == c.cluster.Self {
		return c.cluster.Local.GetHeader().Voting
	}
	return c.health.voting[member].Load()
}

func (c *Coordinator) isStalled(member int) bool {
	if member == c.cluster.Self {
		return c.indexGuard.isSuspect() || c.listGuard.isSuspect()
	}
	return c.health.stalledSince[member].Load() != nil
}

// selectFastest returns the best of candidates, which is not empty.
func (c *Coordinator) selectFastest(candidates cluster.Set) int {
	best, bestLatency := 0, time.Duration(math.MaxInt64)
	for member := range candidates.All() {
		latency := c.health.latencies[member].get()
		switch {
		case !c.isVoting(member):
			latency += time.Hour
		case c.isStalled(member):
			latency += time.Second
		case c.cluster.CatchingUp[member].Load():
			latency += 2 * maxHedgeDelay // Its slots match no digest, and each key that it lacks costs a second round trip.
		}
		if latency < bestLatency {
			best, bestLatency = member, latency
		}
	}
	return best
}

// sendHeartbeat samples a peer with an empty query, so that one which is not
// being asked can regain its rank.
func (c *Coordinator) sendHeartbeat(member int) {
	ctx, cancel := context.WithTimeout(c.lifetime, queryTimeout)
	defer cancel()
	started, jumpCount := time.Now(), c.health.clocks.jumpCount.Load()
	c.observeWallClock() // AbandonIfOvertaken requires that each heartbeat carries the current time.
	reply, err := c.cluster.Replicas[member].Query(ctx, &replica.QueryRequest{Clock: c.cluster.Local.GetHeader().Clock})
	if err == nil {
		offset := reply.WallTime - c.now().UnixMicro()
		c.health.clocks.observe(member, offset, jumpCount)
		c.sampleMajorityTime(reply.WallTime, offset)
		c.health.observeReply(member, started, 2)
		c.health.gaps.recordReply(member)
		c.content.decayLinkTime(member)
		c.cluster.Local.ObserveIncarnations(&reply.Incarnations)
		c.cluster.Local.ObserveClock(reply.Clock)
	}
	c.health.voting[member].Store(err == nil && reply.Voting)
}
