package gateway

import (
	"sync/atomic"
	"time"
)

// A node refuses the requests that it cannot serve, but it does not see those that wait for a connection to it.
const (
	// maxConnectionWait is how long a request waits for a connection during an overload.
	maxConnectionWait = time.Second
	// An overload begins when requests have kept exceeding maxConnectionWait for maxBurstDuration, and ends when none has
	// for overloadGap.
	maxBurstDuration = 5 * time.Second
	overloadGap      = 2 * time.Second
)

// overloadDetector tells a burst of new clients, which ends by itself, from a queue that stays.
type overloadDetector struct {
	// firstTick and lastTick bound the latest series of long waits.
	firstTick, lastTick atomic.Int64
}

// recordLongWait takes a request that has waited for maxConnectionWait, and reports whether it must be refused.
func (d *overloadDetector) recordLongWait(tick int64) (isOverloaded bool) {
	if lastTick := d.lastTick.Load(); lastTick < tick {
		if lastTick == 0 || tick-lastTick > countTicks(overloadGap) {
			d.firstTick.Store(tick)
		}
		d.lastTick.Store(tick)
	}
	return tick-d.firstTick.Load() >= countTicks(maxBurstDuration)
}

// mustLeaveQueue never ends a download that has started or a write that may have taken effect.
func (x *exchange) mustLeaveQueue(waitedTicks int64) bool {
	g := x.gateway
	return x.connection == nil && waitedTicks >= countTicks(maxConnectionWait) && !x.download.hasStarted && !x.write.IsReleased() &&
		x.node.isResponsive() && g.overload.recordLongWait(g.tick.Load())
}

// tryRedirect takes a request for which its node has no room, and reports whether another attempt must follow. An
// overloaded node would only make the client wait for a second refusal.
func (x *exchange) tryRedirect() bool {
	x.node.recordFailure()
	x.node.storeTick(&x.node.refusalTick)
	if !x.mayResend() || !x.hasAlternativeWithRoom() {
		return false
	}
	return x.tryRetryRefusal(redirectCost)
}
