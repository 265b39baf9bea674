package bench

import (
	"runtime/debug"
	"runtime/metrics"
)

// openLoopGarbageBytes lasts more than a minute at lab load. A collection of 9,000 connections' goroutines takes
// about 70 ms, and an open loop would report it as the server's latency.
const openLoopGarbageBytes = 2 << 30

// deferCollections allows openLoopGarbageBytes of garbage, or the default amount if that is more, until restore.
func deferCollections() (restore func()) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	const minLiveBytes = 128 << 20 // A smaller heap is collected quickly, and may be about to grow.
	previous := debug.SetGCPercent(max(100, int(100*openLoopGarbageBytes/max(minLiveBytes, live[0].Value.Uint64()))))
	return func() { debug.SetGCPercent(previous) }
}
