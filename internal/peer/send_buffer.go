package peer

import "golang.org/x/sys/unix"

// uploadSendBufferSize is that of the lane of blobs. A connection can queue no more than its send buffer in the
// network, ahead of tile reads and their queries (journal/scheduler.md).
const uploadSendBufferSize = 192 << 10

// limitSendBuffer sets uploadSendBufferSize, or lets the kernel choose the size again. An
// error, such as that of a kernel before 5.14 for the latter, only costs speed.
func (s *socket) limitSendBuffer(isLimited bool) {
	if s.raw == nil {
		return
	}
	option, value := unix.SO_BUF_LOCK, 0
	if isLimited {
		option, value = unix.SO_SNDBUF, uploadSendBufferSize/2 // The kernel doubles it.
	}
	_ = s.raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, option, value) })
}
