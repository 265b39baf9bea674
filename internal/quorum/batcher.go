package quorum

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	maxBatchSize = 512
	maxQueueSize = 1 << 15
	// A batch of at least minDeferrableBatchSize deferrable elements takes deferrablePeriod.
	minDeferrableBatchSize = 4
	deferrablePeriod       = 2 * time.Millisecond
)

// batcher runs one batch at a time. What arrives meanwhile forms the next one,
// so batches grow with load, and a lone caller never waits for a timer.
//
// A batch costs several system calls and wake-ups on each peer. Back-to-back
// batches would spend all idle CPU time on those, so one that had concurrent
// callers takes at least busyPeriod. See journal/batching.md.
type batcher[T any] struct {
	pool       *workerPool
	run        func(batch []T)
	busyPeriod time.Duration
	sleep      func(time.Duration) bool
	// isUrgent, unless nil, makes the other elements deferrable. An urgent one ends a deferrablePeriod.
	isUrgent func(T) bool

	mutex   sync.Mutex
	queue   []T
	running bool
	// lastSize is that of the latest batch.
	lastSize int
	// urgentArrival is not nil during a deferrablePeriod, and is closed to end it.
	urgentArrival chan struct{}
}

func (b *batcher[T]) add(element T) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.queue) >= maxQueueSize {
		return fmt.Errorf("%w: %d operations are waiting", ErrOverloaded, len(b.queue))
	}
	if b.queue == nil {
		b.queue = make([]T, 0, 2*b.lastSize)
	}
	b.queue = append(b.queue, element)
	if b.urgentArrival != nil && b.isUrgent(element) {
		close(b.urgentArrival)
		b.urgentArrival = nil
	}
	if !b.running {
		b.running = true
		b.pool.start(b.dispatch)
	}
	return nil
}

func (b *batcher[T]) dispatch() {
	for batch := b.takeBatch(); len(batch) > 0; batch = b.takeBatch() {
		started := time.Now()
		isDeferrable := b.isUrgent != nil && len(batch) >= minDeferrableBatchSize && !slices.ContainsFunc(batch, b.isUrgent)
		b.run(batch)
		switch elapsed := time.Since(started); {
		case len(batch) == 1 || len(batch) == maxBatchSize:
		case isDeferrable && elapsed < deferrablePeriod:
			b.waitForUrgent(deferrablePeriod - elapsed)
		case elapsed < b.busyPeriod:
			b.sleep(b.busyPeriod - elapsed)
		}
	}
}

// waitForUrgent returns once the queue has an urgent element, or after timeout.
func (b *batcher[T]) waitForUrgent(timeout time.Duration) {
	b.mutex.Lock()
	if slices.ContainsFunc(b.queue, b.isUrgent) {
		b.mutex.Unlock()
		return
	}
	arrival := make(chan struct{})
	b.urgentArrival = arrival
	b.mutex.Unlock()
	select {
	case <-arrival:
	case <-time.After(timeout):
	}
}

func (b *batcher[T]) takeBatch() []T {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size := min(len(b.queue), maxBatchSize)
	batch := b.queue[:size:size]
	b.lastSize, b.urgentArrival = size, nil
	if b.queue, b.running = b.queue[size:], size > 0; len(b.queue) == 0 {
		b.queue = nil
	}
	return batch
}
