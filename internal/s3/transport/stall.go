package transport

import (
	"errors"
	"os"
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

// watchedSocket is the output of an HTTP/2 connection. No sender watches the frames that are not part of a body.
type watchedSocket struct {
	*socket
	timeout time.Duration
	ending  *endingStreams
}

// Write closes the socket if the client makes no progress for the timeout, or blocks too many ending streams.
func (w watchedSocket) Write(data []byte) (written int, err error) {
	for stall := (stallDetector{}); ; {
		_ = w.SetWriteDeadline(time.Now().Add(blockedWriteInterval)) // Write fails too on a closed socket.
		count, err := w.writer.WriteBuffers(data[written:], nil)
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

// endingStreams counts the streams of a connection whose handler has returned, and whose last frame is not yet written.
type endingStreams struct {
	// total is the sum over all connections.
	total *atomic.Int64
	count atomic.Int64
}

func (e *endingStreams) add(delta int64) {
	e.count.Add(delta)
	e.total.Add(delta)
}

// isOverLimit spares the first stream of a connection, which the connection limit bounds.
func (e *endingStreams) isOverLimit() bool {
	return e.count.Load() > 1 && e.total.Load() > maxStreamCount
}
