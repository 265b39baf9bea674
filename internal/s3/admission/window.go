package admission

import (
	"context"
	"math"
	"time"
)

const (
	// maxQueueDelay is how long a request waits before it is refused. No class has a shorter timeout. It also bounds the
	// cost of refusals, since a connection or stream gets at most one in that time.
	maxQueueDelay = time.Second
	// A read that arrived earlier waits only until it is maxReadAge old, which leaves time to serve it within readDeadline,
	// but for at least minQueueDelay. One that is already late, as after a pause, gains nothing by an early refusal.
	readDeadline  = 2 * maxQueueDelay
	maxReadAge    = 3 * maxQueueDelay / 2
	minQueueDelay = maxQueueDelay / 4
	// overloadDelay is longer than a burst waits for a window to grow.
	overloadDelay = maxQueueDelay / 10

	// A window admits minWindowBytes of work, plus what it has completed in about the last windowDuration.
	minWindowBytes = 8 << 20
	windowDuration = maxQueueDelay / 2
	// The work of a request is requestWorkBytes plus the size of its body.
	requestWorkBytes = 32 << 10
	// The window of reads shrinks while they queue, but not below minReadBytes, nor below the work that it completes in
	// minReadDuration or in twice its baseLatency.
	minReadBytes    = 16 * requestWorkBytes
	minReadDuration = 30 * time.Millisecond
	// maxSampleCount is the inverse of the least weight of one sample in baseLatency.
	maxSampleCount = 16
	// writeWindowDivisor reduces the window of writes while the mean read takes over windowDuration/slowReadDivisor.
	writeWindowDivisor, slowReadDivisor = 8, 4
	// Writes keep their window while they are at most 1/arrivedShareDivisor of the reads that arrive, and 1/servedShareDivisor of
	// those that are served. A rig cannot pause its camera, and the lab has one write for ten reads.
	arrivedShareDivisor, servedShareDivisor = 8, 4
	// Queued reads yield to such writes while the mean write takes over windowDuration/slowWriteDivisor.
	slowWriteDivisor = 2

	// A body that has yet to arrive counts with at most maxArrivingBytes, and for at most arrivalTimeout, so that slow
	// clients cannot fill the window.
	maxArrivingBytes = 256 << 10
	arrivalTimeout   = 50 * time.Millisecond
)

// window bounds the reads or the writes in progress, so that the excess waits where it costs nothing and can still be
// refused. Whichever resource is the bottleneck, the work in progress takes it about windowDuration. While requests
// are much faster than that, a full window doubles with each round trip.
type window struct {
	// initialBytes is the size of the window when nothing has been completed.
	initialBytes, activeBytes int64
	// These decay exponentially with the time constant windowDuration, and were last decayed at updateTime.
	completedBytes, completedCount, arrivedCount float64
	updateTime                                   time.Time
	// baseLatency is the moving average of the reads that began within getFloorBytes, and so waited for few others.
	baseLatency time.Duration
	sampleCount int
}

func (w *window) applyDecay() {
	now := time.Now()
	decay := math.Exp(-float64(now.Sub(w.updateTime)) / float64(windowDuration))
	w.completedBytes, w.completedCount, w.arrivedCount, w.updateTime = w.completedBytes*decay, w.completedCount*decay, w.arrivedCount*decay, now
}

func (w *window) addCompleted(finished *work) {
	w.applyDecay()
	w.completedBytes, w.completedCount = w.completedBytes+float64(finished.bytes), w.completedCount+1
	if !finished.startTime.IsZero() {
		w.sampleCount = min(w.sampleCount+1, maxSampleCount)
		w.baseLatency += (min(w.updateTime.Sub(finished.startTime), maxQueueDelay) - w.baseLatency) / time.Duration(w.sampleCount)
	}
}

// isWithin reports whether the work in progress is at most 1/divisor of baseBytes plus the recently completed work.
func (w *window) isWithin(divisor, baseBytes int64) bool {
	excessBytes := w.activeBytes*divisor - baseBytes
	if excessBytes <= 0 {
		return true
	}
	w.applyDecay()
	return float64(excessBytes) <= w.completedBytes
}

