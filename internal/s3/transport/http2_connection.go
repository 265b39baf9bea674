package transport

import (
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"plenum/internal/recycle"
)

// These initial values and limits are from RFC 9113.
const (
	initialWindowBytes      = 1<<16 - 1
	maxWindowBytes          = math.MaxInt32
	initialHeaderTableBytes = 4096
)

// goAwayLingerDuration is the time without input after which a client that has received the final GOAWAY is disconnected.
const goAwayLingerDuration = time.Second

// finalControlBytes exceeds a few encrypted PING and GOAWAY frames, for which a shutdown must not wait if their client has vanished.
const finalControlBytes = 512

// http2Connection reads the frames of a client on one goroutine, which never waits for anything else. So each frame has
// taken effect before the next is read. Package http2 parses and validates them. The handlers write their own frames.
type http2Connection struct {
	server    *http2Server
	encrypted *encryptedConnection
	socket    *socket
	output    http2Output
	// handlers counts the goroutines that run handlers, and streamCount those in one.
	handlers    sync.WaitGroup
	streamCount atomic.Int64
	ending      endingStreams
	// unacknowledgedBytes is the DATA since the last update of the connection's window. Only the reader uses it.
	unacknowledgedBytes uint32

	// mutex guards the following fields, and those of streams and output that name it. Nobody waits while holding it.
	mutex sync.Mutex
	// streams has the open ones, and lastStreamID is the highest so far.
	streams      map[uint32]*http2Stream
	lastStreamID uint32
	// A reset closes a stream before its handler returns, so queued ones may have to wait for one of handlerCount.
	queued       []*http2Stream
	handlerCount int
	idleSince    time.Time
	idleTimer    *time.Timer
	// sendWindow is the connection's, and initialSendWindow that of a new stream.
	sendWindow, initialSendWindow int64
	// isGoingAway means that the final GOAWAY is queued or sent.
	isGoingAway bool
	// hasStoppedReading means that readFrames has returned.
	hasStoppedReading bool
	pingCount         uint64

	// pongs counts the acknowledged PINGs.
	pongs *progress
	// nextPing, unless nil, is for a PING that has not been sent. With isPinging, a goroutine will send it.
	pingMutex sync.Mutex
	nextPing  chan struct{}
	isPinging bool

	pauses       *pauseDetector
	lastReadTime time.Time
	// backlogEnd is nil unless the client may have resets that it could not send.
	backlogEnd atomic.Pointer[chan struct{}]
}

func newHTTP2Connection(h *http2Server, encrypted *encryptedConnection) *http2Connection {
	c := &http2Connection{
		server: h, encrypted: encrypted, socket: getSocket(encrypted), ending: endingStreams{total: &h.endingStreamCount},
		streams: map[uint32]*http2Stream{}, idleSince: time.Now(), sendWindow: initialWindowBytes, initialSendWindow: initialWindowBytes,
		pongs: newProgress(), pauses: &h.server.pauses, lastReadTime: time.Now(),
	}
	c.socket.http2, c.socket.records.tcp = c, watchedSocket{c.socket, h.server.options.TransferTimeout, &c.ending}
	c.output.initialize(c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleTimer = time.AfterFunc(h.server.options.IdleTimeout, c.checkIdleTime)
	_ = c.output.control.WriteSettings(
		http2.Setting{ID: http2.SettingMaxFrameSize, Val: SmallChunkBytes},
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamsPerConnection},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListBytes},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: http2StreamWindowBytes},
	)
	_ = c.output.control.WriteWindowUpdate(0, http2ConnectionWindowBytes-initialWindowBytes)
	return c
}

// serve returns when the connection has closed. Its handlers may still be running.
func (c *http2Connection) serve() {
	err := c.readFrames()
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	code, isProtocolError := errors.AsType[http2.ConnectionError](err)
	c.mutex.Lock()
	if isProtocolError {
		_ = c.output.control.WriteGoAway(c.lastStreamID, http2.ErrCode(code), nil)
	}
	c.isGoingAway, c.hasStoppedReading = true, true
	for _, stream := range c.streams {
		stream.abandon()
	}
	c.idleTimer.Stop()
	c.mutex.Unlock()
	c.pongs.end()
	if isProtocolError || errors.Is(err, os.ErrDeadlineExceeded) {
		c.delayClose()
	}
	c.encrypted.Close()
}

