package transport

import (
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"plenum/internal/recycle"
)

var (
	errStreamClosed  = errors.New("the HTTP/2 stream is closed")
	errBodyDiscarded = errors.New("the request body has been discarded")
)

// http2Stream has the state of one stream that the reader of its connection shares with its handler.
type http2Stream struct {
	connection *http2Connection
	id         uint32
	head       *http2.MetaHeadersFrame
	// contentLength is -1 if the request declares none and has a body.
	contentLength int64
	// abandoned closes at a reset by either end, and with the connection.
	abandoned chan struct{}
	// windowOpened tells the handler that sendWindow or that of the connection may have become positive.
	windowOpened chan struct{}
	// connection.mutex guards sendWindow.
	sendWindow int64
	body       requestBody
}

// requestBody has the DATA that the handler has yet to read. Its mutex may be taken under that of the connection.
type requestBody struct {
	mutex sync.Mutex
	// buffers starts with readOffset bytes that have been read.
	buffers    []*[]byte
	readOffset int
	// err, unless nil, follows buffers. With hasEnded, the client has sent END_STREAM.
	err      error
	hasEnded bool
	// window is what the client may still send. unacknowledgedBytes has been read since its last update.
	window, unacknowledgedBytes int
	receivedBytes               int64
	// changed tells the handler about new buffers or err.
	changed chan struct{}
}

// newHTTP2Stream fails for a request that RFC 9113 calls malformed because of its pseudo-headers or its length.
func newHTTP2Stream(c *http2Connection, head *http2.MetaHeadersFrame) (*http2Stream, error) {
	s := &http2Stream{
		connection: c, id: head.StreamID, head: head, contentLength: -1, sendWindow: c.initialSendWindow,
		abandoned: make(chan struct{}), windowOpened: make(chan struct{}, 1),
	}
	malformed := http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	if !head.Truncated && slices.Contains([]string{head.PseudoValue("method"), head.PseudoValue("scheme"), head.PseudoValue("path")}, "") {
		return nil, malformed
	}
	for _, field := range head.RegularFields() {
		if field.Name == "content-length" {
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || s.contentLength >= 0 && int64(length) != s.contentLength {
				return nil, malformed
			}
			s.contentLength = int64(length)
		}
	}
	if !head.StreamEnded() {
		s.body.window, s.body.changed = http2StreamWindowBytes, make(chan struct{}, 1)
		return s, nil
	} else if s.contentLength > 0 {
		return nil, malformed
	}
	s.contentLength, s.body.hasEnded, s.body.err = 0, true, io.EOF
	return s, nil
}

// abandon closes an open stream without a frame. The caller holds connection.mutex.
func (s *http2Stream) abandon() {
	c := s.connection
	delete(c.streams, s.id)
	c.queued = slices.DeleteFunc(c.queued, func(queued *http2Stream) bool { return queued == s })
	close(s.abandoned)
	s.body.discard(errStreamClosed)
}

func (s *http2Stream) isAbandoned() bool {
	select {
	case <-s.abandoned:
		return true
	default:
		return false
	}
}

// reset sends RST_STREAM unless s has closed.
func (s *http2Stream) reset(code http2.ErrCode) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streams[s.id] == s {
		s.abandon()
		_ = c.output.control.WriteRSTStream(s.id, code)
	}
}

// addSendWindow returns false if the window exceeds its limit. The caller holds connection.mutex.
func (s *http2Stream) addSendWindow(increment int64) (isValid bool) {
	if s.sendWindow <= 0 {
		notify(s.windowOpened)
	}
	s.sendWindow += increment
	return s.sendWindow <= maxWindowBytes
}

// receiveData takes the data of a frame that uses frameBytes of the window.
func (s *http2Stream) receiveData(data []byte, frameBytes int, isEnd bool) error {
	b := &s.body
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.window -= frameBytes
	b.receivedBytes += int64(len(data))
	switch {
	case b.hasEnded:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case b.window < 0:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	case s.contentLength >= 0 && (b.receivedBytes > s.contentLength || isEnd && b.receivedBytes < s.contentLength):
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	}
	if b.hasEnded = isEnd; b.err != nil {
		return nil
	}
	// Small frames share a buffer, so that the window bounds the memory too.
	for len(data) > 0 {
		if count := len(b.buffers); count == 0 || len(*b.buffers[count-1]) == cap(*b.buffers[count-1]) {
			size := int64(maxFrameBytes)
			if s.contentLength >= 0 {
				size = min(size, s.contentLength)
			}
			buffer := recycle.GetBuffer(int(size))
			*buffer, b.buffers = (*buffer)[:0], append(b.buffers, buffer)
		}
		last := b.buffers[len(b.buffers)-1]
		count := min(len(data), cap(*last)-len(*last))
		*last, data = append(*last, data[:count]...), data[count:]
	}
	if isEnd {
		b.err = io.EOF
	}
	notify(b.changed)
	return nil
}

// readBody fails with os.ErrDeadlineExceeded after timeout.
func (s *http2Stream) readBody(buffer []byte, timeout time.Duration) (count int, err error) {
	count, err = s.body.readAvailable(buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		for count == 0 && err == nil {
			select {
			case <-s.body.changed:
				count, err = s.body.readAvailable(buffer)
			case <-timer.C:
				s.body.discard(os.ErrDeadlineExceeded)
				return 0, os.ErrDeadlineExceeded
			}
		}
	}
	s.acknowledgeBytes(count)
	return count, err
}

// acknowledgeBytes gives the client count bytes of its window back.
func (s *http2Stream) acknowledgeBytes(count int) {
	b, c := &s.body, s.connection
	b.mutex.Lock()
	increment := 0
	if b.unacknowledgedBytes += count; b.unacknowledgedBytes >= streamUpdateBytes && b.err == nil {
		increment, b.window, b.unacknowledgedBytes = b.unacknowledgedBytes, b.window+b.unacknowledgedBytes, 0
	}
	b.mutex.Unlock()
	if increment > 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.streams[s.id] == s {
			_ = c.output.control.WriteWindowUpdate(s.id, uint32(increment))
		}
	}
}

// readAvailable returns an error only without any bytes.
func (b *requestBody) readAvailable(output []byte) (count int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.buffers) == 0 {
		return 0, b.err
	}
	for len(b.buffers) > 0 && count < len(output) {
		copied := copy(output[count:], (*b.buffers[0])[b.readOffset:])
		if count, b.readOffset = count+copied, b.readOffset+copied; b.readOffset == len(*b.buffers[0]) {
			recycle.PutBuffer(b.buffers[0])
			b.buffers, b.readOffset = slices.Delete(b.buffers, 0, 1), 0
		}
	}
	return count, nil
}

// discard frees the buffers, and makes reads fail with err unless the whole body has been read.
func (b *requestBody) discard(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err == nil || len(b.buffers) > 0 {
		b.err = err
	}
	for _, buffer := range b.buffers {
		recycle.PutBuffer(buffer)
	}
	b.buffers = nil
	notify(b.changed)
}

func (b *requestBody) hasClientFinished() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.hasEnded
}
