package node

import (
	"runtime/debug"
)

// ballastSize is the least amount of garbage between two collections.
const ballastSize = 96 << 20

var (
	// version is set by the linker in a release build.
	version string
	// ballast counts as live heap but is never written, so it takes no physical memory.
	ballast []byte
)

// TuneGarbageCollector applies all of the process's garbage collection settings.
// A node's live heap is small, so with the runtime's defaults it would collect
// four times as often; see journal/garbage-collection.md.
func TuneGarbageCollector(memoryLimit int64) {
	ballast = make([]byte, ballastSize)
	debug.SetMemoryLimit(memoryLimit + int64(len(ballast)))
}

// GetVersion returns the release version, or the module version that the Go
// toolchain derived from the commit.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
