package admin

import (
	"cmp"
	"context"
	"sync"
	"time"
)

// minRefreshInterval separates the starts of two computations of a sharedResult.
const minRefreshInterval = 250 * time.Millisecond

// sharedResult runs compute for any number of callers, one run at a time and at
// most once per minRefreshInterval.
type sharedResult[T any] struct {
	compute func() T

	mutex sync.Mutex
	// finished is the latest run that has ended, running the one in progress, and
	// next the one that waits for its turn. Each may be nil.
	finished, running, next *computation[T]
}

type computation[T any] struct {
	started time.Time
	done    chan struct{}
	value   T
}

// get returns the result of a run that started at most maxAge before the call.
func (s *sharedResult[T]) get(ctx context.Context, maxAge time.Duration) (value T, err error) {
	run := s.selectRun(maxAge)
	select {
	case <-run.done:
		return run.value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func (s *sharedResult[T]) selectRun(maxAge time.Duration) *computation[T] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, run := range []*computation[T]{s.finished, s.running} {
		if run != nil && time.Since(run.started) < maxAge {
			return run
		}
	}
	if s.next == nil {
		s.next = &computation[T]{done: make(chan struct{})}
		go s.runAfter(cmp.Or(s.running, s.finished), s.next)
	}
	return s.next
}

func (s *sharedResult[T]) runAfter(previous, run *computation[T]) {
	if previous != nil {
		<-previous.done
		time.Sleep(minRefreshInterval - time.Since(previous.started))
	}
	s.mutex.Lock()
	s.running, s.next, run.started = run, nil, time.Now()
	s.mutex.Unlock()
	run.value = s.compute()
	s.mutex.Lock()
	s.finished, s.running = run, nil
	s.mutex.Unlock()
	close(run.done)
}
