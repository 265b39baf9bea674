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
	// overloadDelay is longer than a burst waits for a window to grow.
	overloadDelay = maxQueueDelay / 10

	// A window admits minWindowBytes of work, plus what it has completed in about the last windowDuration.
	minWindowBytes = 8 << 20
	windowDuration = maxQueueDelay / 2
	// The work of a request is requestWorkBytes plus the size of its body.
	requestWorkBytes = 32 << 10
	// A body that has yet to arrive counts with at most maxArrivingBytes, and for at most arrivalTimeout, so that slow
	// clients cannot fill the window.
	maxArrivingBytes = 256 << 10
	arrivalTimeout   = 50 * time.Millisecond
)

// window bounds the reads or the writes in progress, so that the excess waits where it costs nothing and can still be
// refused. Whichever resource is the bottleneck, the work in progress takes it about windowDuration. While requests
// are much faster than that, a full window doubles with each round trip.
type window struct {
	activeBytes    int64
	completedBytes decayingSum
}

// decayingSum decays exponentially with the time constant windowDuration.
type decayingSum struct {
	value      float64
	updateTime time.Time
}

// add returns the new sum.
func (s *decayingSum) add(increment float64) float64 {
	now := time.Now()
	s.value, s.updateTime = s.value*math.Exp(-float64(now.Sub(s.updateTime))/float64(windowDuration))+increment, now
	return s.value
}

// isWithin reports whether the work in progress is at most 1/divisor of baseBytes plus the recently completed work.
func (w *window) isWithin(divisor, baseBytes int64) bool {
	excessBytes := w.activeBytes*divisor - baseBytes
	return excessBytes <= 0 || float64(excessBytes) <= w.completedBytes.add(0)
}

// isWindowOpen takes classNewRead or classNewWrite, and requires the mutex.
func (b *Budget) isWindowOpen(class Class) bool {
	if class == classNewRead {
		return b.isBelowReadLimit() && b.reads.isWithin(1, minWindowBytes)
	}
	return b.isWriteWindowOpen()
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
		r.writeWeight = r.budget.countArrivedWrite(bodyBytes)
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
		r.work.window.completedBytes.add(float64(r.work.bytes))
		if r.work.window == &r.budget.reads {
			r.budget.readLimit.finishedCount++
		}
		r.work.resize(0)
		r.work = nil
	})
}
