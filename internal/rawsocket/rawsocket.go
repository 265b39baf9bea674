// Package rawsocket makes the short, non-blocking system calls of a TCP connection without notifying the Go scheduler.
// The scheduler's monitor takes the processor from a thread that it finds in a system call twice, and polls every
// 20 µs for as long as that happens. journal/batching.md has the cost.
package rawsocket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// maxCallBytes bounds one call, which cannot be preempted and so would delay a garbage collection.
const maxCallBytes = 64 << 10

// Socket allows one Read and one TryWrite at a time.
type Socket struct {
	tcp *net.TCPConn
	raw syscall.RawConn
	// The calls have their arguments and results here, because a closure would be allocated each time.
	read, write call
}

type call struct {
	trap    uintptr
	vectors [2]syscall.Iovec
	count   int
	errno   syscall.Errno
	attempt func(descriptor uintptr) (isDone bool)
}

func (c *call) run(descriptor uintptr) {
	for c.errno = syscall.EINTR; c.errno == syscall.EINTR; {
		var count uintptr
		count, _, c.errno = syscall.RawSyscall(c.trap, descriptor, uintptr(unsafe.Pointer(&c.vectors)), uintptr(len(c.vectors)))
		c.count = max(int(count), 0)
	}
}

func (c *call) setBuffers(first, second []byte) {
	c.vectors[0].Base, c.vectors[1].Base, c.count = unsafe.SliceData(first), unsafe.SliceData(second), 0
	c.vectors[0].SetLen(len(first))
	c.vectors[1].SetLen(len(second))
}

// New returns the Socket of tcp, whose deadlines and Close apply to it.
func New(tcp *net.TCPConn) (*Socket, error) {
	raw, err := tcp.SyscallConn()
	s := &Socket{tcp: tcp, raw: raw, read: call{trap: syscall.SYS_READV}, write: call{trap: syscall.SYS_WRITEV}}
	s.read.attempt = func(descriptor uintptr) bool {
		s.read.run(descriptor)
		return s.read.errno != syscall.EAGAIN
	}
	s.write.attempt = func(descriptor uintptr) bool {
		s.write.run(descriptor)
		return true
	}
	return s, err
}

// Read implements io.Reader.
func (s *Socket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 || len(buffer) > maxCallBytes {
		return s.tcp.Read(buffer)
	}
	s.read.setBuffers(buffer, nil)
	defer s.read.setBuffers(nil, nil)
	switch err := s.raw.Read(s.read.attempt); {
	case err != nil:
		return 0, err
	case s.read.errno != 0:
		return 0, &net.OpError{
			Op: "read", Net: "tcp", Source: s.tcp.LocalAddr(), Addr: s.tcp.RemoteAddr(), Err: os.NewSyscallError("read", s.read.errno),
		}
	case s.read.count == 0:
		return 0, io.EOF
	}
	return s.read.count, nil
}

// TryWrite returns how many bytes of first and then second the kernel has taken at once. That is 0 if they are
// large, and after an error. The caller writes the remainder in the usual way, which reports such an error.
func (s *Socket) TryWrite(first, second []byte) int {
	if len(first)+len(second) > maxCallBytes {
		return 0
	}
	s.write.setBuffers(first, second)
	defer s.write.setBuffers(nil, nil)
	_ = s.raw.Write(s.write.attempt)
	return s.write.count
}
