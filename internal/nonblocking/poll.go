package nonblocking

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WaitUntilWritable returns once the socket has room, or has failed.
func (w *Writer) WaitUntilWritable() error {
	return w.socket.Write(func(descriptor uintptr) bool { return pollDescriptor(descriptor, unix.POLLOUT) })
}

// IsWritable reports whether the socket has room or has failed, whatever its deadline is.
func (w *Writer) IsWritable() bool { return pollSocket(w.socket, unix.POLLOUT) }

// IsReadable reports whether the socket has input or has failed, whatever its deadline is.
func (r *Reader) IsReadable() bool { return pollSocket(r.socket, unix.POLLIN) }

func pollSocket(socket syscall.RawConn, events int16) (isReady bool) {
	_ = socket.Control(func(descriptor uintptr) { isReady = pollDescriptor(descriptor, events) }) // A closed socket is not ready.
	return isReady
}

func pollDescriptor(descriptor uintptr, events int16) bool {
	polled, timeout := unix.PollFd{Fd: int32(descriptor), Events: events}, unix.Timespec{}
	count, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polled)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return count != 0
}
