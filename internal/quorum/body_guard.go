package quorum

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// readBudgetBytes bounds the buffers of reads that return to a slow disk because the peers are slow too.
	readBudgetBytes = record.MaxBodySize
	// maxPrefetchCalls bounds the threads that are submitting prefetches to one disk.
	maxPrefetchCalls = 8
)

// bodyGuard guards the body reads of one disk, so that a slow disk affects no other.
type bodyGuard struct {
	diskGuard
	disk replica.DiskNumber
	// Reads above chunkSize have their own budget, which one of them can fill.
	smallReadBudget, largeReadBudget *semaphore.Weighted
	prefetchCallCount                atomic.Int32
}

// getReadBudget returns a cost with a lower bound, so that readBudgetBytes enforces maxDiskCalls too.
func (g *bodyGuard) getReadBudget(length int64) (budget *semaphore.Weighted, cost int64) {
	if length > chunkSize {
		return g.largeReadBudget, length
	}
	return g.smallReadBudget, max(length, readBudgetBytes/maxDiskCalls)
}

// bodyGuardTable has a guard for each disk that has been read. That of disk 0 is for the log and all blobs.
type bodyGuardTable struct {
	pool *workerPool
	// mutex serializes the replacements of guards.
	mutex  sync.Mutex
	guards atomic.Pointer[[]*bodyGuard]
}

func (t *bodyGuardTable) getAll() []*bodyGuard {
	if guards := t.guards.Load(); guards != nil {
		return *guards
	}
	return nil
}

func (t *bodyGuardTable) findGuard(disk replica.DiskNumber) *bodyGuard {
	for _, guard := range t.getAll() {
		if guard.disk == disk {
			return guard
		}
	}
	return nil
}

// getGuard creates the guard of disk on first use.
func (t *bodyGuardTable) getGuard(disk replica.DiskNumber) *bodyGuard {
	if guard := t.findGuard(disk); guard != nil {
		return guard
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	guard := t.findGuard(disk)
	if guard == nil {
		guard = &bodyGuard{
			diskGuard: diskGuard{pool: t.pool}, disk: disk,
			smallReadBudget: semaphore.NewWeighted(readBudgetBytes), largeReadBudget: semaphore.NewWeighted(readBudgetBytes),
		}
		t.guards.Store(new(append(slices.Clip(t.getAll()), guard)))
	}
	return guard
}

func (t *bodyGuardTable) countBypasses() (count uint64) {
	for _, guard := range t.getAll() {
		count += guard.bypassCount.Load()
	}
	return count
}

func (c *Coordinator) getBodyGuard(entry *replica.LocalEntry) *bodyGuard {
	return c.bodyGuards.getGuard(c.cluster.Local.GetBodyDisk(entry))
}
