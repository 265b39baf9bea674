package transport

import (
	"cmp"
	"net"
	"sync"
	"time"

	"plenum/internal/recycle"
)

// These are from RFC 9113.
const (
	clientPrefaceBytes = 24
	frameHeaderBytes   = 9

	frameData, frameHeaders, frameSettings, framePing, frameGoAway, frameContinuation = 0, 1, 4, 6, 7, 9
	flagEndStream, flagAcknowledgement, flagEndHeaders                                = 1, 1, 4
)

const (
	// maxHeldBytes of output are sent without waiting for the remainder of a response.
	maxHeldBytes = 32 << 10
	// drainSilence lets a client send the requests that earlier responses have caused.
	drainSilence = 200 * time.Millisecond
	// maxHoldDuration bounds the time for which the start of a response waits for its remainder.
	maxHoldDuration = time.Millisecond
)

var (
	pingFrame = [frameHeaderBytes + 8]byte{2: 8, 3: framePing}
	// drainFrame is a GOAWAY with the highest stream ID. It forbids new streams, and refuses none that is in transit.
	drainFrame = [frameHeaderBytes + 8]byte{2: 8, 3: frameGoAway, frameHeaderBytes: 0x7f, 0xff, 0xff, 0xff}
)

// frameScanner follows the frame boundaries in one direction of a connection.
type frameScanner struct {
	// header has headerBytes of the next frame's header. skipBytes precede the remainder of that.
	header                 [frameHeaderBytes]byte
	headerBytes, skipBytes int
	// kind and flags are from the last complete header.
	kind, flags byte
	// endedStreamCount counts the frames with END_STREAM.
	endedStreamCount int64
}

// scanFrames returns the number of PING acknowledgements whose header ends in data.
func (s *frameScanner) scanFrames(data []byte) (acknowledgementCount int) {
	for len(data) > s.skipBytes {
		count := copy(s.header[s.headerBytes:], data[s.skipBytes:])
		data, s.skipBytes, s.headerBytes = data[s.skipBytes+count:], 0, s.headerBytes+count
		if h := &s.header; s.headerBytes == frameHeaderBytes {
			s.headerBytes, s.skipBytes, s.kind, s.flags = 0, getPayloadLength(h[:]), h[3], h[4]
			if s.kind == framePing && s.flags&flagAcknowledgement != 0 {
				acknowledgementCount++
			}
			if (s.kind == frameData || s.kind == frameHeaders) && s.flags&flagEndStream != 0 {
				s.endedStreamCount++
			}
		}
	}
	s.skipBytes -= len(data)
	return acknowledgementCount
}

func (s *frameScanner) isBetweenFrames() bool { return s.headerBytes == 0 && s.skipBytes == 0 }

// mayInsertFrame is false within a frame or a header block.
func (s *frameScanner) mayInsertFrame() bool {
	return s.isBetweenFrames() && (s.kind != frameHeaders && s.kind != frameContinuation || s.flags&flagEndHeaders != 0)
}

func (s *frameScanner) isWithinResponse() bool {
	return !s.isBetweenFrames() || (s.kind == frameData || s.kind == frameHeaders) && s.flags&flagEndStream == 0
}

// frameConnection is between net/http and TLS, and adds what net/http lacks: it sends a PING or a GOAWAY on
// request, sends several DATA frames in one system call, and joins the three writes of a small response.
type frameConnection struct {
	net.Conn
	// preface is the unread part of the result of readPreface, and nil before that call.
	preface []byte
	input   frameScanner
	// pongs counts the acknowledged PINGs.
	pongs  *progress
	ending endingStreams

	// mutex guards the output, also while a write is blocked.
	mutex    sync.Mutex
	output   frameScanner
	splitter frameSplitter
	// records is below Conn.
	records *recordWriter
	// held is nil, or has output that timer will send at the latest.
	held  *[]byte
	timer *time.Timer
	// unsentFrames wait for the end of a frame of net/http.
	unsentFrames []byte
	pingCount    uint64
}