// delayClose discards input until the client has received all output, and has closed or sends nothing. A download causes
// WINDOW_UPDATE frames, and the kernel answers input for a closed socket with a reset that discards the unsent output.
func (c *http2Connection) delayClose() {
	server := c.server.server
	for stall := (stallDetector{}); ; {
		_ = c.socket.SetReadDeadline(time.Now().Add(goAwayLingerDuration)) // Read fails too on a closed socket.
		inputBytes, err := io.Copy(io.Discard, c.encrypted)
		if !errors.Is(err, os.ErrDeadlineExceeded) || inputBytes == 0 && c.socket.isOutputAcknowledged(finalControlBytes) {
			return
		}
		_, acknowledgedBytes := c.socket.getTraffic()
		stalledCount := stall.countStalledChecks(acknowledgedBytes)
		if time.Duration(stalledCount)*goAwayLingerDuration >= server.options.TransferTimeout {
			return
		} else if stalledCount == 0 {
			server.recordProgress()
		}
	}
}

func (c *http2Connection) readFrames() error {
	_ = c.socket.SetReadDeadline(time.Now().Add(c.server.server.options.HeaderTimeout)) // Read fails too on a closed socket.
	var preface [len(http2.ClientPreface)]byte
	if _, err := io.ReadFull(c.encrypted, preface[:]); err != nil {
		return err
	} else if string(preface[:]) != http2.ClientPreface {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	framer := http2.NewFramer(nil, c.encrypted)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(initialHeaderTableBytes, nil), maxHeaderListBytes
	framer.SetMaxReadFrameSize(SmallChunkBytes)
	framer.SetReuseFrames()
	frame, err := framer.ReadFrame()
	if _, isSettings := frame.(*http2.SettingsFrame); err == nil && !isSettings {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	} else if err != nil {
		return err
	}
	c.mutex.Lock()
	if !c.isGoingAway {
		_ = c.socket.SetReadDeadline(time.Time{})
	}
	c.mutex.Unlock()
	for ; ; frame, err = framer.ReadFrame() {
		if err == nil {
			err = c.handleFrame(frame)
		}
		if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			c.refuseStream(streamError)
		} else if err != nil {
			return err
		}
	}
}

// refuseStream also takes the error of a stream that has not been opened.
func (c *http2Connection) refuseStream(err http2.StreamError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isGoingAway {
		c.lastStreamID = max(c.lastStreamID, err.StreamID)
	}
	if stream := c.streams[err.StreamID]; stream != nil {
		stream.abandon()
	}
	_ = c.output.control.WriteRSTStream(err.StreamID, err.Code)
}

