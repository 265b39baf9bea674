package nonblocking

import (
	"errors"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Relay passes bytes from one socket to another without copying them. It is for one goroutine at a time.
type Relay struct {
	// The callbacks are method values, which would be allocated for each call. The other fields are their arguments and results.
	receiveCallback func(uintptr) bool
	sendCallback    func(uintptr)
	source          *Reader
	pipe            pipe
	// pipedCount is the number of bytes in pipe, which is held only while that is positive.
	pipedCount int
}

// Pass waits for up to len(buffer) bytes of source, like Read, but never for destination. That takes sentCount of them,
// and the remaining unsentCount are at the start of buffer.
func (r *Relay) Pass(source *Reader, destination *Writer, buffer []byte) (sentCount, unsentCount int, err error) {
	if r.receiveCallback == nil {
		r.receiveCallback, r.sendCallback = r.tryReceive, r.trySend
	}
	r.source, r.pipedCount, source.buffer = source, 0, buffer
	err = source.socket.Read(r.receiveCallback)
	r.source, source.buffer = nil, nil
	switch {
	case err != nil:
		return 0, 0, err
	case source.errno != 0:
		return 0, 0, os.NewSyscallError("recv", source.errno)
	case source.count == 0:
		return 0, 0, io.EOF
	case r.pipedCount == 0:
		return 0, source.count, nil
	}
	// The caller gets any error of destination when it writes the unsent bytes.
	_ = destination.socket.Control(r.sendCallback)
	sentCount = source.count - r.pipedCount
	for r.pipedCount > 0 && err == nil {
		var count int
		if count, err = unix.Read(r.pipe.readEnd, buffer[unsentCount:]); err == nil {
			unsentCount, r.pipedCount = unsentCount+count, r.pipedCount-count
		} else if errors.Is(err, unix.EINTR) {
			err = nil
		}
	}
	r.pipe.release(r.pipedCount)
	return sentCount, unsentCount, os.NewSyscallError("read", err)
}

// tryReceive keeps the pipe only if that has bytes. It copies if this process has no pipe.
func (r *Relay) tryReceive(descriptor uintptr) (isDone bool) {
	var isAcquired bool
	if r.pipe, isAcquired = acquirePipe(); !isAcquired {
		return r.source.tryRead(descriptor)
	}
	count, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR {
		count, _, errno = unix.RawSyscall6(unix.SYS_SPLICE, descriptor, 0, uintptr(r.pipe.writeEnd), 0, uintptr(len(r.source.buffer)), unix.SPLICE_F_NONBLOCK)
	}
	r.pipedCount = max(int(count), 0)
	if r.source.count, r.source.errno = r.pipedCount, errno; r.pipedCount == 0 {
		r.pipe.release(0)
	}
	return errno != unix.EAGAIN
}

func (r *Relay) trySend(descriptor uintptr) {
	count, _ := r.pipe.spliceTo(descriptor, r.pipedCount)
	r.pipedCount -= count
}

// WaitUntilWritable returns once the socket has room, or has failed.
func (w *Writer) WaitUntilWritable() error { return w.socket.Write(isWritable) }

func isWritable(descriptor uintptr) bool {
	polled, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLOUT}, unix.Timespec{}
	count, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polled)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return count != 0
}
