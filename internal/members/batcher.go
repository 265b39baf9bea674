package members

import (
	"sync"
	"time"
)

const (
	// These are the busy periods of the two kinds of batcher.
	queryPeriod = 500 * time.Microsecond
	writePeriod = 4 * time.Millisecond
	// Unpaced batches are so short that at 600 writes a second only one in ten has two. extraPacedWrites spans the others.
	extraPacedWrites = 32
	// MaxBatchSize is the most elements of one batch.
	MaxBatchSize = 512
	// EfficientBatchSize elements share the cost of a batch so well that waiting for more only lowers the rate.
	EfficientBatchSize = 16
	// MaxBatchedWriteBytes cost more than their messages, so more bytes than that wait for nothing.
	MaxBatchedWriteBytes = 64 << 10
)

// Batcher runs one batch at a time. What arrives meanwhile forms the next one,
// so batches grow with load, and a lone caller never waits for a timer.
//
// A batch costs several system calls and wake-ups on each peer. Back-to-back
// batches would spend all idle CPU time on those, so one that had concurrent
// callers takes at least busyPeriod, and so do the next extraPacedCount, unless
// EfficientBatchSize elements are waiting. See journal/batching.md.
//
// Writes of more than MaxBatchedWriteBytes in all start at once, beside the running batch. On a real disk
// they would otherwise wait for its syncs before their own (journal/write-path.md).
type Batcher[T any] struct {
	pool *WorkerPool
	run  func(batch []T)
	// getBytes is nil unless the elements are writes.
	getBytes        func(element T) int
	busyPeriod      time.Duration
	extraPacedCount int
	// remainingPacedCount belongs to the goroutine that runs the batches.
	remainingPacedCount int

	mutex       sync.Mutex
	queue       []T
	queuedBytes int
	running     bool
	// lastSize is the element count of the latest batch.
	lastSize int
	// filled, unless nil, is closed when queue reaches EfficientBatchSize.
	filled chan struct{}
}

// NewQueryBatcher returns a Batcher with the pacing of queries, which calls run on the pool of c.
func NewQueryBatcher[T any](c *Client, run func(batch []T)) *Batcher[T] {
	return &Batcher[T]{pool: &c.Pool, run: run, busyPeriod: queryPeriod}
}

// NewWriteBatcher returns a Batcher with the pacing of writes, which calls run on the pool of c.
func NewWriteBatcher[T any](c *Client, run func(batch []T), getBytes func(element T) int) *Batcher[T] {
	return &Batcher[T]{pool: &c.Pool, run: run, getBytes: getBytes, busyPeriod: writePeriod, extraPacedCount: extraPacedWrites}
}

// Add never refuses: each element has a caller, and admission bounds those.
func (b *Batcher[T]) Add(element T) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queue == nil {
		b.queue = make([]T, 0, 2*b.lastSize)
	}
	b.queue = append(b.queue, element)
	if batch := b.queue; b.getBytes != nil {
		if b.queuedBytes += b.getBytes(element); b.queuedBytes > MaxBatchedWriteBytes || len(batch) == MaxBatchSize {
			b.queue, b.queuedBytes = nil, 0
			b.pool.Start(func() { b.run(batch) })
			return
		}
	}
	if b.filled != nil && len(b.queue) >= EfficientBatchSize {
		close(b.filled)
		b.filled = nil
	}
	if !b.running {
		b.running = true
		b.pool.Start(b.dispatch)
	}
}

func (b *Batcher[T]) dispatch() {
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

// waitForElements returns after timeout, or when the queue has EfficientBatchSize elements.
func (b *Batcher[T]) waitForElements(timeout time.Duration) {
	b.mutex.Lock()
	if len(b.queue) >= EfficientBatchSize {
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

func (b *Batcher[T]) takeBatch() []T {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size := min(len(b.queue), MaxBatchSize)
	batch := b.queue[:size:size]
	b.lastSize, b.queuedBytes = size, 0
	if b.queue, b.running = b.queue[size:], size > 0; len(b.queue) == 0 {
		b.queue = nil
	}
	return batch
}
