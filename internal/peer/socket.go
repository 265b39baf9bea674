package peer

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// socketBufferSize is the amount of ciphertext per system call in a transfer.
const socketBufferSize = 512 << 10

// socket is the layer below TLS. It buffers ciphertext in both directions,
// because crypto/tls makes one system call per 16 KiB record, and it can write
// without blocking, which crypto/tls cannot.
type socket struct {
	net.Conn
	raw   syscall.RawConn
	input *bufio.Reader // Nil during the handshake, which is not buffered.
	// writeTimeout, unless zero, bounds each blocking flush.
	writeTimeout time.Duration

	hasReceived, isReading atomic.Bool
	// hasServerName means that the client's ClientHello had the members' server name.
	hasServerName atomic.Bool
	// readBytes and writtenBytes count ciphertext after the handshake.
	readBytes, writtenBytes atomic.Uint64

	mutex  sync.Mutex // TLS also writes alerts from the reading goroutine.
	output []byte
}

// startBuffering ends the handshake phase. From then on Close resets the
// connection, so the kernel does not keep retransmitting to a dead peer.
func (s *socket) startBuffering() (err error) {
	s.input = bufio.NewReaderSize(s.Conn, socketBufferSize)
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		if s.raw, err = tcp.SyscallConn(); err == nil {
			err = tcp.SetLinger(0)
		}
	}
	return err
}

func (s *socket) Read(data []byte) (int, error) {
	if s.input == nil {
		return s.Conn.Read(data)
	}
	s.isReading.Store(true)
	size, err := s.input.Read(data)
	s.readBytes.Add(uint64(size))
	s.hasReceived.Store(true)
	s.isReading.Store(false)
	return size, err
}

// checkSilence reports whether this side has been waiting in vain for bytes
// since the last check. A side that is not reading cannot blame its peer.
func (s *socket) checkSilence() bool { return s.isReading.Load() && !s.hasReceived.Swap(false) }

// getKeyUsage returns the bytes under the more used of the two directions' keys.
// Each record's overhead exceeds a cipher block, so small records count in full.
func (s *socket) getKeyUsage() uint64 { return max(s.readBytes.Load(), s.writtenBytes.Load()) }

// Write blocks only once socketBufferSize bytes are buffered.
func (s *socket) Write(data []byte) (int, error) {
	if s.input == nil {
		return s.Conn.Write(data)
	}
	s.writtenBytes.Add(uint64(len(data)))
	s.mutex.Lock()
	s.output = append(s.output, data...)
	isFull := len(s.output) >= socketBufferSize
	s.mutex.Unlock()
	if isFull {
		return len(data), s.flush()
	}
	return len(data), nil
}

// flush writes all buffered bytes.
func (s *socket) flush() error {
	if s.tryFlush() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeTimeout > 0 {
		// These fail only on a closed connection, as Write then does.
		_ = s.SetWriteDeadline(time.Now().Add(s.writeTimeout))
		defer func() { _ = s.SetWriteDeadline(time.Time{}) }()
	}
	_, err := s.Conn.Write(s.output)
	s.output = s.output[:0]
	return err
}

// tryFlush writes what the kernel accepts at once, and reports whether that was
// everything. It leaves errors for flush to find.
func (s *socket) tryFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.raw != nil && len(s.output) > 0 {
		_ = s.raw.Write(s.writeOnce)
	}
	return len(s.output) == 0
}

func (s *socket) writeOnce(descriptor uintptr) (done bool) {
	if size, _ := syscall.Write(int(descriptor), s.output); size > 0 {
		s.output = s.output[:copy(s.output, s.output[size:])]
	}
	return true
}
