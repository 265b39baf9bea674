package peer

import (
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSendBufferLimitCanBeLifted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	s := newSocket(conn)
	require.NoError(t, s.startBuffering())
	getOption := func(option int) (value int, err error) {
		assert.NoError(t, s.raw.Control(func(descriptor uintptr) {
			value, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, option)
		}))
		return value, err
	}

	s.limitSendBuffer(true)
	size, err := getOption(unix.SO_SNDBUF)
	require.NoError(t, err)
	require.Equal(t, uploadSendBufferSize, size)

	s.limitSendBuffer(false)
	if locks, err := getOption(unix.SO_BUF_LOCK); err == nil {
		require.Zero(t, locks)
	}
}

func TestSendBufferOfADonorFollowsItsLink(t *testing.T) {
	// simulate returns the size after ten ticks on a link with bytesPerSecond.
	simulate := func(bytesPerSecond float64, roundTripMicroseconds, segmentSize uint32) (size int) {
		size = minSendBufferSize
		for range 10 {
			rate := min(bytesPerSecond, float64(size)*2/3/float64(roundTripMicroseconds)*1e6)
			size = computeSendBufferSize(&unix.TCPInfo{Delivery_rate: uint64(rate), Min_rtt: roundTripMicroseconds, Snd_mss: segmentSize})
		}
		return size
	}
	require.InEpsilon(t, 55_000, simulate(25e6, 100, 1448), 0.01, "200 Mbit/s queue for 2 ms")
	require.Equal(t, minSendBufferSize, simulate(1e6, 100, 1448))
	require.Equal(t, minSegmentCount*8948, simulate(1e6, 100, 8948))
	require.Equal(t, maxSendBufferSize, simulate(1.25e9, 100, 1448), "10 Gbit/s have no limit")
	require.Equal(t, maxSendBufferSize, simulate(125e6, 10_000, 1448), "nor has a long link")
}
