package transport

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"plenum/internal/connections"
)

// readAheadBytes holds the headers of a usual request. fasthttp waits for a request by reading one byte,
// and would need another system call for the rest.
const readAheadBytes = 1 << 10

// maxUnsentBytes bounds what the kernel queues for a slow client, beyond the bytes in flight. With the default of 4 MiB, a
// thousand of them exhaust the host's TCP memory, and all of its connections lose packets.
const maxUnsentBytes = 512 << 10

// socket is a TCP connection, below its TLS layer if it has one.
type socket struct {
	*connections.Connection
	tcp *net.TCPConn
	raw syscall.RawConn
	// heldOutput, unless nil, receives what is written instead of the network.
	heldOutput *[]byte
	// readBytes is the total that Read has returned.
	readBytes uint64
	// parser and backlogs are set for HTTP/2.
	parser   *parserProgress
	backlogs *backlogDetector
	// unread is the part of readAhead that Read has yet to return.
	unread    []byte
	readAhead [readAheadBytes]byte
}

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s := &socket{Connection: connection.(*connections.Connection)}
	s.tcp = s.Conn.(*net.TCPConn)
	if s.raw, err = s.tcp.SyscallConn(); err != nil {
		return nil, err
	}
	// If this fails, the connection only uses more of the kernel's memory.
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	return s, nil
}

// getSocket returns the socket of a connection of socketListener, with or without TLS.
func getSocket(connection net.Conn) *socket {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	return connection.(*socket)
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.parser != nil {
		s.parser.advance(s.readBytes)
	}
	var count int
	var err error
	if len(s.unread) == 0 && len(buffer) == 1 && s.parser == nil {
		count, err = s.tcp.Read(s.readAhead[:])
		s.unread = s.readAhead[:count]
	} else if len(s.unread) == 0 {
		count, err = s.tcp.Read(buffer)
	}
	if len(s.unread) > 0 {
		count = copy(buffer, s.unread)
		s.unread = s.unread[count:]
	}
	if s.backlogs != nil {
		s.backlogs.observeRead(s, count)
	}
	s.readBytes += uint64(count)
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	if s.heldOutput != nil {
		*s.heldOutput = append(*s.heldOutput, data...)
		return len(data), nil
	}
	return s.tcp.Write(data)
}

func (s *socket) CloseWrite() error { return s.tcp.CloseWrite() }

// poll reads nothing. isConnected is false after a close or a half-close at either end.
func (s *socket) poll() (unreadBytes int, isConnected bool) {
	// Control does not call the function on a closed socket.
	_ = s.raw.Control(func(descriptor uintptr) {
		polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN | unix.POLLRDHUP}}
		_, err := unix.Poll(polled, 0)
		for errors.Is(err, unix.EINTR) {
			_, err = unix.Poll(polled, 0)
		}
		if err == nil && polled[0].Revents == unix.POLLIN {
			unreadBytes, err = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ)
		}
		isConnected = err == nil && polled[0].Revents&^unix.POLLIN == 0
	})
	return unreadBytes, isConnected
}

// isOutputAcknowledged reports whether the client's kernel has acknowledged every byte written.
func (s *socket) isOutputAcknowledged() (isAcknowledged bool) {
	_ = s.raw.Control(func(descriptor uintptr) {
		queuedBytes, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		isAcknowledged = err == nil && queuedBytes == 0
	})
	return isAcknowledged
}

// getTraffic returns the totals that the kernel has received and that the client has acknowledged, or zeros if the
// socket is closed.
func (s *socket) getTraffic() (receivedBytes, acknowledgedBytes uint64) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			receivedBytes, acknowledgedBytes = info.Bytes_received, info.Bytes_acked
		}
	})
	return receivedBytes, acknowledgedBytes
}

// parserProgress counts the bytes of a socket whose HTTP/2 frames have taken effect. net/http reads a frame only after
// it has processed the previous one, and crypto/tls reads the socket only when it has no complete record. So when
// socket.Read is called, every complete frame in the bytes read so far has been processed.
type parserProgress struct {
	mutex       sync.Mutex
	advanced    sync.Cond
	parsedBytes uint64
	// closed is closed with the connection.
	closed chan struct{}
}

func newParserProgress() *parserProgress {
	p := &parserProgress{closed: make(chan struct{})}
	p.advanced.L = &p.mutex
	return p
}

func (p *parserProgress) advance(parsedBytes uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.parsedBytes = max(p.parsedBytes, parsedBytes)
	p.advanced.Broadcast()
}

func (p *parserProgress) close() {
	p.advance(math.MaxUint64)
	close(p.closed)
}

func (p *parserProgress) waitUntilParsed(byteCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.parsedBytes < byteCount {
		p.advanced.Wait()
	}
}
