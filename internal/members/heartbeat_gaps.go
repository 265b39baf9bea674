package members

import (
	"slices"
	"sync"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
)

// heartbeatGaps tracks when this member was paused or cut off from each peer.
type heartbeatGaps struct {
	// minGapDuration is the shortest time between two replies of a peer that counts as a gap.
	minGapDuration time.Duration

	mutex                       sync.Mutex
	lastReplyTimes, gapEndTimes [record.MaxMembers]time.Time
}

func (g *heartbeatGaps) recordReply(member int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.gapEndTimes[member], g.lastReplyTimes[member] = g.getGapEndLocked(member), time.Now()
}

func (g *heartbeatGaps) hasReplied(member int) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !g.lastReplyTimes[member].IsZero()
}

// getGapEndLocked returns the end of the latest gap in the replies of member, or the current time if it has not ended.
func (g *heartbeatGaps) getGapEndLocked(member int) time.Time {
	if time.Since(g.lastReplyTimes[member]) >= g.minGapDuration {
		return time.Now()
	}
	return g.gapEndTimes[member]
}

// getContactStart returns the time since which enough of peers to form a majority with this member have replied without a gap.
func (g *heartbeatGaps) getContactStart(peers cluster.Set, majoritySize int) time.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	gapEnds := make([]time.Time, 1, record.MaxMembers) // The first element is this member's.
	for member := range peers.All() {
		gapEnds = append(gapEnds, g.getGapEndLocked(member))
	}
	slices.SortFunc(gapEnds, time.Time.Compare)
	return gapEnds[min(majoritySize, len(gapEnds))-1]
}
