package quorum

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// maxOffsetChange is how far, in microseconds, the offset of a peer's clock may be from that
// at its last heartbeat while neither clock has jumped.
const maxOffsetChange = 1_000_000

// peerClocks has each peer's wall clock minus this member's at the last heartbeat, in microseconds.
type peerClocks struct {
	offsets [record.MaxMembers]atomic.Int64
	// The clock that jumps may be this member's, which outdates all offsets. One is therefore
	// current only if its element of jumpCounts, from before its heartbeat, equals jumpCount.
	jumpCount  atomic.Uint64
	jumpCounts [record.MaxMembers]atomic.Uint64
	// majorityTime is nil unless the wall clocks of a majority may have been ahead of this member's.
	majorityTime atomic.Pointer[wallTimeSample]
}

// wallTimeSample is a wall time in microseconds, and the moment at which it was current.
type wallTimeSample struct {
	wallTime int64
	sampled  time.Time
}

func (p *peerClocks) hasJumped(member int, offset int64) bool {
	change := offset - p.offsets[member].Load()
	return max(change, -change) > maxOffsetChange
}

func (p *peerClocks) observe(member int, offset int64, jumpCount uint64) {
	if p.hasJumped(member, offset) {
		p.jumpCount.Add(1)
	}
	p.offsets[member].Store(offset)
	p.jumpCounts[member].Store(jumpCount)
}

// sampleMajorityTime records the time that the wall clocks of a majority have reached, if this member's has not.
// peerTime and peerOffset are from a heartbeat that has just ended. They bound it, because a step of this member's clock outdates the other offsets.
func (c *Coordinator) sampleMajorityTime(peerTime, peerOffset int64) {
	offsets := make([]int64, 1, record.MaxMembers) // The first element is this member's.
	for member := range c.getPeers().All() {
		offset := peerOffset // A peer without a known offset must not count as slow.
		if c.health.gaps.hasReplied(member) {
			offset = c.health.clocks.offsets[member].Load()
		}
		offsets = append(offsets, offset)
	}
	slices.Sort(offsets)
	offset := offsets[len(offsets)-c.configuration.GetMajoritySize()]
	if offset > 0 && offset <= peerOffset {
		c.health.clocks.majorityTime.Store(&wallTimeSample{peerTime - peerOffset + offset, time.Now()})
	}
}

// maxClockError is a third of the error at which a member refuses every signed request.
const maxClockError = 5 * time.Minute

// HasWrongClock reports whether, at their last heartbeats, the wall clocks of a majority were all ahead of this member's by
// more than maxClockError, or all behind it.
func (c *Coordinator) HasWrongClock() bool {
	var ahead, behind cluster.Set
	for member := range c.configuration.Members.All() {
		switch offset := c.health.clocks.offsets[member].Load(); {
		case offset > maxClockError.Microseconds():
			ahead |= cluster.NewSet(member)
		case offset < -maxClockError.Microseconds():
			behind |= cluster.NewSet(member)
		}
	}
	return c.configuration.IsMajority(ahead) || c.configuration.IsMajority(behind)
}

// computeMedianTimes returns the lower and upper median of the wall clocks of voters, which
// is not empty. Whatever one of two or more clocks says, lower is not above every other
// clock, and upper is not below every other clock. This member may have no element in replies.
func (c *Coordinator) computeMedianTimes(
	voters cluster.Set, replies *[record.MaxMembers]*replica.QueryReply,
) (lower, upper int64) {
	clocks, now, hasJumped := &c.health.clocks, c.now().UnixMicro(), false
	offsets := make([]int64, 0, record.MaxMembers)
	for member := range voters.All() {
		var offset int64
		if member != c.cluster.Self {
			offset = replies[member].WallTime - now
		}
		offsets, hasJumped = append(offsets, offset), hasJumped || clocks.hasJumped(member, offset)
	}
	// Two clocks cannot show which is wrong, so the heartbeats supply a third.
	if len(offsets) == 2 && !hasJumped {
		for member := range (c.getVoters() &^ voters).All() {
			if member == c.cluster.Self || clocks.jumpCounts[member].Load() == clocks.jumpCount.Load() {
				offsets = append(offsets, clocks.offsets[member].Load())
			}
		}
	}
	slices.Sort(offsets)
	return now + offsets[(len(offsets)-1)/2], now + offsets[len(offsets)/2]
}

// GetWallTime returns a time to date the write with, which no single slow clock makes early.
// It comes from the replies to the write's first query.
func (p *pendingCommit) GetWallTime() time.Time {
	return time.UnixMicro(p.wallTime).Add(time.Since(p.queried))
}

// ReadWallTime returns a current time that no single fast clock makes late. It costs a
// round trip to a majority.
func (c *Coordinator) ReadWallTime(ctx context.Context) (time.Time, error) {
	p := newPoll(ctx, c, c.configuration.Members, queryTimeout,
		func(ctx context.Context, target replica.Replica) (*replica.QueryReply, error) {
			return target.Query(ctx, &replica.QueryRequest{})
		})
	defer p.cancel()
	if !p.collect(c.configuration.GetMajoritySize(), c.health.getHedgeDelay()) {
		return time.Time{}, p.explainFailure(p.Voters)
	}
	lower, _ := c.computeMedianTimes(p.Voters, &p.replies)
	return time.UnixMicro(lower), nil
}
