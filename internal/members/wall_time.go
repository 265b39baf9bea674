package members

import (
	"context"
	"math"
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
func (c *Client) sampleMajorityTime(peerTime, peerOffset int64) {
	offsets := make([]int64, 1, record.MaxMembers) // The first element is this member's.
	for member := range c.GetPeers().All() {
		offset := peerOffset // A peer without a known offset must not count as slow.
		if c.gaps.hasReplied(member) {
			offset = c.clocks.offsets[member].Load()
		}
		offsets = append(offsets, offset)
	}
	slices.Sort(offsets)
	offset := offsets[len(offsets)-c.GetConfiguration().GetMajoritySize()]
	if offset > 0 && offset <= peerOffset {
		c.clocks.majorityTime.Store(&wallTimeSample{peerTime - peerOffset + offset, time.Now()})
	}
}

// maxClockError is a third of the error at which a member refuses every signed request.
const maxClockError = 5 * time.Minute

// HasWrongClock reports whether, at their last heartbeats, the wall clocks of a majority were all ahead of this member's by
// more than maxClockError, or all behind it.
func (c *Client) HasWrongClock() bool {
	var ahead, behind cluster.Set
	for member := range c.GetConfiguration().Members.All() {
		switch offset := c.clocks.offsets[member].Load(); {
		case offset > maxClockError.Microseconds():
			ahead |= cluster.NewSet(member)
		case offset < -maxClockError.Microseconds():
			behind |= cluster.NewSet(member)
		}
	}
	return c.GetConfiguration().IsMajority(ahead) || c.GetConfiguration().IsMajority(behind)
}

// ComputeMedianTimes returns the lower and upper median of the wall clocks of voters, which
// is not empty. Whatever one of two or more clocks says, lower is not above every other
// clock, and upper is not below every other clock. This member may have no element in replies.
func (c *Client) ComputeMedianTimes(
	voters cluster.Set, replies *[record.MaxMembers]*replica.QueryReply,
) (lower, upper int64) {
	clocks, now, hasJumped := &c.clocks, c.now().UnixMicro(), false
	offsets := make([]int64, 0, record.MaxMembers)
	for member := range voters.All() {
		var offset int64
		if member != c.Self {
			offset = replies[member].WallTime - now
		}
		offsets, hasJumped = append(offsets, offset), hasJumped || clocks.hasJumped(member, offset)
	}
	// Two clocks cannot show which is wrong, so the heartbeats supply a third.
	if len(offsets) == 2 && !hasJumped {
		for member := range (c.GetVoters() &^ voters).All() {
			if member == c.Self || clocks.jumpCounts[member].Load() == clocks.jumpCount.Load() {
				offsets = append(offsets, clocks.offsets[member].Load())
			}
		}
	}
	slices.Sort(offsets)
	return now + offsets[(len(offsets)-1)/2], now + offsets[len(offsets)/2]
}

// ReadWallTime returns a current time that no single fast clock makes late. It costs a
// round trip to a majority.
func (c *Client) ReadWallTime(ctx context.Context) (time.Time, error) {
	return c.pollClocks(ctx, func(voters cluster.Set, replies *[record.MaxMembers]*replica.QueryReply) int64 {
		lower, _ := c.ComputeMedianTimes(voters, replies)
		return lower
	})
}

// ReadLowestWallTime is ReadWallTime for a time that no minority of fast clocks makes late.
func (c *Client) ReadLowestWallTime(ctx context.Context) (time.Time, error) {
	return c.pollClocks(ctx, func(voters cluster.Set, replies *[record.MaxMembers]*replica.QueryReply) int64 {
		lowest := int64(math.MaxInt64)
		for member := range voters.All() {
			lowest = min(lowest, replies[member].WallTime)
		}
		return lowest
	})
}

// pollClocks returns the time that combine computes, in microseconds, from the replies of a majority.
func (c *Client) pollClocks(
	ctx context.Context, combine func(voters cluster.Set, replies *[record.MaxMembers]*replica.QueryReply) int64,
) (time.Time, error) {
	p := NewPoll(ctx, c, c.GetConfiguration().Members, QueryTimeout,
		func(ctx context.Context, target replica.Replica) (*replica.QueryReply, error) {
			return target.Query(ctx, &replica.QueryRequest{})
		})
	defer p.Cancel()
	if !p.Collect(p.IsMajority, c.GetHedgeDelay()) {
		return time.Time{}, p.ExplainFailure(p.Voters)
	}
	return time.UnixMicro(combine(p.Voters, &p.Responses)), nil
}

// ObserveWallClock advances the logical clock to the wall clock. If that is slow, it follows the clocks of the
// majority between heartbeats too, because AbandonIfOvertaken dates a write by its version.
func (c *Client) ObserveWallClock() {
	wallTime := max(0, c.now().UnixMicro())
	if sample := c.clocks.majorityTime.Load(); sample != nil {
		wallTime = max(wallTime, sample.wallTime+min(time.Since(sample.sampled), c.gaps.minGapDuration).Microseconds())
	}
	c.Local.ObserveClock(uint64(wallTime))
}

// GetContactStart returns the time since which a majority, with this member, has answered heartbeats without a gap.
func (c *Client) GetContactStart() time.Time {
	return c.gaps.getContactStart(c.GetPeers(), c.GetConfiguration().GetMajoritySize())
}

// GetMinGapDuration returns the shortest time between two heartbeats of a peer that counts as a gap.
func (c *Client) GetMinGapDuration() time.Duration { return c.gaps.minGapDuration }
