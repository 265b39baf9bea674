package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/connections"
)

func connectSockets(t *testing.T) (client *net.TCPConn, server *socket) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	table := connections.NewTable(connections.Options{Limit: 1})
	accepted, err := socketListener{table.LimitListener(listener)}.Accept()
	require.NoError(t, err)
	server = getSocket(accepted)
	t.Cleanup(func() {
		client.Close()
		server.Close()
	})
	return client, server
}

func TestDisconnectIsDetectedWithoutReading(t *testing.T) {
	t.Parallel()
	for name, disconnect := range map[string]func(client *net.TCPConn, server net.Conn){
		"close":      func(client *net.TCPConn, _ net.Conn) { client.Close() },
		"half-close": func(client *net.TCPConn, _ net.Conn) { _ = client.CloseWrite() },
		"eviction":   func(_ *net.TCPConn, server net.Conn) { server.Close() },
		"reset": func(client *net.TCPConn, _ net.Conn) {
			_ = client.SetLinger(0)
			client.Close()
		},
		"close behind unread input": func(client *net.TCPConn, _ net.Conn) {
			_ = client.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
			_, _ = client.Write(make([]byte, 32<<20))
			client.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			client, server := connectSockets(t)
			plain := &http1Call{call: call{socket: server}, connection: server}
			encrypted := &http1Call{call: call{socket: getSocket(tls.Server(server, nil))}, connection: server}
			require.False(t, plain.isClientDisconnected() || encrypted.isClientDisconnected())
			_, err := client.Write([]byte("GET / HTTP/1.1\r\n"))
			require.NoError(t, err)
			require.False(t, plain.isClientDisconnected() || encrypted.isClientDisconnected(), "a pipelined request")
			// Unread probes would turn a close into a reset.
			_, err = io.ReadFull(client, make([]byte, plain.probeCount+encrypted.probeCount))
			require.NoError(t, err)
			disconnect(client, server)
			require.Eventually(t, plain.isClientDisconnected, time.Minute, time.Millisecond)
			require.True(t, encrypted.isClientDisconnected())
		})
	}
}

// Flow control can hold back a FIN behind any unread input, so its size must not decide.
func TestDelayedWriteProbesItsClientBehindOneUnreadByte(t *testing.T) {
	t.Parallel()
	client, server := connectSockets(t)
	c := &http1Call{call: call{socket: server}, connection: server}
	require.False(t, c.isClientDisconnected())
	require.Zero(t, c.probeCount)
	_, err := client.Write([]byte("G"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { unreadBytes, _ := server.poll(); return unreadBytes == 1 }, time.Minute, time.Millisecond)
	require.False(t, c.isClientDisconnected())
	require.Equal(t, 1, c.probeCount)
}

func TestIgnoredBodyAbandonsOnlyDelayedWrites(t *testing.T) {
	t.Parallel()
	client, server := connectSockets(t)
	_, err := client.Write(make([]byte, minReceiveWindowBytes))
	require.NoError(t, err)
	c := &http1Call{call: call{socket: server, server: new(Server)}}
	c.expectsBody.Store(true)
	require.Eventually(t, c.isClientDisconnected, time.Minute, time.Millisecond)
	c.startTime = time.Now().Add(time.Hour)
	require.False(t, c.isClientDisconnected())
}

func TestProbeFailsWithoutAcknowledgement(t *testing.T) {
	t.Parallel()
	_, server := connectSockets(t)
	c := &http1Call{call: call{socket: server}, connection: server}
	require.True(t, c.probeClient())
	// This exceeds the receive window of the client, which does not read, and fits in the send buffer.
	require.NoError(t, server.tcp.SetWriteBuffer(maxUnsentBytes))
	require.NoError(t, server.SetWriteDeadline(time.Now().Add(time.Minute)))
	_, err := server.Write(make([]byte, 256<<10))
	require.NoError(t, err)
	require.False(t, c.probeClient())
}

func TestOnlyDelayedLargeBodiesWaitForQueuedClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &call{server: new(Server)}
		getWait := func(age time.Duration, bodyBytes int64) time.Duration {
			start := time.Now()
			c.startTime = start.Add(-age)
			c.waitForQueuedClose(bodyBytes)
			return time.Since(start)
		}
		ctx, cancel := context.WithCancel(t.Context())
		go c.server.pauses.detectPauses(ctx)
		time.Sleep(time.Second)
		require.Zero(t, getWait(minClientTimeout-1, 8<<20))
		require.Zero(t, getWait(time.Minute, 16<<10))
		require.Equal(t, closeWaitDuration, getWait(minClientTimeout, 8<<20))

		cancel()
		time.Sleep(time.Second)
		require.Equal(t, closeWaitDuration, getWait(0, 8<<20), "a request may run before the detector does")
		go c.server.pauses.detectPauses(t.Context())
		time.Sleep(time.Second)
		require.Equal(t, closeWaitDuration, getWait(0, 8<<20))
		time.Sleep(backlogDuration)
		require.Zero(t, getWait(0, 8<<20))
	})
}
