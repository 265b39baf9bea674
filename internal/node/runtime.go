package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"plenum/internal/config"
	"plenum/internal/recycle"
)

const (
	// minGCPercent allows about 100 MiB of garbage, since the live heap is mostly the store's slot
	// table and connection buffers. Streaming a scan then adds less than 256 MiB to the process.
	minGCPercent = 75
	// A collection scans the stack of every connection's goroutine, and with 1,300 of them delays the requests of
	// about 20 ms. Each goroutine beyond those of an idle node therefore allows garbagePerGoroutine, up to
	// 1/garbageLimitDivisor of memory_limit, and up to a heap of half of it. See journal/garbage-collection.md.
	idleGoroutineCount  = 384
	garbagePerGoroutine = 1 << 20
	garbageLimitDivisor = 3
	// The arenas take at most 1/arenaLimitDivisor of memory_limit.
	arenaLimitDivisor = 8
)

// version is set by the linker in a release build.
var version string

// computeGCPercent returns GOGC for a process with goroutineCount and liveBytes.
func computeGCPercent(goroutineCount int, liveBytes uint64, memoryLimit int64) int {
	garbageBytes := min(int64(goroutineCount-idleGoroutineCount)*garbagePerGoroutine, memoryLimit/garbageLimitDivisor, memoryLimit/2-int64(liveBytes))
	return max(minGCPercent, int(100*garbageBytes/int64(max(1, liveBytes))))
}

// TuneGarbageCollector applies the process's garbage collection settings until ctx ends. GOGC and GOMEMLIMIT in the
// environment take precedence.
func TuneGarbageCollector(ctx context.Context, settings *config.Config) {
	arenaBytes := recycle.LimitArenas(settings.MemoryLimit.Bytes / arenaLimitDivisor)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(settings.MemoryLimit.Bytes - arenaBytes)
	}
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(minGCPercent)
	liveBytes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for isFirst := true; ; isFirst = false {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		// The buffers that open the store would double the first heap goal, and each new page costs a fault.
		if isFirst {
			runtime.GC()
		}
		metrics.Read(liveBytes)
		debug.SetGCPercent(computeGCPercent(runtime.NumGoroutine(), liveBytes[0].Value.Uint64(), settings.MemoryLimit.Bytes))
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
