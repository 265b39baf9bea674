package transport

import (
	"context"
	"sync/atomic"
	"time"
)

// A write whose client has closed the connection or reset the stream must not be stored: the client may
// have sent later writes through other nodes. See journal/late-writes.md.
const (
	// minReceiveWindowBytes is half of Linux's initial TCP receive window. Less input than
	// this cannot close the window. Once closed, it can stay so until the last byte is read.
	minReceiveWindowBytes = 32 << 10
	// minClientTimeout is the age from which a request's client may have timed out.
	minClientTimeout = 500 * time.Millisecond
	// minPauseDuration is the shortest gap in the process's execution that counts as a pause.
	minPauseDuration = 200 * time.Millisecond
	// closeWaitDuration is how long a FIN may take to follow the last byte of a body.
	closeWaitDuration = 50 * time.Millisecond
	// backlogDuration bounds the time to start the requests that arrived during a pause.
	backlogDuration = 5 * time.Second
	// probeTimeout bounds the wait for a client to acknowledge a probe, or the PINGs after a backlog.
	probeTimeout = 2 * time.Second
	// responseProtocol begins every response, whatever its status.
	responseProtocol = "HTTP/1.1"
)

// isClientDisconnected distrusts the socket's state if the request is delayed and a FIN could be queued behind unread
// input. It then probes a client that pipelines. An ignored body counts as a close, because it may come from a proxy,
// which would acknowledge the probe in place of its client.
func (c *http1Call) isClientDisconnected() bool {
	unreadBytes, isConnected := c.socket.poll()
	if !isConnected || unreadBytes == 0 || !c.isDelayed() {
		return !isConnected
	}
	if c.expectsBody.Load() {
		return unreadBytes >= minReceiveWindowBytes
	}
	return !c.probeClient()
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
// can be queued behind the frames of other streams. After a backlog it can still be in the client, so the stream
// counts as reset unless that backlog ends within probeTimeout.
func (c *http2Call) isClientDisconnected() bool {
	for connection := c.socket.http2; ; {
		receivedBytes, _ := c.socket.getTraffic()
		// A FIN counts as a received byte that is never parsed, so this test follows getTraffic.
		if _, isConnected := c.socket.poll(); !isConnected {
			return true
		}
		connection.parsed.waitUntil(receivedBytes)
		backlogEnd := connection.backlogEnd.Load()
		if backlogEnd == nil {
			return c.isClientGone()
		}
		select {
		case <-*backlogEnd:
		case <-c.httpRequest.Context().Done():
			return true
		case <-time.After(probeTimeout):
			return true
		}
	}
}

// observeRead runs after each read of the socket, which returned byteCount bytes. It detects a backlog: a pause during
// which TCP flow control may have blocked the client.
func (c *http2Connection) observeRead(byteCount int) {
	now := time.Now()
	// Under overload the pause detector can miss its ticks while this connection is still being read.
	wasUnread := now.Sub(c.lastReadTime) >= minPauseDuration
	if wasUnread && c.pauses.wasPausedSince(c.lastReadTime) && c.pauses.wasPausedRecently() {
		if unreadBytes, _ := c.socket.poll(); byteCount+unreadBytes >= minReceiveWindowBytes {
			c.beginBacklog()
		}
	}
	c.lastReadTime = now
}

// beginBacklog sets backlogEnd until the client has sent what it had queued. The first acknowledgement shows that it
// is no longer blocked, but may overtake its resets. The second follows them.
func (c *http2Connection) beginBacklog() {
	end := make(chan struct{})
	c.backlogEnd.Store(&end)
	go func() {
		c.pingClient()
		time.Sleep(closeWaitDuration)
		c.pingClient()
		c.backlogEnd.CompareAndSwap(&end, nil)
		close(end)
	}()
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
	return d.wasPausedSince(time.Now().Add(-backlogDuration))
}

func (d *pauseDetector) wasPausedSince(moment time.Time) bool {
	if d.isTickOverdue(time.Now()) {
		return true
	}
	lastResume := d.lastResume.Load()
	return lastResume != nil && lastResume.After(moment)
}
