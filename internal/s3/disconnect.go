package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A write whose client has closed the connection must not be stored: the client may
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
)

// getSocket returns the connection without its TLS layer, if it has one.
func getSocket(connection net.Conn) net.Conn {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		return encrypted.NetConn()
	}
	return connection
}

// isClientDisconnected implements catalog.Caller.IsDisconnected. For a delayed request
// it also returns true if so much input is unread, from pipelined requests or an
// ignored body, that a FIN could be queued behind it.
func (c *call) isClientDisconnected() bool {
	socket, hasDescriptor := getSocket(c.connection).(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	var unreadBytes int
	var isConnected bool
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { unreadBytes, isConnected = pollSocket(int(descriptor)) })
	}
	return err != nil || !isConnected || unreadBytes >= minReceiveWindowBytes && c.isDelayed()
}

func pollSocket(descriptor int) (unreadBytes int, isConnected bool) {
	polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN | unix.POLLRDHUP}}
	_, err := unix.Poll(polled, 0)
	for errors.Is(err, unix.EINTR) {
		_, err = unix.Poll(polled, 0)
	}
	if err == nil && polled[0].Revents == unix.POLLIN {
		unreadBytes, err = unix.IoctlGetInt(descriptor, unix.SIOCINQ)
	}
	return unreadBytes, err == nil && polled[0].Revents&^unix.POLLIN == 0
}

// isDelayed reports whether the request may be old enough for its client to have timed out.
func (c *call) isDelayed() bool {
	return time.Since(c.startTime) >= minClientTimeout || c.transport.pauses.wasPausedRecently()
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
