package gateway

import (
	"net/http"
	"sync/atomic"
	"time"
)

// A node refuses the requests that it cannot serve, but it does not see those that wait in this process, for a connection or
// on a saturated link. So the gateway limits its reads in progress while their delay stays high. A read's delay is its
// time to the first chunk, without the node's time for loading content. See journal/gateway-slow-nodes.md.
const (
	overloadInterval = 500 * time.Millisecond
	// An overload begins when the mean delay has exceeded overloadDelay for overloadIntervalCount intervals, which is longer
	// than a burst of new clients. It ends when that has been below normalDelay for normalIntervalCount.
	overloadDelay, overloadIntervalCount = 2 * time.Second, 8
	normalDelay, normalIntervalCount     = overloadInterval / 2, 4
	// Meanwhile, the reads in progress are at most minWindowSize plus those that end in an interval. The others wait for
	// at most maxQueueDelay.
	minWindowSize = 64
	maxQueueDelay = time.Second
)

// readWindow is the admission of reads.
type readWindow struct {
	isOverloaded atomic.Bool
	// Each value that is received from admissions admits one read, which activeCount then includes.
	admissions  chan struct{}
	activeCount atomic.Int64
	// finishedCount and totalDelay are those of the current interval.
	finishedCount, totalDelay atomic.Int64
	// meanFinishedCount is a moving average for one overloadInterval.
	meanFinishedCount atomic.Int64

	// Only the monitor uses these. contraryCount is the number of intervals in a row that contradict isOverloaded.
	intervalStart time.Time
	contraryCount int
}

// admitRead must be followed by finishRead, unless it returns an error.
func (w *readWindow) admitRead() error {
	if !w.isOverloaded.Load() {
		w.activeCount.Add(1)
		return nil
	}
	select {
	case <-w.admissions:
		return nil
	case <-time.After(maxQueueDelay):
		return newClientError(http.StatusServiceUnavailable, "SlowDown", "gateway: the read has waited for %v behind others; reduce the request rate", maxQueueDelay)
	}
}

func (w *readWindow) finishRead(delay time.Duration) {
	w.activeCount.Add(-1)
	w.finishedCount.Add(1)
	w.totalDelay.Add(int64(delay))
	w.tryAdmitWaitingRead()
}

// tryAdmitWaitingRead may exceed the window by one read for each concurrent call.
func (w *readWindow) tryAdmitWaitingRead() bool {
	if w.isOverloaded.Load() && w.activeCount.Load() >= minWindowSize+w.meanFinishedCount.Load() {
		return false
	}
	select {
	case w.admissions <- struct{}{}:
		w.activeCount.Add(1)
		return true
	default:
		return false
	}
}

// advance takes each tick, and reports whether isOverloaded has changed. It does not count ticks, because a starved
// process has few of them.
func (w *readWindow) advance() (hasChanged bool) {
	if elapsed := time.Since(w.intervalStart); elapsed >= overloadInterval {
		hasChanged, w.intervalStart = w.endInterval(elapsed), time.Now()
	}
	for w.tryAdmitWaitingRead() {
	}
	return hasChanged
}

func (w *readWindow) endInterval(elapsed time.Duration) (hasChanged bool) {
	count, isOverloaded := w.finishedCount.Swap(0), w.isOverloaded.Load()
	delay := time.Duration(w.totalDelay.Swap(0) / max(1, count))
	w.meanFinishedCount.Store((w.meanFinishedCount.Load() + count*int64(overloadInterval)/int64(elapsed)) / 2)
	isContrary, neededCount := delay > overloadDelay, overloadIntervalCount
	if isOverloaded {
		isContrary, neededCount = delay < normalDelay, normalIntervalCount
	}
	if w.contraryCount++; !isContrary {
		w.contraryCount = 0
	}
	if w.contraryCount < neededCount {
		return false
	}
	w.contraryCount = 0
	w.isOverloaded.Store(!isOverloaded)
	return true
}
