package scheduler

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// A Window starts with initialWindowSlots, and again after windowLifetime without a transfer. It grows by one
	// for each transfer that has ended within maxTransferTime, and shrinks in proportion to a longer time.
	initialWindowSlots, maxWindowSlots = 2, 256
	maxTransferTime, windowLifetime    = 500 * time.Millisecond, time.Second
)

// Window bounds the concurrent transfers over one path. Those that share a slow link would otherwise all reach
// their timeout, although each alone could end in time. Its zero value is an empty window.
type Window struct {
	mutex           sync.Mutex
	size, usedCount int
	releasedAt      time.Time
	// waiters are closed in order, each with a slot.
	waiters []chan struct{}
}

// AcquireSlot waits for a slot, or returns the error of ctx. The timeout of the transfer should start afterwards.
func (w *Window) AcquireSlot(ctx context.Context) error {
	granted := make(chan struct{})
	w.update(func() {
		if w.usedCount == 0 && time.Since(w.releasedAt) >= windowLifetime {
			w.size = initialWindowSlots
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
		if duration <= maxTransferTime {
			w.size = min(w.size+1, maxWindowSlots)
		} else {
			w.size = max(min(w.size, int(time.Duration(w.usedCount)*maxTransferTime/duration)), 1)
		}
	})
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
