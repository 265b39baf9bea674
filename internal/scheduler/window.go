package scheduler

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// A Window starts again after windowLifetime without a transfer. Each transfer sets its size to the number that would
	// have ended within maxTransferTime. One that has ended in that time raises it by at least one, and by at most maxWindowGrowth times.
	initialWindowSlots, maxWindowSlots, maxWindowGrowth = 2, 256, 4
	maxTransferTime, windowLifetime                     = 500 * time.Millisecond, time.Second
)

// Window bounds the concurrent transfers over one path. Those that share a slow link would otherwise all reach
// their timeout, although each alone could end in time. Its zero value is an empty window.
type Window struct {
	// InitialSlots, unless zero, replaces initialWindowSlots.
	InitialSlots int

	mutex           sync.Mutex
	size, usedCount int
	releasedAt      time.Time
	lastDuration    time.Duration
	// waiters are closed in order, each with a slot.
	waiters []chan struct{}
}

// AcquireSlot waits for a slot, or returns the error of ctx. The timeout of the transfer should start afterwards.
func (w *Window) AcquireSlot(ctx context.Context) error {
	granted := make(chan struct{})
	w.update(func() {
		if w.usedCount == 0 && time.Since(w.releasedAt) >= windowLifetime {
			w.size, w.lastDuration = cmp.Or(w.InitialSlots, initialWindowSlots), 0
		}
		w.waiters = append(w.waiters, granted)
	})
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		w.update(func() {
			if index := slices.Index(w.waiters, granted); index >= 0 {
				w.waiters = slices.Delete(w.waiters, index, index+1)
			} else {
				w.usedCount--
			}
		})
		return ctx.Err()
	}
}

// ReleaseSlot must follow a successful AcquireSlot.
func (w *Window) ReleaseSlot() {
	w.update(func() { w.usedCount, w.releasedAt = w.usedCount-1, time.Now() })
}

// ObserveTransfer takes the duration of a successful transfer, before its ReleaseSlot. A source that hangs therefore does not shrink the window.
func (w *Window) ObserveTransfer(duration time.Duration) {
	w.update(func() {
		fittingCount := int(time.Duration(w.usedCount) * maxTransferTime / max(duration, 1))
		if w.lastDuration = duration; duration <= maxTransferTime {
			w.size = min(max(fittingCount, w.size+1), maxWindowGrowth*w.size, maxWindowSlots)
		} else {
			w.size = max(min(w.size, fittingCount), 1)
		}
	})
}

// GetLastDuration returns the last argument of ObserveTransfer since the window has started, or 0.
func (w *Window) GetLastDuration() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lastDuration
}

// update runs change under the mutex, and then grants the free slots.
func (w *Window) update(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for change(); len(w.waiters) > 0 && w.usedCount < w.size; w.usedCount++ {
		close(w.waiters[0])
		w.waiters = w.waiters[1:]
	}
}
