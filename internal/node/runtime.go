package node

import (
	"context"
	"math/rand/v2"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minGCPercent allows about 100 MiB of garbage, since the live heap is mostly the store's slot
	// table and connection buffers. Streaming a scan then adds less than 256 MiB to the process.
	minGCPercent = 75
	// A collection scans the stack of every connection, and delays the requests of about 20 ms. A busy node
	// therefore allows garbagePerRequest for each request of the last gcTuningInterval, which puts collections
	// about ten seconds apart, up to 1/garbageLimitDivisor of memory_limit. See journal/garbage-collection.md.
	garbagePerRequest   = 96 << 10
	garbageLimitDivisor = 6
	gcTuningInterval    = time.Second
)

// version is set by the linker in a release build.
var version string

// LimitMemory applies memory_limit to the process.
func LimitMemory(memoryLimit int64) { debug.SetMemoryLimit(memoryLimit) }

// computeGCPercent returns GOGC for a node with liveBytes that has answered requestCount requests in
// the last gcTuningInterval. scale is at most 1.
func computeGCPercent(requestCount, liveBytes, memoryLimit, scale float64) int {
	garbageBytes := scale * min(requestCount*garbagePerRequest, memoryLimit/garbageLimitDivisor)
	return max(minGCPercent, int(100*garbageBytes/max(1, liveBytes)))
}

// tuneGarbageCollector keeps GOGC at the result of computeGCPercent until ctx ends.
func tuneGarbageCollector(ctx context.Context, memoryLimit int64, countRequests func() float64) {
	// Nodes have equal loads, and would otherwise all collect in the same second.
	scale := 1 - rand.Float64()/3
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	debug.SetGCPercent(minGCPercent)
	for previousCount, ticks := 0.0, time.Tick(gcTuningInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		metrics.Read(live)
		count := countRequests()
		debug.SetGCPercent(computeGCPercent(count-previousCount, float64(live[0].Value.Uint64()), float64(memoryLimit), scale))
		previousCount = count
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
