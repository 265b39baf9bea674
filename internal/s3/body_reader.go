package s3

import (
	"errors"
	"io"
	"time"
)

// bodyReader reads a request body, and fails unless each uploadProgressBytes
// arrive within TransferTimeout. Only time spent waiting for the client counts, so
// neither the size of an upload nor a slow disk makes it time out.
type bodyReader struct {
	// source is nil for an empty body. openSource, if set, provides it at the first Read.
	source     io.Reader
	openSource func() io.Reader
	call       *call

	totalBytes         int64
	isAtEnd, hasFailed bool
	// waited is the time since totalBytes passed a multiple of uploadProgressBytes.
	waited time.Duration
}

// Read implements io.Reader.
func (r *bodyReader) Read(buffer []byte) (int, error) {
	r.call.stall.start(r.call, r.waited)
	defer r.call.stall.stop()
	if r.openSource != nil {
		r.source, r.openSource = r.openSource(), nil
	}
	if r.source == nil {
		return 0, io.EOF
	}
	start := time.Now()
	_ = r.call.connection.SetReadDeadline(start.Add(r.call.server.options.TransferTimeout - r.waited)) // Read fails too on a closed connection.
	count, err := r.source.Read(buffer)
	r.waited += time.Since(start)
	if r.totalBytes%uploadProgressBytes+int64(count) >= uploadProgressBytes {
		r.waited = 0
	}
	r.totalBytes += int64(count)
	if !r.isAtEnd && errors.Is(err, io.EOF) {
		r.isAtEnd = true
		r.call.waitForQueuedClose(r.totalBytes)
	}
	r.hasFailed = r.hasFailed || err != nil && !r.isAtEnd
	return count, err
}
