package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"

	"plenum/internal/recycle"
)

const (
	// maxRecordSize is the plaintext size of a full TLS record.
	maxRecordSize = 16 << 10
	// maxDirectSize is the largest payload that send writes itself. It is well
	// below socketBufferSize, so that encrypting it cannot block.
	maxDirectSize = 32 << 10
)

// connection carries frames in both directions.
//
// At most one goroutine writes at a time: the one that set isWriting, until it
// clears the flag or passes it to writeQueue through wakeWriter. The queue and
// both buffers are empty whenever the flag is clear.
type connection struct {
	frameReader
	socket    *socket
	secure    *tls.Conn
	plaintext *bufio.Writer // Packs small frames into one TLS record.
	counters  *laneCounters
	// release, if set, receives the cost of each frame that leaves the queue.
	release func(cost int64)
	// sendsByReference means that the ciphertext of each frame stays unchanged until the peer has read it.
	sendsByReference bool
	// silentTicks belongs to the goroutine that calls checkSilence.
	silentTicks int

	wakeWriter chan struct{}
	mutex      sync.Mutex
	queue      []frame
	isWriting  bool
	isClosed   bool
}

// newConnection wraps conn in the TLS client or server that wrap returns.
func newConnection(conn net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) *connection {
	s := newSocket(conn)
	secure := wrap(s, config)
	return &connection{
		frameReader: frameReader{source: secure, readCiphertext: s.readSegment}, socket: s, secure: secure,
		plaintext: bufio.NewWriterSize(secure, maxRecordSize), wakeWriter: make(chan struct{}, 1),
	}
}

// start prepares an authenticated connection for send and receivePayload.
func (c *connection) start(counters *laneCounters) error {
	c.counters = counters
	return c.socket.startBuffering()
}

// send writes or queues f and never blocks. The caller bounds the queue.
func (c *connection) send(f frame) {
	c.mutex.Lock()
	switch {
	case c.isClosed:
		c.mutex.Unlock()
		c.releaseFrame(&f)
	case c.isWriting:
		c.queue = append(c.queue, f)
		c.mutex.Unlock()
	case f.size > maxDirectSize:
		c.queue, c.isWriting = append(c.queue, f), true
		c.mutex.Unlock()
		c.wakeWriter <- struct{}{}
	default:
		c.isWriting = true
		c.mutex.Unlock()
		_ = c.writeFrame(&f) // Only a sealed frame returns an error.
		c.releaseFrame(&f)
		if c.plaintext.Flush() != nil || !c.socket.tryFlush() || !c.finishWriting() {
			c.wakeWriter <- struct{}{}
		}
	}
}

// sendHeartbeat sends a heartbeat unless other bytes are waiting to be written.
func (c *connection) sendHeartbeat() {
	c.mutex.Lock()
	isIdle := !c.isWriting
	c.mutex.Unlock()
	if isIdle {
		c.send(frame{id: heartbeatID})
	}
}

// writeFrame blocks on the socket if f is sealed. Otherwise it leaves any error in c.plaintext.
func (c *connection) writeFrame(f *frame) error {
	if f.id != heartbeatID {
		c.counters.sentBytes.Add(uint64(frameHeaderSize + f.size))
	}
	f.writeTo(c.plaintext)
	for _, buffer := range f.sealed {
		if err := c.plaintext.Flush(); err != nil {
			return err
		}
		for _, next := range buffer.segments {
			if err := c.socket.writeSegment(*next.ciphertext, c.sendsByReference && recycle.CiphertextArena.Contains(*next.ciphertext)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *connection) releaseFrame(f *frame) {
	f.releaseCiphertext()
	if f.cost > 0 {
		c.release(f.cost)
	}
	*f = frame{}
}

// finishWriting clears isWriting if the queue is empty, and reports that.
func (c *connection) finishWriting() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWriting = len(c.queue) > 0
	return !c.isWriting
}

// writeQueue writes what send could not, until ctx ends or a write fails.
func (c *connection) writeQueue(ctx context.Context) error {
	defer c.dropQueue()
	var batch []frame
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-c.wakeWriter:
		}
		for finished := false; !finished; finished = c.finishWriting() {
			c.mutex.Lock()
			batch, c.queue = c.queue, batch[:0]
			c.mutex.Unlock()
			if err := c.writeBatch(batch); err != nil {
				return err
			}
		}
	}
}

// writeBatch releases all of batch, also after an error.
func (c *connection) writeBatch(batch []frame) (err error) {
	for index := range batch {
		if err == nil {
			err = c.writeFrame(&batch[index])
		}
		c.releaseFrame(&batch[index])
	}
	if err == nil {
		err = c.plaintext.Flush()
	}
	if err == nil {
		err = c.socket.flush()
	}
	return err
}

func (c *connection) dropQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.queue {
		c.releaseFrame(&c.queue[index])
	}
	c.queue, c.isClosed = nil, true
}

// receivePayload is readPayload, and counts the frame.
func (c *connection) receivePayload(data []byte) (sealedPayload, error) {
	payload, err := c.readPayload(data)
	if err == nil {
		c.counters.receivedBytes.Add(uint64(frameHeaderSize + len(data)))
	}
	return payload, err
}

// checkSilence updates silentTicks, and fails at laneSilenceTicks. Call it once
// per heartbeatInterval.
func (c *connection) checkSilence() error {
	if !c.socket.checkSilence() {
		c.silentTicks = 0
	} else if c.silentTicks++; c.silentTicks >= laneSilenceTicks {
		return fmt.Errorf("no bytes received on one lane for %v", laneSilenceTicks*heartbeatInterval)
	}
	return nil
}
