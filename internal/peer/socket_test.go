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
