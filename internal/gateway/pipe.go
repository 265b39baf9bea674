package gateway

import (
	"errors"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// Without TLS, a body passes from the node's socket to the client's through a pipe, and is never copied. See
// journal/gateway-byte-path.md.
const (
	// minSplicedBytes is the body size from which that saves more than its further system calls cost.
	minSplicedBytes = 96 << 10
	// Linux allows an unprivileged user 64 MiB of pipes. Without a free one, a body is copied.
	pipeBytes    = 256 << 10
	maxPipeCount = 64
)

// pipe is empty while it is in its pool.
type pipe struct{ readDescriptor, writeDescriptor int }

type pipePool struct {
	mutex     sync.Mutex
	idle      []*pipe
	openCount int
}

// getPipe returns nil if none is available.
func (p *pipePool) getPipe() (result *pipe) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		result, p.idle = p.idle[last], p.idle[:last]
		return result
	}
	var descriptors [2]int
	if p.openCount == maxPipeCount || unix.Pipe2(descriptors[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		return nil
	}
	_, _ = unix.FcntlInt(uintptr(descriptors[0]), unix.F_SETPIPE_SZ, pipeBytes) // A smaller pipe only takes more calls.
	p.openCount++
	return &pipe{descriptors[0], descriptors[1]}
}

func (p *pipePool) putPipe(used *pipe, isEmpty bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isEmpty {
		p.idle = append(p.idle, used)
		return
	}
	p.openCount--
	unix.Close(used.readDescriptor)
	unix.Close(used.writeDescriptor)
}

// close requires that no pipe is in use.
func (p *pipePool) close() {
	idle := p.idle
	p.idle = nil
	for _, unused := range idle {
		p.putPipe(unused, false)
	}
}

// maySplice reports whether the body in x.head can use FillPipe.
func (x *exchange) maySplice() bool {
	return x.download.length >= minSplicedBytes && x.download.resumeToken != "" && x.node.tlsConfig == nil && x.gateway.options.TLSCertificateFile == ""
}

// FillPipe implements transport.PipeSource. It leaves failures of the node to GetNextChunk.
func (x *exchange) FillPipe() (descriptor, byteCount int) {
	d, c := &x.download, x.connection
	if c == nil || d.pipe != nil || c.reader.Buffered() > 0 || !x.maySplice() {
		return 0, 0
	}
	if x.spliceCallback == nil {
		x.spliceCallback = x.trySplice
	}
	d.spliceError = nil
	if err := errors.Join(c.socket.waitAndCall(x.spliceCallback), d.spliceError); err != nil {
		x.failAttempt(err)
	}
	if d.pipe == nil {
		return 0, 0
	}
	x.recordRead(d.pipedBytes)
	return d.pipe.readDescriptor, d.pipedBytes
}

// trySplice holds no pipe while it waits for the node.
func (x *exchange) trySplice(socketDescriptor uintptr) (isDone bool) {
	d, pipes := &x.download, &x.gateway.pipes
	p := pipes.getPipe()
	if p == nil {
		return true
	}
	count, err := unix.Splice(int(socketDescriptor), nil, p.writeDescriptor, nil, int(min(d.unreadBytes, maxSpliceBytes)), unix.SPLICE_F_NONBLOCK)
	if err == nil && count > 0 {
		d.pipe, d.pipedBytes = p, int(count)
		return true
	}
	pipes.putPipe(p, true)
	switch {
	case err == nil:
		d.spliceError = io.ErrUnexpectedEOF
	case errors.Is(err, unix.EAGAIN):
		return false
	case !errors.Is(err, unix.EINTR):
		d.spliceError = os.NewSyscallError("splice", err)
	}
	return true
}

// maxSpliceBytes exceeds pipeBytes, because a slot of a pipe can refer to several pages.
const maxSpliceBytes = 512 << 10

// ReleasePipe implements transport.PipeSource.
func (x *exchange) ReleasePipe(unsentBytes int) {
	if x.download.pipedBytes = unsentBytes; unsentBytes == 0 {
		x.discardPipe()
	}
}

func (x *exchange) discardPipe() {
	if d := &x.download; d.pipe != nil {
		x.gateway.pipes.putPipe(d.pipe, d.pipedBytes == 0)
		d.pipe, d.pipedBytes = nil, 0
	}
}

// readPipe returns the next bytes that a slow client has left in the pipe.
func (x *exchange) readPipe() ([]byte, error) {
	d := &x.download
	count, err := unix.Read(d.pipe.readDescriptor, *d.buffer.bytes)
	if err != nil {
		return nil, os.NewSyscallError("read", err)
	}
	x.ReleasePipe(d.pipedBytes - count)
	return (*d.buffer.bytes)[:count], nil
}
