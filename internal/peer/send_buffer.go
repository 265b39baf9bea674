package peer

import (
	"time"

	"golang.org/x/sys/unix"
)

// A connection can queue no more than its send buffer in the network, ahead of tile reads and their queries (journal/scheduler.md).
const (
	// uploadSendBufferSize is that of the lane of blobs.
	uploadSendBufferSize = 192 << 10
	// A donor's send buffer holds what its link delivers in the shortest round trip and in maxLinkQueueTime.
	maxLinkQueueTime = time.Millisecond
	// With less than minSegmentCount segments, a sender would wait for delayed acknowledgements.
	minSendBufferSize, minSegmentCount = 32 << 10, 6
	// maxSendBufferSize is the most that Linux grants a process by default. Its own choice can be larger.
	maxSendBufferSize = 416 << 10
)

// limitSendBuffer sets uploadSendBufferSize, or lets the kernel choose the size again.
func (s *socket) limitSendBuffer(isLimited bool) {
	s.setSendBufferSize(isLimited, func(int) int { return uploadSendBufferSize })
}

// limitLinkQueue is limitSendBuffer for a catch-up, which must outrun the writes. While the
// link is not its limit, each call raises the size.
func (s *socket) limitLinkQueue(isLimited bool) {
	s.setSendBufferSize(isLimited, func(descriptor int) int {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return maxSendBufferSize
		}
		return computeSendBufferSize(info)
	})
}

func computeSendBufferSize(info *unix.TCPInfo) int {
	duration := time.Duration(info.Min_rtt)*time.Microsecond + maxLinkQueueTime
	// The kernel charges its own overhead to the buffer, and wakes a writer only when a third is free.
	size := 2 * float64(info.Delivery_rate) * duration.Seconds()
	return max(int(min(size, maxSendBufferSize)), minSendBufferSize, minSegmentCount*int(info.Snd_mss))
}

// setSendBufferSize lets the kernel choose unless isLimited, and getSize is below maxSendBufferSize. An
// error, such as that of a kernel before 5.14 for the former, only costs speed.
func (s *socket) setSendBufferSize(isLimited bool, getSize func(descriptor int) int) {
	if s.raw == nil {
		return
	}
	_ = s.raw.Control(func(descriptor uintptr) {
		option, value := unix.SO_BUF_LOCK, 0
		if isLimited {
			if size := getSize(int(descriptor)); size < maxSendBufferSize {
				option, value = unix.SO_SNDBUF, size/2 // The kernel doubles it.
			}
		}
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, option, value)
	})
}
