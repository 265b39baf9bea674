package transport

import (
	"errors"
	"io"
	"time"
)

// uploadProgressBytes must arrive in each Options.TransferTimeout.
const uploadProgressBytes = 64 << 10

// bodyReader reads a request body, and fails unless each uploadProgressBytes
// arrive within TransferTimeout. Only time spent waiting for the client counts, so
// neither the size of an upload nor a slow disk makes it time out.
type bodyReader struct {
	call               *call
	totalBytes         int64
	isAtEnd, hasFailed bool
	// waited is the time since totalBytes passed a multiple of uploadProgressBytes.
	waited time.Duration
}

// Read implements io.Reader.
func (r *bodyReader) Read(buffer []byte) (int, error) {
	start := time.Now()
	count, err := r.call.protocol.readBody(buffer, r.call.server.options.TransferTimeout-r.waited)
	r.waited += time.Since(start)
	if !r.isAtEnd {
		r.call.observeBodyRead(start, r.totalBytes)
	}
	if r.totalBytes%uploadProgressBytes+int64(count) >= uploadProgressBytes {
		r.waited = 0
		r.call.server.recordProgress()
	}
	r.totalBytes += int64(count)
	if !r.isAtEnd && errors.Is(err, io.EOF) {
		r.isAtEnd = true
		r.call.expectsBody.Store(false)
		r.call.waitForQueuedClose(r.totalBytes)
	}
	r.hasFailed = r.hasFailed || err != nil && !r.isAtEnd
	return count, err
}
