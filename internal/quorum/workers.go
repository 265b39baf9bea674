package quorum

import (
	"sync/atomic"

	"plenum/internal/recycle"
)

// maxIdleWorkers covers the concurrent calls of a busy node's rounds and writes.
const maxIdleWorkers = 32

// workerPool starts short tasks on goroutines that have run one before. A new goroutine would
// first have to grow its stack. A task never waits for a worker.
type workerPool struct {
	tasks     chan func()
	closed    <-chan struct{}
	idleCount atomic.Int32
}

func (p *workerPool) start(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *workerPool) runTasks(task func()) {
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
