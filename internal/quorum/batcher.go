package quorum

import (
	"sync"
	"time"
)

const (
	maxBatchSize = 512
	// efficientBatchSize elements share the cost of a batch so well that waiting for more only lowers the rate.
	efficientBatchSize = 16
)

// batcher runs one batch at a time. What arrives meanwhile forms the next one,
// so batches grow with load, and a lone caller never waits for a timer.
//
// A batch costs several system calls and wake-ups on each peer. Back-to-back
// batches would spend all idle CPU time on those, so one that had concurrent
// callers takes at least busyPeriod, and so do the next extraPacedCount, unless
// efficientBatchSize elements are waiting. See journal/batching.md.
type batcher[T any] struct {
	pool            *workerPool
	run             func(batch []T)
	busyPeriod      time.Duration
	extraPacedCount int
	// remainingPacedCount belongs to the goroutine that runs the batches.
	remainingPacedCount int

	mutex   sync.Mutex
	queue   []T
	running bool
	// lastSize is that of the latest batch.
	lastSize int
	// filled, unless nil, is closed when queue reaches efficientBatchSize.
	filled chan struct{}
}

// add never refuses: each element has a caller, and admission bounds those.
func (b *batcher[T]) add(element T) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queue == nil {
		b.queue = make([]T, 0, 2*b.lastSize)
	}
	b.queue = append(b.queue, element)
	if b.filled != nil && len(b.queue) >= efficientBatchSize {
		close(b.filled)
		b.filled = nil
	}
	if !b.running {
		b.running = true
		b.pool.start(b.dispatch)
	}
}

func (b *batcher[T]) dispatch() {
	for batch := b.takeBatch(); len(batch) > 0; batch = b.takeBatch() {
		started := time.Now()
		b.run(batch)
		if b.remainingPacedCount--; len(batch) > 1 {
			b.remainingPacedCount = 1 + b.extraPacedCount
		}
		if remaining := b.busyPeriod - time.Since(started); remaining > 0 && b.remainingPacedCount > 0 {
			b.waitForElements(remaining)
		}
	}
}

// waitForElements returns after timeout, or when the queue has efficientBatchSize elements.
func (b *batcher[T]) waitForElements(timeout time.Duration) {
	b.mutex.Lock()
	if len(b.queue) >= efficientBatchSize {
		b.mutex.Unlock()
		return
	}
	if b.filled == nil {
		b.filled = make(chan struct{})
	}
	filled := b.filled
	b.mutex.Unlock()
	select {
	case <-filled:
	case <-time.After(timeout):
	case <-b.pool.closed:
	}
}

func (b *batcher[T]) takeBatch() []T {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size := min(len(b.queue), maxBatchSize)
	batch := b.queue[:size:size]
	b.lastSize = size
	if b.queue, b.running = b.queue[size:], size > 0; len(b.queue) == 0 {
		b.queue = nil
	}
	return batch
}
