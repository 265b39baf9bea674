package testcluster

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// diskQueue delays the reads, writes and syncs of all of a node's disks, which run one at a time.
type diskQueue struct {
	mutex sync.Mutex
	// healed is nil unless the disks are slow.
	healed        chan struct{}
	operationTime time.Duration
	idleAt        time.Time
	waitingCount  int
}

// SlowDisk makes each read, write and sync take operationTime, after those before it, until HealDisk.
// No page cache answers reads. A crash ends the waits of its process.
func (n *Node) SlowDisk(operationTime time.Duration) {
	q := &n.diskQueue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.healed == nil {
		q.healed, q.idleAt = make(chan struct{}), time.Time{}
	}
	q.operationTime = operationTime
}

// HangDisk is SlowDisk with operations that never end.
func (n *Node) HangDisk() { n.SlowDisk(math.MaxInt32 * time.Millisecond) }

// HealDisk undoes SlowDisk, also for the operations that are waiting.
func (n *Node) HealDisk() {
	q := &n.diskQueue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.healed != nil {
		close(q.healed)
		q.healed = nil
	}
}

// CountWaitingDiskOperations returns how many threads a real process would have in its slow disks.
func (n *Node) CountWaitingDiskOperations() int {
	n.diskQueue.mutex.Lock()
	defer n.diskQueue.mutex.Unlock()
	return n.diskQueue.waitingCount
}

func (q *diskQueue) delayOperation(ctx context.Context, operation errorfs.Op) {
	switch operation.Kind {
	case errorfs.OpFileReadAt, errorfs.OpFileWriteAt, errorfs.OpFileSyncData:
	default:
		// Pebble holds mutexes during the others, and a wait for a mutex stops virtual time.
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	healed := q.healed
	if healed == nil {
		return
	}
	delay := max(0, time.Until(q.idleAt)) + q.operationTime
	q.idleAt = time.Now().Add(min(delay, math.MaxInt64/2))
	q.waitingCount++
	q.mutex.Unlock()
	select {
	case <-time.After(delay):
	case <-healed:
	case <-ctx.Done():
	}
	q.mutex.Lock()
	q.waitingCount--
}
