package transport

import (
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"plenum/internal/recycle"
)

const (
	// releaseDelay is how long a response holds its buffer regardless of the client's speed.
	releaseDelay = 20 * time.Millisecond
	// maxPieceBytes is the most that sendEncrypted copies at once.
	maxPieceBytes = SmallChunkBytes / 2
	// downloadProgressBytes must cross the connection in each Options.TransferTimeout while a response waits for it.
	downloadProgressBytes = 16 << 10
	// progressCheckCount is the number of checks in one Options.TransferTimeout.
	progressCheckCount = 10
	// proxyTimeoutFactor extends Options.TransferTimeout for a proxy. It reads nothing until its own client has taken
	// about 1.4 MB, a third of its send buffer, which lasts 85 timeouts at the slowest rate.
	proxyTimeoutFactor = 180
)

// sender writes a response body. It calls Handler.ReleaseBuffer, and aborts a response whose client makes no progress.
type sender struct {
	call *call

	// mutex guards the handler and the following fields against the timer.
	mutex sync.Mutex
	timer *time.Timer
	// isWatching means that the timer is running. mustRelease means that it has yet to call releaseBuffer.
	isWatching, mustRelease bool
	// unsent is the end of the handler's current chunk.
	unsent []byte
	stall  stallDetector
}

// sendDirectly writes headers and the body to a socket without TLS. If the kernel takes a body of one chunk at once,
// that is one system call, with no copy and no timer.
func (s *sender) sendDirectly(headers []byte) error {
	c := s.call
	remainingBytes, unsent := c.response.ContentLength, s.takeFirstChunk()
	// A smaller body has the deadline that fasthttp set.
	hasReleaseDeadline := remainingBytes > SmallChunkBytes
	if hasReleaseDeadline {
		_ = c.socket.SetWriteDeadline(time.Now().Add(releaseDelay)) // Write fails too on a closed socket.
	}
	for {
		written, err := c.socket.writer.WriteBuffers(headers, unsent)
		headerBytes := min(written, len(headers))
		headers, unsent = headers[headerBytes:], unsent[written-headerBytes:]
		remainingBytes -= int64(written - headerBytes)
		if hasReleaseDeadline && errors.Is(err, os.ErrDeadlineExceeded) {
			_ = c.socket.SetWriteDeadline(time.Time{})
			s.startWatching(s.releaseBuffer(unsent), false)
			defer s.stopWatching()
			if _, err := c.socket.Write(headers); err != nil {
				return err
			}
			return s.sendPieces(c.socket, remainingBytes, nil)
		}
		if err != nil || remainingBytes == 0 {
			return err
		}
		c.server.recordProgress()
		if unsent, err = c.handler.GetNextChunk(); err != nil {
			return err
		}
	}
}

// sendEncrypted writes the body through TLS or HTTP/2, where a write cannot be interrupted and resumed. It writes
// copies of small pieces, so that the timer can free the chunk during a write.
func (s *sender) sendEncrypted(writer io.Writer, pieceBytes int64) error {
	length := s.call.response.ContentLength
	copied := recycle.GetBuffer(int(min(length, pieceBytes)))
	s.startWatching(s.takeFirstChunk(), length > SmallChunkBytes)
	defer s.stopWatching()
	err := s.sendPieces(writer, length, *copied)
	// net/http may still read the data of a write that has failed.
	if err == nil {
		recycle.PutBuffer(copied)
	}
	return err
}

// takeFirstChunk removes the response's reference, which would keep a freed chunk from the garbage collector.
func (s *sender) takeFirstChunk() (chunk []byte) {
	chunk, s.call.response.Chunk = s.call.response.Chunk, nil
	return chunk
}

// sendPieces writes remainingBytes, through the buffer copied unless that is nil.
func (s *sender) sendPieces(writer io.Writer, remainingBytes int64, copied []byte) error {
	for remainingBytes > 0 {
		piece, err := s.takePiece(copied)
		if err != nil {
			return err
		}
		if _, err := writer.Write(piece); err != nil {
			return err
		}
		remainingBytes -= int64(len(piece))
	}
	return nil
}

func (s *sender) takePiece(copied []byte) (piece []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) == 0 {
		if s.unsent, err = s.call.handler.GetNextChunk(); err != nil {
			return nil, err
		}
	}
	if piece = s.unsent; copied != nil {
		piece = copied[:copy(copied, piece)]
	}
	s.call.server.recordProgress()
	s.unsent, s.stall.checkCount = s.unsent[len(piece):], 0
	return piece, nil
}

// releaseBuffer returns what remains of unsent.
func (s *sender) releaseBuffer(unsent []byte) []byte {
	if s.call.handler.ReleaseBuffer(unsent) {
		return nil
	}
	return unsent
}

func (s *sender) getCheckInterval() time.Duration {
	return s.call.server.options.TransferTimeout / progressCheckCount
}

func (s *sender) startWatching(unsent []byte, mustRelease bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWatching, s.mustRelease, s.unsent, s.stall = true, mustRelease, unsent, stallDetector{}
	delay := s.getCheckInterval()
	if mustRelease {
		delay = releaseDelay
	}
	restartTimer(&s.timer, delay, s, (*sender).checkProgress)
}

func (s *sender) stopWatching() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer.Stop()
	s.isWatching, s.unsent = false, nil
}

// checkProgress asks the kernel, which wakes a blocked writer only after the client has taken megabytes. Any traffic
// counts, because HTTP/2 streams share their connection.
func (s *sender) checkProgress() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isWatching {
		return
	}
	s.timer.Reset(s.getCheckInterval())
	if s.mustRelease {
		s.mustRelease = false
		s.unsent = s.releaseBuffer(s.unsent)
	}
	receivedBytes, acknowledgedBytes := s.call.socket.getTraffic()
	stalledCount, limit := s.stall.countStalledChecks(receivedBytes+acknowledgedBytes), progressCheckCount
	if stalledCount >= limit && s.call.socket.http2 == nil && s.call.isProxied() {
		// Any client can send that header, so the connection no longer keeps another one out.
		s.call.markIdle()
		limit *= proxyTimeoutFactor
	}
	switch {
	case stalledCount == 0:
		s.call.server.recordProgress()
	case stalledCount == limit:
		s.call.protocol.abortResponse()
	case stalledCount > limit:
		s.call.socket.Close()
	}
}
