package node

import (
	"runtime/metrics"
	"time"
)

// heapState has the runtime's figures, in bytes. allocated is the total since the start.
type heapState struct{ live, used, goal, allocated uint64 }

func readHeapState() heapState {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	return heapState{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}

// collectionSchedule gives each member one second of the wall clock in turn. Nodes have equal loads, and would otherwise
// often collect together: a quorum could not avoid them, and they would delay over a hundredth of that second's reads.
type collectionSchedule struct {
	member, memberCount int
	// lastAllocated is heapState.allocated one second ago.
	lastAllocated uint64
}

// isDue reports whether now is this member's second, and the heap would reach its goal before the next one. It is
// false until two fifths of the allowed garbage exist, which bounds the collections that the schedule adds.
func (s *collectionSchedule) isDue(now time.Time, heap heapState) bool {
	// The runtime starts before the goal, and the load varies.
	expectedGrowth := (heap.allocated - s.lastAllocated) * uint64(s.memberCount) * 9 / 8
	s.lastAllocated = heap.allocated
	return int(now.Unix())%s.memberCount == s.member && heap.used+expectedGrowth > heap.goal && 5*heap.used > 3*heap.live+2*heap.goal
}
