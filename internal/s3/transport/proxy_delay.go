package transport

import (
	"fmt"
	"math"
	"time"
)

// A proxy acknowledges probes in place of its client, and cannot report a close that it has not received. So the node
// tracks when a proxied request was waiting, and its client may have timed out and sent further writes.
// See journal/bug-lost-close-behind-proxy.md.

// maxBufferedBodyBytes bounds the part of a body that the socket buffers between a client and this node hold.
const maxBufferedBodyBytes = 32 << 20

// maxProxyTransitDuration bounds the part of a proxy clock's lag that is taken for the time to connect to this node.
const maxProxyTransitDuration = time.Second

// proxyDelay is the zero value unless the request is a proxied write.
type proxyDelay struct {
	// waitStart is the earliest time at which the input that was read so far can have been waiting for this node.
	waitStart, lastReadTime time.Time
	// bufferedEndBytes is the offset in the body up to which it may have been sent before a stall of this node.
	bufferedEndBytes int64
	// The request may have waited in the proxy from proxyPauseStart to proxyPauseEnd.
	proxyPauseStart, proxyPauseEnd time.Time
	// proxyID is from clockHeader, if hasClock.
	proxyID  uint64
	hasClock bool
}

// trackProxyDelay runs when the headers of a proxied write have been read.
func (c *call) trackProxyDelay() {
	d := &c.proxyDelay
	d.waitStart = c.startTime
	if c.server.pauses.wasPausedRecently() {
		sinceReceive, sinceSend := c.socket.getIdleDurations()
		d.waitStart = c.startTime.Add(-sinceReceive)
		// Flow control may have held back the latest segment. The request then only follows the previous response.
		if unreadBytes, _ := c.socket.poll(); unreadBytes >= minReceiveWindowBytes {
			d.waitStart = c.startTime.Add(-max(sinceReceive, min(sinceSend, time.Since(c.server.pauses.getPauseStart()))))
		}
	}
	d.lastReadTime = d.waitStart
	var start, end, sendTime int64
	earliestTime := int64(math.MaxInt64)
	if value := c.request.Headers.Get(delayedHeader); value != "" {
		if _, err := fmt.Sscan(value, &start, &end, &sendTime); err == nil && start < end {
			sendTime = max(sendTime, end) // A thread of the proxy may still have its cached time from before the pause.
			// The proxy's clock may be wrong, so only its differences count. It also needs time to work off its backlog.
			maxTransitDuration := min(max(d.waitStart.Sub(time.UnixMilli(sendTime)), 0), maxProxyTransitDuration)
			d.proxyPauseStart = d.waitStart.Add(time.Duration(start-sendTime)*time.Millisecond - maxTransitDuration)
			d.proxyPauseEnd = c.startTime.Add(time.Duration(end-sendTime)*time.Millisecond + proxyCloseWaitDuration)
			earliestTime = start
		}
	}
	c.trackTransitDelay(earliestTime)
}

// trackTransitDelay counts the time from clockHeader to the arrival of the headers as a pause of the proxy. That includes a
// pause that the proxy has missed, because it caches its time. pauseStart is from delayedHeader, or the maximum without one.
func (c *call) trackTransitDelay(pauseStart int64) {
	d := &c.proxyDelay
	sendTime, arrivalMilliseconds := int64(0), c.startTime.UnixMilli()
	// Only a request with a body has the third field.
	fieldCount, _ := fmt.Sscan(c.request.Headers.Get(clockHeader), &d.proxyID, &sendTime, &arrivalMilliseconds)
	if d.hasClock = fieldCount >= 2; !d.hasClock {
		return
	}
	clocks, arrivalTime := &c.server.proxyClocks, time.UnixMilli(arrivalMilliseconds)
	clocks.waitForClockStep(d.proxyID, sendTime, arrivalTime)
	if arrivalTime.Sub(clocks.convertTime(d.proxyID, sendTime)) >= minPauseDuration {
		d.proxyPauseStart = clocks.convertTime(d.proxyID, min(sendTime, pauseStart))
		d.proxyPauseEnd = c.startTime.Add(proxyCloseWaitDuration)
	}
	if arrivalTime.Before(d.waitStart) && c.wasProxyPausedDuringRead(arrivalTime) {
		d.waitStart, d.lastReadTime = arrivalTime, arrivalTime
	}
}

// wasProxyPausedDuringRead reports whether the input for a read that began at readStart may have waited in a paused proxy.
func (c *call) wasProxyPausedDuringRead(readStart time.Time) bool {
	d := &c.proxyDelay
	return d.hasClock && time.Since(readStart) >= minClientTimeout && c.server.proxyClocks.wasPausedSince(d.proxyID, readStart)
}

// observeBodyRead follows a read of the body that began at readStart and at offset. A wait for input is no delay, unless
// the proxy was paused.
func (c *call) observeBodyRead(readStart time.Time, offset int64) {
	d := &c.proxyDelay
	if d.waitStart.IsZero() {
		return
	}
	if readStart.Sub(d.lastReadTime) >= minClientTimeout || c.server.pauses.wasPausedSince(d.lastReadTime) || c.wasProxyPausedDuringRead(readStart) {
		d.bufferedEndBytes = offset + maxBufferedBodyBytes
	}
	if d.lastReadTime = time.Now(); offset >= d.bufferedEndBytes {
		d.waitStart = d.lastReadTime
	}
}

// MayHaveTimedOutBefore reports whether the client may have given up before moment, which is past, without IsDisconnected
// being able to tell. That takes a proxy, and a request that has waited there or in this node. Any goroutine may call it,
// but not during a Read of Body.
func (r *Request) MayHaveTimedOutBefore(moment time.Time) bool {
	d := &r.call.proxyDelay
	if d.waitStart.IsZero() {
		return false
	}
	timeout := minClientTimeout
	if r.call.server.pauses.wasPausedSince(d.waitStart) {
		timeout = minPauseDuration
	}
	return moment.Sub(d.waitStart) >= timeout || moment.Sub(d.proxyPauseStart) >= minPauseDuration && moment.Before(d.proxyPauseEnd)
}
