// Package timeslice splits long computations, so that tile reads do not wait for them.
//
// Neither Go nor Linux preempts work of a few milliseconds. Go does not poll the network on behalf of a goroutine that
// the network has woken, and Linux queues woken threads behind a running one, in a virtual machine even while other CPUs
// are idle. See journal/scheduler.md. The state is global because it describes the process.
package timeslice

import (
	"iter"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minSliceDuration separates two yields, each of which wakes a thread.
	minSliceDuration = 150 * time.Microsecond
	// Yields take at most one part in pauseDivisor of the time, so that work on a saturated machine goes on. That
	// holds over pauseWindow, because one slow yield must not make the next slice long.
	pauseDivisor, pauseWindow = 3, 100 * time.Millisecond
	// Loops yield from firstYieldIndex on, which the batches of tile requests rarely reach, and at every yieldStride iterations.
	firstYieldIndex, yieldStride = 64, 16
	// maxPieceBytes takes MD5 0.2 ms.
	maxPieceBytes = 128 << 10
)

var (
	origin = time.Now()
	// Yield does something from nextYield until enabledUntil. Both count from origin, so virtual time precedes them.
	nextYield, enabledUntil atomic.Int64
	// pausesPaidAt is when the earlier yields are within their share. Racing updates may lose one.
	pausesPaidAt atomic.Int64
)

// Enable makes Yield work for duration.
func Enable(duration time.Duration) { enabledUntil.Store(int64(time.Since(origin) + duration)) }

// IsEnabled reports whether the process has lately served tile reads.
func IsEnabled() bool { return int64(time.Since(origin)) < enabledUntil.Load() }

// Yield lets other goroutines and threads run, unless it has just done that. It should be called at least every 200 µs
// of work that may take milliseconds, and not under a lock that a tile read needs.
func Yield() {
	started := time.Since(origin)
	if int64(started) < nextYield.Load() || int64(started) >= enabledUntil.Load() {
		return
	}
	runtime.Gosched()
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It always succeeds.
	recordYield(started, time.Since(origin))
}

func recordYield(started, ended time.Duration) {
	paidAt := max(time.Duration(pausesPaidAt.Load()), started-pauseWindow) + pauseDivisor*(ended-started)
	pausesPaidAt.Store(int64(paidAt))
	nextYield.Store(int64(max(ended+minSliceDuration, paidAt)))
}

// Split returns data in pieces to be hashed or copied, and yields the CPU before each full one.
func Split(data []byte) iter.Seq[[]byte] {
	return func(visit func([]byte) bool) {
		for piece := range slices.Chunk(data, maxPieceBytes) {
			if len(piece) == maxPieceBytes {
				Yield()
			}
			if !visit(piece) {
				return
			}
		}
	}
}

// YieldInLoop is Yield for iteration index of a loop whose iterations take microseconds.
func YieldInLoop(index int) {
	if index >= firstYieldIndex && index%yieldStride == 0 {
		Yield()
	}
}
