package s3

import (
	"io"
	"time"
)

// progressReader fails a request body unless each uploadProgressBytes arrive
// within timeout. Only time spent waiting for the client counts, so neither the
// size of an upload nor a slow disk makes it time out.
type progressReader struct {
	source      io.Reader
	setDeadline func(time.Time) error
	timeout     time.Duration

	receivedBytes int
	waited        time.Duration
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	start := time.Now()
	if err := r.setDeadline(start.Add(r.timeout - r.waited)); err != nil {
		return 0, err
	}
	count, err := r.source.Read(buffer)
	r.waited += time.Since(start)
	if r.receivedBytes += count; r.receivedBytes >= uploadProgressBytes {
		r.receivedBytes, r.waited = 0, 0
	}
	return count, err
}
