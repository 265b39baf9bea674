package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"plenum/internal/config"
)

const (
	// minGCPercent allows about 100 MiB of garbage, since the live heap is mostly the store's slot
	// table and connection buffers. Streaming a scan then adds less than 256 MiB to the process.
	minGCPercent = 75
	// A collection scans the stack of every connection's goroutine, and with 1,300 of them delays the requests of
	// about 20 ms. Each goroutine beyond those of an idle node therefore allows garbagePerGoroutine, up to
	// 1/garbageLimitDivisor of memory_limit. Such a node can then wait for its turn, also beside other work. See journal/garbage-collection.md.
	idleGoroutineCount  = 384
	garbagePerGoroutine = 768 << 10
	garbageLimitDivisor = 4
)

// version is set by the linker in a release build.
var version string

// computeGCPercent returns GOGC for a process with goroutineCount and liveBytes.
func computeGCPercent(goroutineCount int, liveBytes uint64, memoryLimit int64) int {
	garbageBytes := min(int64(goroutineCount-idleGoroutineCount)*garbagePerGoroutine, memoryLimit/garbageLimitDivisor)
	return max(minGCPercent, int(100*garbageBytes/int64(max(1, liveBytes))))
}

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

// TuneGarbageCollector applies all of the process's garbage collection settings until ctx ends.
func TuneGarbageCollector(ctx context.Context, settings *config.Config) {
	debug.SetGCPercent(minGCPercent)
	debug.SetMemoryLimit(settings.MemoryLimit.Bytes)
	schedule := collectionSchedule{member: settings.GetMemberIndex(), memberCount: len(settings.Members)}
	for isFirst, delay := true, time.Second; ; isFirst, delay = false, time.Second-time.Duration(time.Now().Nanosecond()) {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		// The buffers that open the store would double the first heap goal, and each new page costs a fault.
		if schedule.isDue(time.Now(), readHeapState()) || isFirst {
			runtime.GC()
		}
		debug.SetGCPercent(computeGCPercent(runtime.NumGoroutine(), readHeapState().live, settings.MemoryLimit.Bytes))
	}
}

// GetVersion returns the release version, or the module version that the Go
// toolchain derived from the commit.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
