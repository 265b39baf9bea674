package node

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minGCPercent allows about 100 MiB of garbage, since the live heap is mostly the store's slot
	// table and connection buffers. Streaming a scan then adds less than 256 MiB to the process.
	minGCPercent = 75
	// A collection scans the stack of every connection's goroutine, and with 1,300 of them delays the requests of
	// about 20 ms. Each goroutine beyond those of an idle node therefore allows garbagePerGoroutine, up to
	// 1/garbageLimitDivisor of memory_limit. Such a node then collects about every 8 s. See journal/garbage-collection.md.
	idleGoroutineCount  = 256
	garbagePerGoroutine = 384 << 10
	garbageLimitDivisor = 6
	gcTuningInterval    = time.Second
)

// version is set by the linker in a release build.
var version string

// computeGCPercent returns GOGC for a process with goroutineCount and liveBytes. scale is at most 1.
func computeGCPercent(goroutineCount int, liveBytes uint64, memoryLimit int64, scale float64) int {
	garbageBytes := scale * float64(min(int64(goroutineCount-idleGoroutineCount)*garbagePerGoroutine, memoryLimit/garbageLimitDivisor))
	return max(minGCPercent, int(100*garbageBytes/float64(max(1, liveBytes))))
}

// TuneGarbageCollector applies all of the process's garbage collection settings until ctx ends.
func TuneGarbageCollector(ctx context.Context, memoryLimit int64) {
	debug.SetGCPercent(minGCPercent)
	debug.SetMemoryLimit(memoryLimit)
	// Nodes have equal loads, and would otherwise all collect in the same second.
	scale := 1 - rand.Float64()/4
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for isFirst, ticks := true, time.Tick(gcTuningInterval); ; isFirst = false {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if isFirst {
			// The buffers that open the store would double the first heap goal, and each new page costs a fault.
			runtime.GC()
		}
		metrics.Read(live)
		debug.SetGCPercent(computeGCPercent(runtime.NumGoroutine(), live[0].Value.Uint64(), memoryLimit, scale))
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