func newFrameConnection(encrypted net.Conn, records *recordWriter) *frameConnection {
	return &frameConnection{
		Conn: encrypted, records: records, input: frameScanner{skipBytes: clientPrefaceBytes}, pongs: newProgress(),
		// As in a header block, no PING may precede the server's SETTINGS.
		output: frameScanner{kind: frameContinuation},
	}
}

func (c *frameConnection) Read(buffer []byte) (count int, err error) {
	if c.preface == nil {
		c.preface, err = readPreface(c.Conn)
		if err != nil {
			return 0, err
		}
	}
	if len(c.preface) > 0 {
		count = copy(buffer, c.preface)
		c.preface = c.preface[count:]
	} else {
		count, err = c.Conn.Read(buffer)
	}
	if acknowledgementCount := c.input.scanFrames(buffer[:count]); acknowledgementCount > 0 {
		c.pongs.add(uint64(acknowledgementCount))
	}
	return count, err
}

func (c *frameConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasHolding := c.held != nil
	c.output.scanFrames(data)
	c.holdOutput(data)
	if c.insertFrames() || !c.output.isWithinResponse() || len(*c.held) >= maxHeldBytes {
		return len(data), c.flushOutput()
	}
	if !wasHolding {
		restartTimer(&c.timer, maxHoldDuration, c, (*frameConnection).flushLate)
	}
	return len(data), nil
}

func (c *frameConnection) holdOutput(data []byte) {
	if c.held == nil {
		c.held = recycle.GetBuffer(maxHeldBytes + largeFrameBytes)
		*c.held = (*c.held)[:0]
	}
	*c.held = c.splitter.appendFrames(*c.held, data)
}

func (c *frameConnection) insertFrames() (hasInserted bool) {
	if c.unsentFrames == nil || !c.output.mayInsertFrame() {
		return false
	}
	c.holdOutput(c.unsentFrames)
	c.unsentFrames = nil
	return true
}

// announceDrain sends drainFrame after drainSilence without output. Go's client fails an upload that it has queued
// for the connection when a GOAWAY arrives, and an uploader queues its next request when it gets a response.
func (c *frameConnection) announceDrain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.flushOutput() // TLS fails every later write too.
	time.Sleep(drainSilence)
	c.sendFrameLocked(drainFrame[:])
}

// sendFrameLocked sends frame at the next frame boundary. It blocks while the client does not read.
func (c *frameConnection) sendFrameLocked(frame []byte) {
	c.unsentFrames = append(c.unsentFrames, frame...)
	c.insertFrames()
	_ = c.flushOutput() // TLS fails every later write too.
}

func (c *frameConnection) flushOutput() error {
	if c.held == nil {
		return nil
	}
	if c.timer != nil {
		c.timer.Stop()
	}
	c.records.beginBatch(len(*c.held))
	_, err := c.Conn.Write(*c.held)
	recycle.PutBuffer(c.held)
	c.held = nil
	err = cmp.Or(err, c.records.sendBatch())
	c.ending.add(-c.output.endedStreamCount)
	c.output.endedStreamCount = 0
	return err
}

// Close does not wait for a blocked write, behind which TLS would queue its closing alert.
func (c *frameConnection) Close() error {
	c.records.abortWrite()
	return c.Conn.Close()
}

func (c *frameConnection) flushLate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.flushOutput() // TLS fails every later write too.
}

// pingClient returns once the client has acknowledged a new PING, or pongs has ended. net/http has then processed all
// frames before that acknowledgement.
func (c *frameConnection) pingClient() {
	c.mutex.Lock()
	c.pingCount++
	pingCount := c.pingCount
	c.sendFrameLocked(pingFrame[:])
	c.mutex.Unlock()
	c.pongs.waitUntil(pingCount)
}