// isOpenUntil reports whether a read that is refused at deadline may begin. The window shrinks with the time that remains,
// so that the wait and the work together take about maxQueueDelay. Under a lasting overload it holds just enough reads
// to keep the bottleneck busy, and writes, probes and refusals do not wait behind the others. With yieldsToWrites it
// holds even fewer.
func (w *window) isOpenUntil(deadline time.Time, yieldsToWrites bool) bool {
	w.applyDecay()
	shrunkBytes := (float64(w.initialBytes) + w.completedBytes) * float64(deadline.Sub(w.updateTime)) / float64(maxQueueDelay)
	if yieldsToWrites {
		return float64(w.activeBytes) < max(shrunkBytes/writeWindowDivisor, minReadBytes/2)
	}
	busyBytes := w.completedBytes * float64(min(max(minReadDuration, 2*w.baseLatency), windowDuration)) / float64(windowDuration)
	return float64(w.activeBytes) < max(shrunkBytes, busyBytes, float64(w.getFloorBytes()))
}

// getFloorBytes grows with baseLatency. Where even a few reads are slow, as when refusals alone fill the CPUs, a smaller
// window would only serve less.
func (w *window) getFloorBytes() int64 {
	return max(minReadBytes, w.initialBytes*int64(w.baseLatency)/int64(maxQueueDelay))
}

// isWindowOpen takes classNewRead or classNewWrite, and requires the mutex.
func (b *Budget) isWindowOpen(class Class) bool {
	switch first := b.queues[class].Front(); {
	case class == classNewRead && first != nil:
		areWritesSlow := !b.writes.isWithin(slowWriteDivisor, 0)
		return b.reads.isOpenUntil(first.Value.(*waiter).deadline, areWritesSlow && b.areWritesWithinShare())
	case class == classNewWrite && !b.reads.isWithin(slowReadDivisor, 0) && !b.areWritesWithinShare():
		return b.writes.isWithin(writeWindowDivisor, minWindowBytes)
	}
	w := b.getWindow(class)
	return w.isWithin(1, w.initialBytes)
}

// areWritesWithinShare requires the mutex.
func (b *Budget) areWritesWithinShare() bool {
	b.reads.applyDecay()
	b.writes.applyDecay()
	return b.writes.arrivedCount*arrivedShareDivisor <= b.reads.arrivedCount && b.writes.completedCount*servedShareDivisor <= b.reads.completedCount
}

// getWindow returns nil for a class that memory limits.
func (b *Budget) getWindow(class Class) *window {
	switch class {
	case classNewRead:
		return &b.reads
	case classNewWrite:
		return &b.writes
	default:
		return nil
	}
}

// Admit is the first reservation of a request, whose body of bodyBytes is still unread. A request of ClassRead or
// ClassWrite waits for its window, and occupies it until FinishWork.
func (r *Reservation) Admit(ctx context.Context, class Class, bodyBytes int64) (err error) {
	switch class {
	case ClassRead:
		err = r.Reserve(ctx, classNewRead, requestWorkBytes)
	case ClassWrite:
		err = r.Reserve(ctx, classNewWrite, requestWorkBytes+min(bodyBytes, maxArrivingBytes))
	case ClassLargeWrite:
		class = ClassWrite // It enters its own class once it is authorized.
	default:
	}
	if err != nil {
		return err
	}
	return r.Reserve(ctx, class, r.queuedBytes)
}

// work is the part of a window that one request occupies. The mutex of the Budget guards it.
type work struct {
	window *window
	bytes  int64
	// arrivalTimer is nil unless the request waits for its body.
	arrivalTimer *time.Timer
	// startTime is zero unless the request is a sample of baseLatency.
	startTime time.Time
}

// resize may exceed the window. It cancels arrivalTimer.
func (w *work) resize(bytes int64) {
	if w.arrivalTimer != nil {
		w.arrivalTimer.Stop()
	}
	w.window.activeBytes += bytes - w.bytes
	w.bytes, w.arrivalTimer = bytes, nil
}

// updateWork calls update with the mutex held, unless w is nil.
func (b *Budget) updateWork(w *work, update func()) {
	if w != nil {
		b.mutex.Lock()
		defer b.unlock()
		update()
	}
}

// beginArrival suspends the work of r after arrivalTimeout, until endArrival.
func (r *Reservation) beginArrival() {
	b, w := r.budget, r.work
	b.updateWork(w, func() {
		w.arrivalTimer = time.AfterFunc(arrivalTimeout, func() {
			b.updateWork(w, func() {
				if w.arrivalTimer != nil {
					w.resize(0)
				}
			})
		})
	})
}

func (r *Reservation) endArrival(bodyBytes int64) {
	r.budget.updateWork(r.work, func() { r.work.resize(requestWorkBytes + bodyBytes) })
}

// FinishWork removes r from its window. It may be repeated.
func (r *Reservation) FinishWork() {
	r.budget.updateWork(r.work, func() {
		r.work.window.addCompleted(r.work)
		r.work.resize(0)
		r.work = nil
	})
}
