package cli

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLogLines bounds the lines that wait for the output.
	maxQueuedLogLines = 4096
	// logFlushTimeout keeps a blocked output from delaying the exit.
	logFlushTimeout = 2 * time.Second
)

// logQueue is a writer that never waits, so that a hung disk or an unread pipe stops no request. It drops and counts
// the lines that do not fit.
type logQueue struct {
	// A nil line ends the writer, which then closes flushed.
	lines        chan []byte
	flushed      chan struct{}
	droppedCount atomic.Uint64
}

func startLogQueue(output io.Writer) *logQueue {
	q := &logQueue{lines: make(chan []byte, maxQueuedLogLines), flushed: make(chan struct{})}
	go func() {
		defer close(q.flushed)
		for line := <-q.lines; line != nil; line = <-q.lines {
			_, _ = output.Write(line) // There is nowhere to report an error.
			if count := q.droppedCount.Swap(0); count > 0 {
				slog.New(slog.NewJSONHandler(output, nil)).Warn("log lines were dropped, because the output was blocked", "dropped_count", count)
			}
		}
	}()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// flushAndStop waits for the queued lines, for at most logFlushTimeout.
func (q *logQueue) flushAndStop() {
	go func() { q.lines <- nil }()
	select {
	case <-q.flushed:
	case <-time.After(logFlushTimeout):
	}
}
