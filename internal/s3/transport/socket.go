package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"plenum/internal/connections"
	"plenum/internal/nonblocking"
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
	tcp    *net.TCPConn
	raw    syscall.RawConn
	reader *nonblocking.Reader
	writer *nonblocking.Writer
	// records is nil without TLS.
	records *recordWriter
	// heldOutput, unless nil, receives the plaintext that is written instead of the network.
	heldOutput *[]byte
	// http2 is nil for HTTP/1.1.
	http2 *http2Connection
	// isPolling makes Read fail with os.ErrDeadlineExceeded unless input has arrived, whatever the deadline is.
	isPolling bool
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
	s.reader, s.writer = nonblocking.NewReader(s.raw), nonblocking.NewWriter(s.raw)
	// If this fails, the connection only uses more of the kernel's memory.
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	return s, nil
}

// getSocket returns the socket of a connection of socketListener, with or without TLS.
func getSocket(connection net.Conn) *socket {
	if encrypted, isTLS := connection.(interface{ NetConn() net.Conn }); isTLS {
		connection = encrypted.NetConn()
	}
	return connection.(*socket)
}

func (s *socket) Read(buffer []byte) (int, error) {
	var count int
	var err error
	if len(s.unread) == 0 && s.isPolling {
		return s.readAvailable(buffer)
	}
	if len(s.unread) == 0 && len(buffer) == 1 && s.http2 == nil {
		count, err = s.reader.Read(s.readAhead[:])
		s.unread = s.readAhead[:count]
	} else if len(s.unread) == 0 {
		count, err = s.reader.Read(buffer)
	}
	if len(s.unread) > 0 {
		count = copy(buffer, s.unread)
		s.unread = s.unread[count:]
	}
	if s.http2 != nil {
		s.http2.observeRead(count)
	}
	return count, err
}

func (s *socket) readAvailable(buffer []byte) (count int, err error) {
	controlError := s.raw.Control(func(descriptor uintptr) { count, err = unix.Read(int(descriptor), buffer) })
	switch {
	case errors.Is(err, unix.EAGAIN):
		return 0, os.ErrDeadlineExceeded // TLS allows further reads only after a temporary error.
	case err != nil || controlError != nil:
		return 0, errors.Join(err, controlError)
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if s.records != nil {
		return s.records.Write(data)
	}
	return s.writeUnlessHeld(s.tcp, data)
}

func (s *socket) writeUnlessHeld(writer io.Writer, data []byte) (int, error) {
	if s.heldOutput == nil {
		return writer.Write(data)
	}
	*s.heldOutput = append(*s.heldOutput, data...)
	return len(data), nil
}

// directSocket is the output of a socket below its recordWriter.
type directSocket struct{ *socket }

func (s directSocket) Write(data []byte) (int, error) { return s.writer.WriteBuffers(data, nil) }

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

// isOutputAcknowledged reports whether the client's kernel has acknowledged all but the last remainingBytes written.
func (s *socket) isOutputAcknowledged(remainingBytes int) (isAcknowledged bool) {
	_ = s.raw.Control(func(descriptor uintptr) {
		queuedBytes, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		isAcknowledged = err == nil && queuedBytes <= remainingBytes
	})
	return isAcknowledged
}

// sendUrgentByte sends one byte of TCP urgent data, which the client's kernel acknowledges and then omits from the
// stream. It omits only the latest one, so all earlier output must have been acknowledged.
func (s *socket) sendUrgentByte() (isSent bool) {
	if s.isOutputAcknowledged(0) {
		_ = s.raw.Control(func(descriptor uintptr) {
			isSent = unix.Send(int(descriptor), []byte(" "), unix.MSG_OOB|unix.MSG_NOSIGNAL) == nil
		})
	}
	return isSent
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

// getIdleDurations returns the times since the kernel last received and sent data, or else accepted the connection.
func (s *socket) getIdleDurations() (sinceReceive, sinceSend time.Duration) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sinceReceive, sinceSend = time.Duration(info.Last_data_recv)*time.Millisecond, time.Duration(info.Last_data_sent)*time.Millisecond
		}
	})
	return sinceReceive, sinceSend
}

// progress is a count that goroutines wait for.
type progress struct {
	mutex    sync.Mutex
	advanced sync.Cond
	count    uint64
	hasEnded bool
}

func newProgress() *progress {
	p := new(progress)
	p.advanced.L = &p.mutex
	return p
}

func (p *progress) add(count uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.count += count
	p.advanced.Broadcast()
}

// end makes every wait return.
func (p *progress) end() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasEnded = true
	p.advanced.Broadcast()
}

func (p *progress) waitUntil(count uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.count < count && !p.hasEnded {
		p.advanced.Wait()
	}
}