// handleFrame ignores priorities, a client's GOAWAY and unknown frames.
func (c *http2Connection) handleFrame(frame http2.Frame) error {
	if data, isData := frame.(*http2.DataFrame); isData {
		return c.handleData(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(frame)
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.RSTStreamFrame:
		stream, err := c.findStream(frame.StreamID)
		if stream != nil {
			stream.abandon()
		}
		return err
	case *http2.PingFrame:
		if frame.IsAck() {
			c.pongs.add(1)
			return nil
		}
		return c.output.control.WritePing(true, frame.Data)
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

// findStream returns nil for a stream that has closed, or that has crossed the final GOAWAY.
func (c *http2Connection) findStream(id uint32) (*http2Stream, error) {
	if id%2 == 0 || id > c.lastStreamID && !c.isGoingAway {
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return c.streams[id], nil
}

func (c *http2Connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	id := frame.StreamID
	if id%2 == 0 || id <= c.lastStreamID || c.isGoingAway {
		stream, err := c.findStream(id)
		switch isRequest := len(frame.PseudoFields()) > 0; {
		case stream == nil && isRequest && id <= c.lastStreamID:
			return http2.ConnectionError(http2.ErrCodeProtocol)
		case stream == nil:
			return err
		case !frame.StreamEnded() || isRequest:
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
		}
		return stream.receiveData(nil, 0, true) // S3 has its trailers inside the body.
	}
	if c.lastStreamID = id; len(c.streams) >= maxStreamsPerConnection {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	stream, err := newHTTP2Stream(c, frame)
	if err != nil {
		return err
	}
	if c.streams[id] = stream; c.handlerCount == maxStreamsPerConnection {
		c.queued = append(c.queued, stream)
		return nil
	}
	c.handlerCount++
	c.handlers.Go(func() {
		recycle.GrowStack()
		for next := stream; next != nil; next = c.takeQueuedStream() {
			c.server.handleStream(next)
		}
	})
	return nil
}

// takeQueuedStream returns nil if the caller's goroutine must end.
func (c *http2Connection) takeQueuedStream() (stream *http2Stream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queued) > 0 {
		stream = c.queued[0]
		c.queued = slices.Delete(c.queued, 0, 1)
	} else if c.handlerCount--; c.handlerCount == 0 {
		c.idleSince = time.Now()
		c.closeIfFinished()
	}
	return stream
}

func (c *http2Connection) handleData(frame *http2.DataFrame) error {
	c.mutex.Lock()
	stream, err := c.findStream(frame.StreamID)
	// The windows of the streams bound the memory, so that of the connection does not depend on the handlers.
	if c.unacknowledgedBytes += frame.Length; err == nil && c.unacknowledgedBytes >= connectionUpdateBytes {
		err, c.unacknowledgedBytes = c.output.control.WriteWindowUpdate(0, c.unacknowledgedBytes), 0
	}
	c.mutex.Unlock()
	if stream == nil || err != nil {
		return err
	}
	if err := stream.receiveData(frame.Data(), int(frame.Length), frame.StreamEnded()); err != nil {
		return err
	}
	if len(frame.Data()) < int(frame.Length) {
		stream.acknowledgeBytes(int(frame.Length) - len(frame.Data())) // No handler reads the padding.
	}
	return nil
}

func (c *http2Connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	increment := int64(frame.Increment)
	if frame.StreamID == 0 {
		if !c.addSendWindow(increment) {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		return nil
	}
	stream, err := c.findStream(frame.StreamID)
	if stream != nil && !stream.addSendWindow(increment) {
		return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeFlowControl}
	}
	return err
}

// addSendWindow returns false if the window exceeds its limit.
func (c *http2Connection) addSendWindow(increment int64) (isValid bool) {
	if c.sendWindow <= 0 && increment > 0 {
		for _, stream := range c.streams {
			notify(stream.windowOpened)
		}
	}
	c.sendWindow += increment
	return c.sendWindow <= maxWindowBytes
}

// handleSettings needs no frame size, since no frame exceeds the smallest.
func (c *http2Connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	previousWindow := c.initialSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			c.initialSendWindow = int64(setting.Val)
		}
		if setting.ID == http2.SettingHeaderTableSize {
			c.output.headerTableBytes = min(c.output.headerTableBytes, setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	for _, stream := range c.streams {
		if !stream.addSendWindow(c.initialSendWindow - previousWindow) {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	}
	return c.output.control.WriteSettingsAck()
}

// pingClient returns once the client has acknowledged a new PING, or the connection has closed.
func (c *http2Connection) pingClient() {
	c.mutex.Lock()
	c.pingCount++
	pingCount := c.pingCount
	_ = c.output.control.WritePing(false, [8]byte{})
	c.mutex.Unlock()
	c.pongs.waitUntil(pingCount)
}

func (c *http2Connection) checkIdleTime() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remaining := c.server.server.options.IdleTimeout
	if c.handlerCount == 0 {
		remaining -= time.Since(c.idleSince)
	}
	if remaining <= 0 {
		c.goAwayLocked()
	} else if !c.isGoingAway {
		c.idleTimer.Reset(remaining)
	}
}

// announceDrain sends a GOAWAY with the highest stream ID, which forbids new streams and refuses none that is in transit.
// It follows drainSilence without output, because Go's client fails an upload that it has queued for the connection when a
// GOAWAY arrives, and an uploader queues its next request when it gets a response.
func (c *http2Connection) announceDrain() {
	c.output.turn <- struct{}{}
	defer func() { <-c.output.turn }()
	time.Sleep(drainSilence)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isGoingAway {
		_ = c.output.control.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	}
}

// goAway sends the final GOAWAY, and closes the connection after the streams that it has.
func (c *http2Connection) goAway() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.goAwayLocked()
}

func (c *http2Connection) goAwayLocked() {
	if !c.isGoingAway {
		c.isGoingAway = true
		_ = c.output.control.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
		c.closeIfFinished()
	}
}

// closeIfFinished ends readFrames.
func (c *http2Connection) closeIfFinished() {
	if c.isGoingAway && c.handlerCount == 0 && !c.hasStoppedReading {
		_ = c.socket.SetReadDeadline(time.Now()) // Read fails too on a closed socket.
	}
}

// notify wakes the goroutine that waits for channel, or the next one to wait.
func notify(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
