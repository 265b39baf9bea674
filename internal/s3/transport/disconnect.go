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
	// delayedHeader marks a write that may have waited in a paused proxy, and has the start and the end of that pause and
	// the current time, in Unix milliseconds by the proxy's clock. The reset of an abandoned write follows its last byte
	// within proxyCloseWaitDuration, while that proxy works off its backlog.
	delayedHeader          = "x-proxy-delayed"
	proxyCloseWaitDuration = 500 * time.Millisecond
	// backlogDuration bounds the time to start the requests that arrived during a pause.
	backlogDuration = 5 * time.Second
)

// isClientGone leaves a close within the body to the reader of the body, which reports how much is missing.
func (c *http1Call) isClientGone() bool {
	_, isConnected := c.socket.poll()
	return !isConnected && !c.expectsBody.Load()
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

func (c *http2Call) isClientGone() bool { return c.stream.isAbandoned() }

// isDelayed reports whether the request may be old enough for its client to have timed out.
func (c *call) isDelayed() bool {
	return time.Since(c.startTime) >= minClientTimeout || c.server.pauses.wasPausedRecently()
}

// waitForQueuedClose runs when the last of bodyBytes has been read. A client that
// timed out while flow control held back its body has its FIN queued behind that
// body, so the FIN arrives only now, and through a proxy slightly later.
func (c *call) waitForQueuedClose(bodyBytes int64) {
	switch {
	case bodyBytes < minReceiveWindowBytes, c.isFromGateway:
	case c.isDelayedByProxy:
		time.Sleep(proxyCloseWaitDuration)
	case c.isDelayed():
		time.Sleep(closeWaitDuration)
	}
}

// pauseDetector notices that the process did not run, as after SIGSTOP or a freeze
// of its virtual machine. A request that starts then may be much older than it seems.
type pauseDetector struct {
	// lastTick and lastResume are nil until the first tick and the first pause.
	lastTick, lastResume atomic.Pointer[time.Time]
	// lastUnpausedTick is the latest tick that followed no pause within backlogDuration.
	lastUnpausedTick atomic.Pointer[time.Time]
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
		if !d.wasPausedRecently() {
			d.lastUnpausedTick.Store(&now)
		}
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

// getPauseStart returns a time before the pauses for which wasPausedRecently is true.
func (d *pauseDetector) getPauseStart() time.Time {
	if tick := d.lastUnpausedTick.Load(); tick != nil {
		return *tick
	}
	return time.Time{}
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
