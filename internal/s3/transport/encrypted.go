package transport

import (
	"bufio"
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
	socket := connection.(*socket)
	socket.records = &recordWriter{tcp: directSocket{socket}}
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

func (c *encryptedConnection) Write(data []byte) (int, error) {
	return getSocket(c).writeUnlessHeld(c.Conn, data)
}

// Close does not wait for a blocked write, behind which TLS would queue its closing alert.
func (c *encryptedConnection) Close() error {
	getSocket(c).records.abortWrite()
	return c.Conn.Close()
}

// responseWriter is the pieceWriter of HTTP/1.1.
type responseWriter struct {
	connection *encryptedConnection
	// headers precedes the next piece.
	headers []byte
	batch   *bufio.Writer
}

func (*responseWriter) beginPiece(length int) (int, error) { return length, nil }

func (w *responseWriter) addPiece(data []byte, _ bool) {
	w.batch = getSocket(w.connection).records.beginBatch(w.connection.Conn, len(w.headers)+len(data))
	_, _ = w.batch.Write(w.headers)
	_, _ = w.batch.Write(data)
	w.headers = nil
}

func (w *responseWriter) sendPiece() error {
	batch := w.batch
	w.batch = nil
	return getSocket(w.connection).records.sendBatch(batch)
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
