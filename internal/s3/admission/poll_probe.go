package admission

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// PollProbe measures how long a ready descriptor waits until its goroutine runs. A busy runtime leaves ready sockets in
// the kernel's epoll queue, which no count of goroutines or requests shows.
type PollProbe struct {
	writer  *os.File
	created time.Time
	// sentAt is the time since created at which the byte in the pipe was written, and 0 if there is none.
	sentAt, lastDelay atomic.Int64
}

// NewPollProbe returns a probe that must be closed.
func NewPollProbe() (*PollProbe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create the pipe that measures overload: %w", err)
	}
	p := &PollProbe{writer: writer, created: time.Now()}
	go func() {
		defer reader.Close()
		for buffer := make([]byte, 1); ; p.sentAt.Store(0) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
			p.lastDelay.Store(int64(time.Since(p.created)) - p.sentAt.Load())
		}
	}()
	return p, nil
}

// MeasureDelay returns the latest result, and starts the next measurement. It must not be called concurrently.
func (p *PollProbe) MeasureDelay() time.Duration {
	now, delay := int64(time.Since(p.created)), p.lastDelay.Load()
	if sentAt := p.sentAt.Load(); sentAt != 0 {
		return time.Duration(max(delay, now-sentAt))
	}
	p.sentAt.Store(now)
	_, _ = p.writer.Write([]byte{0}) // The pipe is empty, so this fails only after Close.
	return time.Duration(delay)
}

// Close ends the probe's goroutine.
func (p *PollProbe) Close() { p.writer.Close() }
