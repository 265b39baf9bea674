package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateCollections returns the seconds in which a member of seven collects, if it may have 500 bytes of garbage.
func simulateCollections(member int, bytesPerSecond uint64) (seconds []int) {
	schedule, heap := collectionSchedule{member: member, memberCount: 7}, heapState{live: 100, used: 100, goal: 600}
	for second := range 700 {
		heap.used, heap.allocated = heap.used+bytesPerSecond, heap.allocated+bytesPerSecond
		if schedule.isDue(time.Unix(int64(second), 0), heap) || heap.used >= heap.goal {
			heap.used, seconds = heap.live, append(seconds, second)
		}
	}
	return seconds
}

func TestMembersWithEqualLoadsCollectInDifferentSeconds(t *testing.T) {
	for _, bytesPerSecond := range []uint64{5, 30, 60} {
		for member := range 7 {
			for _, second := range simulateCollections(member, bytesPerSecond)[1:] {
				require.Equal(t, member, second%7, "bytesPerSecond %d", bytesPerSecond)
			}
		}
	}
}

func TestScheduleExpectsALoadThatHasJustBegunToContinue(t *testing.T) {
	schedule := collectionSchedule{member: 0, memberCount: 7}
	for second := range int64(7) {
		require.False(t, schedule.isDue(time.Unix(second, 0), heapState{live: 100, used: 350, goal: 600}))
	}
	require.True(t, schedule.isDue(time.Unix(7, 0), heapState{live: 100, used: 400, goal: 600, allocated: 50}))
}

func TestScheduleAddsFewCollections(t *testing.T) {
	for _, bytesPerSecond := range []uint64{5, 60, 85, 125} {
		unscheduledCount := 700 * float64(bytesPerSecond) / 500
		require.Less(t, float64(len(simulateCollections(0, bytesPerSecond))), 1.25*unscheduledCount, "bytesPerSecond %d", bytesPerSecond)
	}
}
