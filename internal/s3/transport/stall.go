package transport

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// blockedWriteInterval is the time between two checks of a blocked write to an HTTP/2 connection.
const blockedWriteInterval = 100 * time.Millisecond

// stallDetector follows a byte count of a connection.
type stallDetector struct {
	// The count was progressBytes at the last progress, and checkCount checks have seen none since.
	progressBytes uint64
	checkCount    int
}

// countStalledChecks returns the number of calls since totalBytes last grew by downloadProgressBytes.
func (d *stallDetector) countStalledChecks(totalBytes uint64) int {
	d.checkCount++
	if totalBytes >= d.progressBytes+downloadProgressBytes {
		d.progressBytes, d.checkCount = totalBytes, 0
	}
	return d.checkCount
}

// watchedSocket is the output of an HTTP/2 connection. net/http writes frames for which no handler waits, and which no
// sender therefore watches.
type watchedSocket struct {
	*socket
	timeout time.Duration
	ending  *endingStreams
}

// Write closes the socket if the client makes no progress for the timeout, or blocks too many ending streams.
func (w watchedSocket) Write(data []byte) (written int, err error) {
	for stall := (stallDetector{}); ; {
		_ = w.SetWriteDeadline(time.Now().Add(blockedWriteInterval)) // Write fails too on a closed socket.
		count, err := w.tcp.Write(data[written:])
		if written += count; !errors.Is(err, os.ErrDeadlineExceeded) {
			return written, err
		}
		_, acknowledgedBytes := w.getTraffic()
		stalled := time.Duration(stall.countStalledChecks(acknowledgedBytes)) * blockedWriteInterval
		if stalled > w.timeout || w.ending.isOverLimit() {
			w.Close()
			return written, err
		}
	}
}

// endingStreams counts the streams of a connection whose handler has returned, and whose last frame is not yet
// written. Until then net/http keeps their goroutine and their request.
type endingStreams struct {
	// total is the sum over all connections.
	total *atomic.Int64

	mutex    sync.Mutex
	count    int64
	isClosed bool
}

// add keeps the count in its range, because a stream that the client resets has no last frame.
func (e *endingStreams) add(delta int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	count := min(max(e.count+delta, 0), maxStreamsPerConnection)
	if e.isClosed {
		count = 0
	}
	if count != e.count {
		e.total.Add(count - e.count)
		e.count = count
	}
}

// reset is called when the connection has no stream. With isClosed it stays so.
func (e *endingStreams) reset(isClosed bool) {
	e.mutex.Lock()
	e.isClosed = e.isClosed || isClosed
	e.mutex.Unlock()
	e.add(-maxStreamsPerConnection)
}

// isOverLimit spares the first stream of a connection, which the connection limit bounds.
func (e *endingStreams) isOverLimit() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.count > 1 && e.total.Load() > maxStreamCount
}
