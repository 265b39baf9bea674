// Package nonblocking reads and writes TCP sockets without telling the Go scheduler about the system calls.
//
// Such a call never sleeps, but does the work of TCP, and so often takes longer than the 20 µs after which the scheduler
// passes its processor to another thread. journal/gateway-byte-path.md has the cost of that. Deadlines and waits for the
// socket work as with net.Conn. The race detector does not see that a write precedes the read of its bytes.
package nonblocking

import (
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"plenum/internal/immutable"
)

// Reader is an io.Reader for one goroutine at a time.
type Reader struct {
	socket syscall.RawConn
	// callback is the method value of tryRead, which would be allocated for each call. The other fields are its argument and results.
	callback func(uintptr) bool
	buffer   []byte
	count    int
	errno    unix.Errno
}

// NewReader returns a reader of socket.
func NewReader(socket syscall.RawConn) *Reader {
	r := &Reader{socket: socket}
	r.callback = r.tryRead
	return r
}

func (r *Reader) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	r.buffer = buffer
	err := r.socket.Read(r.callback)
	r.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, os.NewSyscallError("recv", r.errno)
	case r.count == 0:
		return 0, io.EOF
	}
	return r.count, nil
}

func (r *Reader) tryRead(descriptor uintptr) (isDone bool) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&r.buffer[0])), uintptr(len(r.buffer)), 0, 0, 0)
	r.count, r.errno = int(count), errno
	return errno != unix.EAGAIN
}

// Writer is for one goroutine at a time.
type Writer struct {
	socket syscall.RawConn
	// callback is the method value of tryWrite. The other fields are its argument and result.
	callback func(uintptr) bool
	unsent   [2][]byte
	errno    unix.Errno
	// isImmutable means that unsent[1] is sent by reference.
	isImmutable bool
}

// NewWriter returns a writer to socket.
func NewWriter(socket syscall.RawConn) *Writer {
	w := &Writer{socket: socket}
	w.callback = w.tryWrite
	return w
}

// WriteBuffers writes first and then second, in one system call if the socket has room. A second buffer from package
// immutable is not copied.
func (w *Writer) WriteBuffers(first, second []byte) (written int, err error) {
	return w.WriteByReference(first, second, immutable.IsImmutable(second))
}

// WriteByReference is WriteBuffers, but second is not copied if isImmutable. The socket then sends whatever its pages
// hold at that time, so they must not change before the other end has read them.
func (w *Writer) WriteByReference(first, second []byte, isImmutable bool) (written int, err error) {
	w.unsent, w.errno, w.isImmutable = [2][]byte{first, second}, 0, isImmutable
	if err = w.socket.Write(w.callback); err == nil && w.errno != 0 {
		err = os.NewSyscallError("sendmsg", w.errno)
	}
	written = len(first) + len(second) - len(w.unsent[0]) - len(w.unsent[1])
	w.unsent = [2][]byte{}
	return written, err
}

func (w *Writer) tryWrite(descriptor uintptr) (isDone bool) {
	for len(w.unsent[0])+len(w.unsent[1]) > 0 {
		count, errno := w.sendPrefix(descriptor)
		if errno == unix.EAGAIN {
			return false
		} else if errno != 0 && errno != unix.EINTR { // A signal can interrupt splice, although it does not wait.
			w.errno = errno
			break
		}
		firstCount := min(count, len(w.unsent[0]))
		w.unsent = [2][]byte{w.unsent[0][firstCount:], w.unsent[1][count-firstCount:]}
	}
	return true
}

func (w *Writer) sendPrefix(descriptor uintptr) (count int, errno unix.Errno) {
	if w.isImmutable && len(w.unsent[0]) > 0 {
		return sendCopy(descriptor, [2][]byte{w.unsent[0]}, unix.MSG_MORE)
	} else if w.isImmutable {
		if count, errno, w.isImmutable = sendPages(descriptor, w.unsent[1]); w.isImmutable {
			return count, errno
		}
	}
	return sendCopy(descriptor, w.unsent, 0)
}

// TryWrite writes the prefix of data for which socket has room, and returns its length. It leaves errors for a later call to find.
func TryWrite(socket uintptr, data []byte) int {
	count, _ := sendCopy(socket, [2][]byte{data}, 0)
	return count
}

func sendCopy(descriptor uintptr, buffers [2][]byte, flags uintptr) (int, unix.Errno) {
	var vector [2]unix.Iovec
	for index, data := range buffers {
		vector[index].Base = unsafe.SliceData(data)
		vector[index].SetLen(len(data))
	}
	message := unix.Msghdr{Iov: &vector[0], Iovlen: 2}
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), flags|unix.MSG_NOSIGNAL)
	return max(int(count), 0), errno
}
