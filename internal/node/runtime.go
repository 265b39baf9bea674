package node

import (
	"runtime/debug"
)

// gcPercent allows about 100 MiB of garbage, since the live heap is mostly the
// store's slot table and connection buffers. Collections are then seconds apart
// under tile load, and streaming a scan adds less than 256 MiB to the process.
const gcPercent = 75

// version is set by the linker in a release build.
var version string

// TuneGarbageCollector applies all of the process's garbage collection settings.
func TuneGarbageCollector(memoryLimit int64) {
	debug.SetGCPercent(gcPercent)
	debug.SetMemoryLimit(memoryLimit)
}

// GetVersion returns the release version, or the module version that the Go
// toolchain derived from the commit.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
