package members

import (
	"sync/atomic"

	"plenum/internal/recycle"
)

// maxIdleWorkers covers the concurrent calls of a busy node's rounds and writes.
const maxIdleWorkers = 32

// WorkerPool starts short tasks on goroutines that have run one before. A new goroutine would
// first have to grow its stack. A task never waits for a worker.
type WorkerPool struct {
	tasks     chan func()
	closed    <-chan struct{}
	idleCount atomic.Int32
}

// Start runs task on another goroutine.
func (p *WorkerPool) Start(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *WorkerPool) runTasks(task func()) {
	recycle.GrowStack()
	for task != nil {
		task()
		task = nil
		if p.idleCount.Add(1) <= maxIdleWorkers {
			select {
			case task = <-p.tasks:
			case <-p.closed:
			}
		}
		p.idleCount.Add(-1)
	}
}
