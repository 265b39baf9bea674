package transport

import (
	"context"
	"sync/atomic"
	"time"
)

// A write whose client has closed the connection or reset the stream must not be stored: the client may
// have sent later writes through other nodes. See journal/late-writes.md.
const (
	// minReceiveWindowBytes is half of Linux's initial TCP receive window. With less
	// unread input than this, flow control cannot be delaying a FIN.
	minReceiveWindowBytes = 32 << 10
	// minClientTimeout is the age from which a request's client may have timed out.
	minClientTimeout = 500 * time.Millisecond
	// minPauseDuration is the shortest gap in the process's execution that counts as a pause.
	minPauseDuration = 200 * time.Millisecond
	// closeWaitDuration is how long a FIN may take to follow the last byte of a body.
	closeWaitDuration = 50 * time.Millisecond
	// backlogDuration bounds the time to start the requests that arrived during a pause.
	backlogDuration = 5 * time.Second
	// probeTimeout bounds the wait for a client's TCP acknowledgement of a probe.
	probeTimeout = 2 * time.Second
	// responseProtocol begins every response, whatever its status.
	responseProtocol = "HTTP/1.1"
)

// isClientDisconnected distrusts the socket's state if the request is delayed and a FIN could be queued behind unread
// input. It then probes a client that pipelines. An ignored body counts as a close, because it may come from a proxy,
// which would acknowledge the probe in place of its client.
func (c *http1Call) isClientDisconnected() bool {
	unreadBytes, isConnected := c.socket.poll()
	if !isConnected || unreadBytes < minReceiveWindowBytes || !c.isDelayed() {
		return !isConnected
	}
	return c.expectsBody.Load() || !c.probeClient()
}

// probeClient sends the next byte of responseProtocol ahead of the response, and reports whether the client's kernel
// acknowledges it within probeTimeout. A closed socket answers with a reset, which flow control does not delay.
func (c *http1Call) probeClient() (isAcknowledged bool) {
	// fasthttp would replace an empty remainder with the whole of responseProtocol.
	if c.probeCount == len(responseProtocol)-1 {
		return false
	}
	deadline := time.Now().Add(probeTimeout)
	_ = c.connection.SetWriteDeadline(deadline) // Write fails too on a closed connection.
	if _, err := c.connection.Write([]byte{responseProtocol[c.probeCount]}); err != nil {
		return false
	}
	c.probeCount++
	for isConnected := true; isConnected && time.Now().Before(deadline); {
		time.Sleep(closeWaitDuration)
		// The reverse order would miss a reset between the two calls.
		isAcknowledged = c.socket.isOutputAcknowledged()
		if _, isConnected = c.socket.poll(); isConnected && isAcknowledged {
			return true
		}
	}
	return false
}

// isClientGone leaves a close within the body to the reader of the body, which reports how much is missing.
func (c *http1Call) isClientGone() bool {
	_, isConnected := c.socket.poll()
	return !isConnected && !c.expectsBody.Load()
}

// isClientDisconnected waits until net/http has processed all frames that the kernel has received, because a reset
// can be queued behind the frames of other streams. After a pause, a connection window of those can still be in the
// client's kernel, so it also waits until they have arrived or the client stops sending.
func (c *http2Call) isClientDisconnected() bool {
	receivedBytes, isConnected := c.waitForParser()
	if !c.hasDrainedClient && c.server.pauses.wasPausedRecently() {
		c.hasDrainedClient = true
		lastBytes := receivedBytes + http2ConnectionWindowBytes + minReceiveWindowBytes
		for previousBytes := uint64(0); isConnected && receivedBytes < lastBytes &&
			receivedBytes >= previousBytes+minReceiveWindowBytes; {
			previousBytes = receivedBytes
			time.Sleep(closeWaitDuration)
			receivedBytes, isConnected = c.waitForParser()
		}
	}
	return !isConnected
}

func (c *http2Call) waitForParser() (receivedBytes uint64, isConnected bool) {
	receivedBytes, _ = c.socket.getTraffic()
	// A FIN counts as a received byte that is never parsed, so this test follows getTraffic.
	if _, isConnected = c.socket.poll(); isConnected {
		c.socket.parser.waitUntilParsed(receivedBytes)
	}
	return receivedBytes, isConnected && !c.isClientGone()
}

func (c *http2Call) isClientGone() bool { return c.httpRequest.Context().Err() != nil }

// isDelayed reports whether the request may be old enough for its client to have timed out.
func (c *call) isDelayed() bool {
	return time.Since(c.startTime) >= minClientTimeout || c.server.pauses.wasPausedRecently()
}

// waitForQueuedClose runs when the last of bodyBytes has been read. A client that
// timed out while flow control held back its body has its FIN queued behind that
// body, so the FIN arrives only now, and through a proxy slightly later.
func (c *call) waitForQueuedClose(bodyBytes int64) {
	if bodyBytes >= minReceiveWindowBytes && c.isDelayed() {
		time.Sleep(closeWaitDuration)
	}
}

// pauseDetector notices that the process did not run, as after SIGSTOP or a freeze
// of its virtual machine. A request that starts then may be much older than it seems.
type pauseDetector struct {
	// lastTick and lastResume are nil until the first tick and the first pause.
	lastTick, lastResume atomic.Pointer[time.Time]
}

// detectPauses returns when ctx ends.
func (d *pauseDetector) detectPauses(ctx context.Context) {
	ticker := time.NewTicker(minPauseDuration / 4)
	defer ticker.Stop()
	for {
		now := time.Now()
		if d.isTickOverdue(now) {
			d.lastResume.Store(&now)
		}
		d.lastTick.Store(&now)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (d *pauseDetector) isTickOverdue(now time.Time) bool {
	lastTick := d.lastTick.Load()
	return lastTick != nil && now.Sub(*lastTick) >= minPauseDuration
}

func (d *pauseDetector) wasPausedRecently() bool {
	now := time.Now()
	if d.isTickOverdue(now) {
		return true
	}
	lastResume := d.lastResume.Load()
	return lastResume != nil && now.Sub(*lastResume) < backlogDuration
}
