package peer

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"plenum/internal/nonblocking"
)

const (
	// socketBufferSize is the amount of TLS ciphertext per write in a transfer.
	socketBufferSize = 512 << 10
	// inputBufferSize is small enough that most of a segment bypasses the buffer.
	inputBufferSize     = 64 << 10
	handshakeBufferSize = 4 << 10
	// A TLS record starts with a type, a 2-byte version and the 2-byte size of the rest.
	recordHeaderSize = 5
)

// socket is the layer below TLS. It buffers ciphertext in both directions,
// because crypto/tls makes one system call per 16 KiB record, and it can write
// without blocking, which crypto/tls cannot. It carries sealed segments between
// the records, and so never lets TLS read beyond the end of a record.
type socket struct {
	net.Conn
	// raw and writer are nil during the handshake, and unless Conn is TCP.
	raw    syscall.RawConn
	writer *nonblocking.Writer
	// input buffers source.
	source struct{ io.Reader }
	input  *bufio.Reader
	// recordBytes is the unread size of the current TLS record.
	recordBytes int
	// isBuffering is false during the handshake, whose writes are not buffered.
	isBuffering bool
	// writeTimeout, unless zero, bounds each blocking flush.
	writeTimeout time.Duration

	// burstBytes, unless zero, is the most that the kernel may send at once.
	burstBytes atomic.Int64

	hasReceived, isReading atomic.Bool
	// hasServerName means that the client's ClientHello had the members' server name.
	hasServerName atomic.Bool
	// isGuest means that the ClientHello was that of a GuestServer's client.
	isGuest bool
	// readBytes and writtenBytes count ciphertext after the handshake. That includes segments, so
	// that the TLS key which protects their secrets is renewed after a fixed amount of content.
	readBytes, writtenBytes atomic.Uint64

	mutex  sync.Mutex // TLS also writes alerts from the reading goroutine.
	output []byte
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	s.source.Reader, s.input = conn, bufio.NewReaderSize(&s.source, handshakeBufferSize)
	return s
}

// startBuffering ends the handshake phase. From then on Close resets the
// connection, so the kernel does not keep retransmitting to a dead peer.
func (s *socket) startBuffering() (err error) {
	s.input, s.isBuffering = bufio.NewReaderSize(s.input, inputBufferSize), true
	s.readBytes.Store(0)
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		if s.raw, err = tcp.SyscallConn(); err == nil {
			s.source.Reader, s.writer = nonblocking.NewReader(s.raw), nonblocking.NewWriter(s.raw)
			err = tcp.SetLinger(0)
		}
	}
	return err
}

// Read returns bytes of one TLS record.
func (s *socket) Read(data []byte) (int, error) {
	s.isReading.Store(true)
	defer s.isReading.Store(false)
	if s.recordBytes == 0 {
		header, err := s.input.Peek(recordHeaderSize)
		if err != nil {
			return 0, err
		}
		s.recordBytes = recordHeaderSize + int(binary.BigEndian.Uint16(header[3:]))
	}
	size, err := s.readInput(data[:min(len(data), s.recordBytes)])
	s.recordBytes -= size
	return size, err
}

// readSegment fills ciphertext with the bytes that follow the last TLS record.
func (s *socket) readSegment(ciphertext []byte) error {
	s.isReading.Store(true)
	defer s.isReading.Store(false)
	for len(ciphertext) > 0 {
		size, err := s.readInput(ciphertext)
		if err != nil {
			return err
		}
		ciphertext = ciphertext[size:]
	}
	return nil
}

func (s *socket) readInput(data []byte) (int, error) {
	size, err := s.input.Read(data)
	s.readBytes.Add(uint64(size))
	s.hasReceived.Store(true)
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
	if !s.isBuffering {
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
	return s.writeSegment(nil, false)
}

// writeSegment writes all buffered bytes and then ciphertext. With isByReference, that must not change before the peer has read it.
func (s *socket) writeSegment(ciphertext []byte, isByReference bool) (err error) {
	s.writtenBytes.Add(uint64(len(ciphertext)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeTimeout > 0 {
		// These fail only on a closed connection, as Write then does.
		_ = s.SetWriteDeadline(time.Now().Add(s.writeTimeout))
		defer func() { _ = s.SetWriteDeadline(time.Time{}) }()
	}
	switch {
	case s.burstBytes.Load() > 0:
		err = s.writeInBursts(s.output, ciphertext)
	case s.writer != nil:
		_, err = s.writer.WriteByReference(s.output, ciphertext, isByReference)
	default:
		_, err = (&net.Buffers{s.output, ciphertext}).WriteTo(s.Conn)
	}
	s.output = s.output[:0]
	return err
}

// tryFlush writes what the kernel accepts at once, and reports whether that was
// everything. It leaves errors for flush to find.
func (s *socket) tryFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if burstBytes := int(s.burstBytes.Load()); s.raw != nil && len(s.output) > 0 && (burstBytes == 0 || len(s.output) <= burstBytes) {
		_ = s.raw.Write(s.writeOnce)
	}
	return len(s.output) == 0
}

func (s *socket) writeOnce(descriptor uintptr) (done bool) {
	if size := nonblocking.TryWrite(descriptor, s.output); size > 0 {
		s.output = s.output[:copy(s.output, s.output[size:])]
	}
	return true
}
