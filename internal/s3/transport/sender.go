package transport

import (
	"errors"
	"os"
	"sync"
	"time"
)

const (
	// releaseDelay is how long a response holds its buffer regardless of the client's speed.
	releaseDelay = 20 * time.Millisecond
	// A piece is what sendEncrypted encrypts for one system call. A blocked write holds its ciphertext, for which the memory
	// budget reserves smallPieceBytes, so only maxLargePieceCount are larger at once.
	smallPieceBytes, largePieceBytes = SmallChunkBytes / 2, 126 << 10
	maxLargePieceCount               = 256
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
			return s.sendChunks(remainingBytes)
		}
		if err != nil || remainingBytes == 0 {
			return err
		}
		c.server.recordProgress()
		s.waitForRelay()
		if written, unsent, err = s.getDirectChunk(); err != nil {
			return err
		}
		remainingBytes -= int64(written)
	}
}

// waitForRelay spares a Relayer the copy of what a full socket refuses. After an error, the next write fails too.
func (s *sender) waitForRelay() {
	if _, isRelayer := s.call.handler.(Relayer); isRelayer {
		_ = s.call.socket.writer.WaitUntilWritable()
	}
}

// getDirectChunk is Handler.GetNextChunk for a socket without TLS, which may already have got the preceding sentCount bytes.
func (s *sender) getDirectChunk() (sentCount int, chunk []byte, err error) {
	if relayer, isRelayer := s.call.handler.(Relayer); isRelayer {
		return relayer.RelayNextChunk(s.call.socket.writer)
	}
	chunk, err = s.call.handler.GetNextChunk()
	return 0, chunk, err
}

// pieceWriter is TLS, or a stream of HTTP/2.
type pieceWriter interface {
	// beginPiece waits until the client may get a piece, and returns its size, from 0 to length.
	// Unless it fails, addPiece and sendPiece must follow without any other wait.
	beginPiece(length int) (int, error)
	// addPiece encrypts data, which may be shorter than that size. It never waits, and keeps no reference.
	addPiece(data []byte, isLast bool)
	sendPiece() error
}

// sendEncrypted writes the body through TLS. While it waits it refers only to ciphertext, so that the timer can free the chunk.
func (s *sender) sendEncrypted(writer pieceWriter) error {
	remainingBytes := s.call.response.ContentLength
	s.startWatching(s.takeFirstChunk(), remainingBytes > SmallChunkBytes)
	defer s.stopWatching()
	for remainingBytes > 0 {
		count, err := s.sendPiece(writer, remainingBytes)
		if err != nil {
			return err
		}
		remainingBytes -= int64(count)
	}
	return nil
}

func (s *sender) sendPiece(writer pieceWriter, remainingBytes int64) (count int, err error) {
	s.mutex.Lock()
	err = s.loadChunk()
	length := min(len(s.unsent), largePieceBytes)
	s.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	if length, err = writer.beginPiece(length); err != nil {
		return 0, err
	}
	if largePieceCount := &s.call.server.largePieceCount; length > smallPieceBytes {
		if largePieceCount.Add(1) <= maxLargePieceCount {
			defer largePieceCount.Add(-1)
		} else {
			largePieceCount.Add(-1)
			length = smallPieceBytes
		}
	}
	// The timer may be waiting for the handler, and other streams must not wait with it.
	if s.mutex.TryLock() {
		count = min(length, len(s.unsent))
		writer.addPiece(s.takePiece(count), int64(count) == remainingBytes)
		s.mutex.Unlock()
	} else {
		writer.addPiece(nil, false)
	}
	return count, writer.sendPiece()
}

// takeFirstChunk removes the response's reference, which would keep a freed chunk from the garbage collector.
func (s *sender) takeFirstChunk() (chunk []byte) {
	chunk, s.call.response.Chunk = s.call.response.Chunk, nil
	return chunk
}

// sendChunks writes remainingBytes to a socket without TLS, once the timer no longer frees a chunk.
func (s *sender) sendChunks(remainingBytes int64) error {
	for remainingBytes > 0 {
		var sentCount int
		var err error
		s.waitForRelay()
		s.mutex.Lock()
		if len(s.unsent) == 0 {
			sentCount, s.unsent, err = s.getDirectChunk()
		}
		if sentCount > 0 {
			s.recordProgress()
		}
		chunk := s.takePiece(len(s.unsent))
		s.mutex.Unlock()
		if err == nil {
			_, err = s.call.socket.writer.WriteBuffers(nil, chunk)
		}
		if err != nil {
			return err
		}
		remainingBytes -= int64(sentCount + len(chunk))
	}
	return nil
}

// recordProgress, loadChunk and takePiece need the mutex.
func (s *sender) recordProgress() {
	s.call.server.recordProgress()
	s.stall.checkCount = 0
}

func (s *sender) loadChunk() (err error) {
	if len(s.unsent) == 0 {
		s.unsent, err = s.call.handler.GetNextChunk()
	}
	return err
}

func (s *sender) takePiece(length int) (piece []byte) {
	// A client that opens its HTTP/2 window a few bytes at a time makes no progress.
	if length > 0 && length >= min(downloadProgressBytes, len(s.unsent)) {
		s.recordProgress()
	}
	piece, s.unsent = s.unsent[:length], s.unsent[length:]
	return piece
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
