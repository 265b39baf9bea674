package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
)

// maxLookAheadBytes bounds the pipelined input behind which a close_notify alert is found.
const maxLookAheadBytes = 64 << 10

// encryptedConnection is the TLS layer of a socket.
type encryptedConnection struct {
	*tls.Conn
	// unread is what hasEnded has decrypted, and Read has yet to return.
	unread []byte
}

type encryptedListener struct {
	net.Listener
	config *tls.Config
}

func (l encryptedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &encryptedConnection{Conn: tls.Server(connection, l.config)}, nil
}

func (c *encryptedConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// hasEnded reports whether a close_notify alert has arrived. Python's asyncio sends that when it gives up, and keeps
// the socket open until it gets one too. It does not block, and must not run during a Read.
func (c *encryptedConnection) hasEnded() bool {
	socket := getSocket(c)
	socket.isPolling = true
	defer func() { socket.isPolling = false }()
	for len(c.unread) < maxLookAheadBytes {
		c.unread = slices.Grow(c.unread, 1)
		count, err := c.Conn.Read(c.unread[len(c.unread):cap(c.unread)])
		if c.unread = c.unread[:len(c.unread)+count]; err != nil {
			return !errors.Is(err, os.ErrDeadlineExceeded)
		}
	}
	return false
}
