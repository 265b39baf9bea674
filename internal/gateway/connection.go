package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"plenum/internal/nonblocking"
	"plenum/internal/recycle"
)

const (
	// waitCheckInterval is the longest time between two calls of waiter.checkWait.
	waitCheckInterval = 100 * time.Millisecond
	// dialTimeout covers the TLS handshake and one retransmitted SYN.
	dialTimeout = 3 * time.Second
	// lostConnectionTimeout ends a connection whose packets are lost, as in a firewall, while the node answers on others.
	lostConnectionTimeout = 15 * time.Second
	// readBufferBytes holds the usual response headers. Larger reads bypass that buffer.
	readBufferBytes = 2 << 10
)

// waiter decides how long a request waits for its node.
type waiter interface {
	// checkWait ends a wait that has lasted waitedTicks, unless it returns nil.
	checkWait(waitedTicks int64) error
}

// socket is a TCP connection to a node. It is below TLS, which does not survive a write deadline.
type socket struct {
	net.Conn
	reader *nonblocking.Reader
	writer *nonblocking.Writer
	relay  nonblocking.Relay
	tick   *atomic.Int64
	// waiter is nil during the TLS handshake and between requests.
	waiter waiter
	// waitTick is the start of the running Read or Write, or 0.
	waitTick atomic.Int64
}

func (s *socket) Read(buffer []byte) (count int, err error) {
	startTick := s.tick.Load()
	s.waitTick.Store(startTick)
	for isWaiting := true; isWaiting; isWaiting, err = s.continueWait(err, startTick) {
		count, err = s.reader.Read(buffer)
	}
	s.waitTick.Store(0)
	return count, err
}

// relayBytes is Read that passes the bytes on to client, as nonblocking.Relay.Pass does.
func (s *socket) relayBytes(client *nonblocking.Writer, buffer []byte) (sentCount, unsentCount int, err error) {
	startTick := s.tick.Load()
	s.waitTick.Store(startTick)
	for isWaiting := true; isWaiting; isWaiting, err = s.continueWait(err, startTick) {
		sentCount, unsentCount, err = s.relay.Pass(s.reader, client, buffer)
	}
	s.waitTick.Store(0)
	return sentCount, unsentCount, err
}

func (s *socket) Write(data []byte) (written int, err error) {
	startTick := s.tick.Load()
	for isWaiting := true; isWaiting; isWaiting, err = s.continueWait(err, startTick) {
		s.waitTick.Store(startTick)
		var count int
		if count, err = s.writer.WriteBuffers(data[written:], nil); count > 0 {
			written, startTick = written+count, s.tick.Load()
		}
	}
	s.waitTick.Store(0)
	return written, err
}

// continueWait takes the error of a system call. The deadline is renewed only when it expires, not for each request.
func (s *socket) continueWait(err error, startTick int64) (isWaiting bool, _ error) {
	if err == nil || s.waiter == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
		return false, err
	}
	if err := s.SetDeadline(time.Now().Add(waitCheckInterval)); err != nil {
		return false, err
	}
	err = s.waiter.checkWait(s.tick.Load() - startTick)
	return err == nil, err
}

func (s *socket) interruptWait() { _ = s.SetDeadline(time.Unix(1, 0)) } // It fails only if the socket is closed.

// connection carries one request at a time to a node.
type connection struct {
	socket socket
	// stream is socket or its TLS layer.
	stream net.Conn
	reader *bufio.Reader
	// idleTick is when the connection entered pool.idle.
	idleTick int64
}

func dialNode(n *node) (*connection, error) {
	recycle.GrowStack()
	ctx, cancel := context.WithTimeout(n.gateway.ctx, dialTimeout)
	defer cancel()
	dialer := net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: lostConnectionTimeout / 3, Interval: lostConnectionTimeout / 15},
		Control: func(_, _ string, raw syscall.RawConn) (err error) {
			controlError := raw.Control(func(descriptor uintptr) {
				err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(lostConnectionTimeout.Milliseconds()))
			})
			return errors.Join(controlError, err)
		},
	}
	tcp, err := dialer.DialContext(ctx, "tcp", n.address)
	if err != nil {
		return nil, err
	}
	// A reset does not queue behind a body that a paused node has not read, and leaves no port in TIME_WAIT.
	_ = tcp.(*net.TCPConn).SetLinger(0)
	raw, _ := tcp.(*net.TCPConn).SyscallConn() // It fails only for a nil connection.
	c := &connection{socket: socket{Conn: tcp, reader: nonblocking.NewReader(raw), writer: nonblocking.NewWriter(raw), tick: &n.gateway.tick}}
	c.stream = &c.socket
	if n.tlsConfig != nil {
		encrypted := tls.Client(&c.socket, n.tlsConfig)
		if err := encrypted.HandshakeContext(ctx); err != nil {
			c.close()
			return nil, err
		}
		c.stream = encrypted
	}
	c.reader = bufio.NewReaderSize(c.stream, readBufferBytes)
	_ = tcp.SetDeadline(time.Now().Add(waitCheckInterval)) // It fails only if the socket is closed.
	return c, nil
}

func (c *connection) write(data []byte) error {
	_, err := c.stream.Write(data)
	return err
}

func (c *connection) close() { c.socket.Close() }
