package quorum

import "sync"

const maxBatchSize = 512

// batcher runs one batch at a time. What arrives meanwhile forms the next one,
// so batches grow with load, and no caller waits for a timer (journal/batching.md).
type batcher[T any] struct {
	pool *workerPool
	run  func(batch []T)

	mutex   sync.Mutex
	queue   []T
	running bool
	// lastSize is that of the latest batch.
	lastSize int
}

// add never refuses: each element has a caller, and admission bounds those.
func (b *batcher[T]) add(element T) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queue == nil {
		b.queue = make([]T, 0, 2*b.lastSize)
	}
	b.queue = append(b.queue, element)
	if !b.running {
		b.running = true
		b.pool.start(b.dispatch)
	}
}

func (b *batcher[T]) dispatch() {
	for batch := b.takeBatch(); len(batch) > 0; batch = b.takeBatch() {
		b.run(batch)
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
