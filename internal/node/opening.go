package node

import (
	"time"

	"plenum/internal/scheduler"
	"plenum/internal/store"
)

// rebuildGrace is how long a node keeps its ports closed for the rebuild of its index. It spares a small store the second
// start of the layers above it.
const rebuildGrace = 500 * time.Millisecond

// opening is a call of store.Open, during which the node may serve through its peers.
type opening struct {
	scheduler *scheduler.Scheduler
	// store and err are set when done is closed.
	store *store.Store
	err   error
	done  chan struct{}
}

// beginOpening returns when open has returned, or with a substitute for the store if it is rebuilding the index.
func beginOpening(
	nodeScheduler *scheduler.Scheduler, open func(onRebuild func(*store.Store)) (*store.Store, error),
) (_ *opening, substitute *store.Store) {
	o, substitutes := &opening{scheduler: nodeScheduler, done: make(chan struct{})}, make(chan *store.Store, 1)
	graceEnd := time.After(rebuildGrace)
	go func() {
		defer close(o.done)
		o.store, o.err = open(func(substitute *store.Store) {
			select {
			case substitutes <- substitute:
			default: // Open has begun again.
			}
		})
	}()
	select {
	case <-o.done:
		return o, nil
	case substitute = <-substitutes:
	}
	select {
	case <-o.done:
		return o, nil
	case <-graceEnd:
		return o, substitute
	}
}

func (o *opening) isDone() bool {
	select {
	case <-o.done:
		return true
	default:
		return false
	}
}

// abandon closes the store when it has been opened. The process may exit before, and the next start then repeats the rebuild.
func (o *opening) abandon() {
	go func() {
		if <-o.done; o.err == nil {
			_ = o.store.Close() // It has served nothing.
		}
	}()
}
