package members

import (
	"cmp"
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
	offset := offsets[max(0, len(offsets)-c.GetConfiguration().GetMajoritySize())]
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

// WallTimes summarizes the wall clocks of a majority, in microseconds since the Unix epoch.
type WallTimes struct {
	// Whatever one of two or more clocks says, LowerMedian is not above every other clock, and UpperMedian is not below every other.
	LowerMedian, UpperMedian int64
	// The true time is between Earliest and Latest if the clocks of a majority of all members are right.
	Earliest, Latest int64
}

// clockOffset is the wall clock of member minus this member's, in microseconds.
type clockOffset struct {
	member int
	offset int64
}

func compareOffsets(a, b clockOffset) int { return cmp.Compare(a.offset, b.offset) }

// ComputeWallTimes summarizes the clocks of voters, which are a majority. This member may have no element in replies.
func (c *Client) ComputeWallTimes(voters cluster.Set, replies *[record.MaxMembers]*replica.QueryReply) WallTimes {
	clocks, now, hasJumped := &c.clocks, c.now().UnixMicro(), false
	offsets := make([]clockOffset, 0, record.MaxMembers)
	for member := range voters.All() {
		var offset int64
		if member != c.Self {
			offset = replies[member].WallTime - now
		}
		offsets, hasJumped = append(offsets, clockOffset{member, offset}), hasJumped || clocks.hasJumped(member, offset)
	}
	slices.SortFunc(offsets, compareOffsets)
	count := len(offsets)
	lower, upper := offsets[(count-1)/2].offset, offsets[count/2].offset
	// The heartbeats supply the clocks of the other voters.
	if !hasJumped && (count == 2 || offsets[count-1].offset-offsets[0].offset > maxOffsetChange) {
		for member := range (c.GetVoters() &^ voters).All() {
			if member == c.Self || clocks.jumpCounts[member].Load() == clocks.jumpCount.Load() {
				offsets = append(offsets, clockOffset{member, clocks.offsets[member].Load()})
			}
		}
		slices.SortFunc(offsets, compareOffsets)
	}
	if count == 2 { // Two clocks cannot show which is wrong.
		lower, upper = offsets[(len(offsets)-1)/2].offset, offsets[len(offsets)/2].offset
	}
	times := WallTimes{LowerMedian: now + lower, UpperMedian: now + upper, Latest: now + c.findCoverOffset(offsets)}
	slices.Reverse(offsets)
	times.Earliest = now + c.findCoverOffset(offsets)
	return times
}

// findCoverOffset returns the last element of the shortest prefix of offsets that has a cover, and therefore a right clock.
func (c *Client) findCoverOffset(offsets []clockOffset) int64 {
	configuration := c.GetConfiguration()
	var prefix cluster.Set
	for _, clock := range offsets {
		if prefix.Add(clock.member); configuration.IsCover(prefix) {
			return clock.offset
		}
	}
	return offsets[len(offsets)-1].offset
}

// ReadWallTimes costs a round trip to a majority.
func (c *Client) ReadWallTimes(ctx context.Context) (times WallTimes, err error) {
	err = c.pollClocks(ctx, func(voters cluster.Set, replies *[record.MaxMembers]*replica.QueryReply) {
		times = c.ComputeWallTimes(voters, replies)
	})
	return times, err
}

// ReadWallTime returns a current time that no single fast clock makes late.
func (c *Client) ReadWallTime(ctx context.Context) (time.Time, error) {
	times, err := c.ReadWallTimes(ctx)
	return time.UnixMicro(times.LowerMedian), err
}

// ReadLowestWallTime is ReadWallTime for a time that no minority of fast clocks makes late. It relies on no heartbeat.
func (c *Client) ReadLowestWallTime(ctx context.Context) (time.Time, error) {
	lowest := int64(math.MaxInt64)
	err := c.pollClocks(ctx, func(voters cluster.Set, replies *[record.MaxMembers]*replica.QueryReply) {
		for member := range voters.All() {
			lowest = min(lowest, replies[member].WallTime)
		}
	})
	if err != nil {
		return time.Time{}, err
	}
	return time.UnixMicro(lowest), nil
}

// pollClocks passes the replies of a majority to visit.
func (c *Client) pollClocks(ctx context.Context, visit func(voters cluster.Set, replies *[record.MaxMembers]*replica.QueryReply)) error {
	p := NewPoll(ctx, c, c.GetConfiguration().Members, QueryTimeout,
		func(ctx context.Context, target replica.Replica) (*replica.QueryReply, error) {
			return target.Query(ctx, &replica.QueryRequest{})
		})
	defer p.Cancel()
	if !p.Collect(p.IsMajority, c.GetHedgeDelay()) {
		return p.ExplainFailure(p.Voters)
	}
	visit(p.Voters, &p.Responses)
	return nil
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
