package transport

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// PipeSource is a Handler that can pass a body on within the kernel. Only HTTP/1.1 without TLS uses that, after
// Response.Chunk, and for as long as the client keeps up.
type PipeSource interface {
	// FillPipe moves the next byteCount bytes of the body into a pipe, and returns its read end. With a byteCount of 0,
	// GetNextChunk continues the body.
	FillPipe() (descriptor, byteCount int)
	// ReleasePipe follows each FillPipe with bytes. GetNextChunk continues with the unsentBytes that are still in the pipe.
	ReleasePipe(unsentBytes int)
}

// splicer moves bytes from a pipe to a socket.
type splicer struct {
	socket                  *socket
	descriptor, unsentBytes int
	err                     error
	// callback is the method value of trySplice, which would be allocated for each call.
	callback func(uintptr) bool
}

// spliceBody returns the bytes that it has sent of remainingBytes. It fails with os.ErrDeadlineExceeded once the client has
// blocked it for releaseDelay.
func (s *sender) spliceBody(source PipeSource, remainingBytes int64) (sentBytes int64, err error) {
	p := &s.splicer
	if p.socket = s.call.socket; p.callback == nil {
		p.callback = p.trySplice
	}
	for sentBytes < remainingBytes && err == nil {
		var byteCount int
		if p.descriptor, byteCount = source.FillPipe(); byteCount == 0 {
			break
		}
		// The wait for the source does not count.
		_ = p.socket.SetWriteDeadline(time.Now().Add(releaseDelay)) // Write fails too on a closed socket.
		p.unsentBytes, p.err = byteCount, nil
		err = errors.Join(p.socket.raw.Write(p.callback), p.err)
		source.ReleasePipe(p.unsentBytes)
		sentBytes += int64(byteCount - p.unsentBytes)
		s.call.server.recordProgress()
	}
	return sentBytes, err
}

func (p *splicer) trySplice(socketDescriptor uintptr) (isDone bool) {
	for p.unsentBytes > 0 {
		count, err := unix.Splice(p.descriptor, nil, int(socketDescriptor), nil, p.unsentBytes, unix.SPLICE_F_NONBLOCK)
		switch {
		case err == nil:
			p.unsentBytes -= int(count)
		case errors.Is(err, unix.EAGAIN):
			return false
		case !errors.Is(err, unix.EINTR):
			p.err = os.NewSyscallError("splice", err)
			return true
		}
	}
	return true
}
