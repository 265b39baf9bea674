package history

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// closeTimeout bounds the wait for the acknowledgement of a close. The request then counts as ended regardless.
	closeTimeout      = 5 * time.Second
	closePollInterval = 200 * time.Microsecond
)

// remoteConnection is a connection whose Close returns once the server's host has acknowledged the FIN, as the kernel
// of a paused node does too. A node cannot know of a close that is still in the network, and the client's next
// request can overtake it through another node. See journal/late-writes.md.
type remoteConnection struct {
	*net.TCPConn
	closeOnce  sync.Once
	closeError error
}

// dialServer returns a remoteConnection, except on loopback, which delivers a FIN within the system call.
func dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil || connection.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() {
		return connection, err
	}
	return &remoteConnection{TCPConn: connection.(*net.TCPConn)}, nil
}

// Close does not use SO_LINGER, with which a socket that has unread input sends a reset and does not wait.
func (c *remoteConnection) Close() error {
	c.closeOnce.Do(func() {
		_ = c.CloseWrite() // Fails after a reset, which leaves no FIN to wait for.
		for deadline := time.Now().Add(closeTimeout); c.hasUnacknowledgedFIN() && time.Now().Before(deadline); {
			time.Sleep(closePollInterval)
		}
		c.closeError = c.TCPConn.Close()
	})
	return c.closeError
}

func (c *remoteConnection) hasUnacknowledgedFIN() bool {
	state := getTCPState(c.TCPConn)
	return state == unix.BPF_TCP_FIN_WAIT1 || state == unix.BPF_TCP_CLOSING
}

// getTCPState returns the kernel's state of connection, or 0 if it is closed.
func getTCPState(connection *net.TCPConn) (state uint8) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				state = info.State
			}
		})
	}
	return state
}

// traceConnection returns the context for one request, and a function that closes that request's connection if it is a
// remoteConnection. HTTP/2 would only reset the stream, and net/http does not report when that reset has arrived.
func traceConnection(ctx context.Context) (_ context.Context, closeRemoteConnection func()) {
	var current atomic.Pointer[remoteConnection]
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if encrypted, isTLS := info.Conn.(*tls.Conn); isTLS {
			info.Conn = encrypted.NetConn()
		}
		connection, _ := info.Conn.(*remoteConnection)
		current.Store(connection)
	}}
	return httptrace.WithClientTrace(ctx, trace), func() {
		if connection := current.Load(); connection != nil {
			_ = connection.Close()
		}
	}
}
