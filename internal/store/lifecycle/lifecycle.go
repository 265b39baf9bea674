// Package lifecycle has what the parts of a store need to stop together and to report stalls.
package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/replica"
)

// Witness is the part of store.Witness that a failure must clear.
type Witness interface{ Store(history uint64) }

// State says whether a store is opening, serving or stopped. Any of its parts may stop it.
type State struct {
	logger *slog.Logger
	// running ends when the store stops. Its cause wraps replica.ErrFailed.
	running context.Context
	stop    context.CancelCauseFunc
	failure atomic.Pointer[error]
	// IsServing is true from the end of Open to the start of Close.
	isServing atomic.Bool

	// mutex orders the changes of the fields above and of the witness. No lock is taken under it.
	mutex   sync.Mutex
	witness Witness
}

// New returns the state of a store that is opening.
func New(logger *slog.Logger, witness Witness) *State {
	s := &State{logger: logger, witness: witness}
	s.running, s.stop = context.WithCancelCause(context.Background())
	return s
}

// Context ends when the store stops.
func (s *State) Context() context.Context { return s.running }

// Err returns why the store stopped, which wraps replica.ErrFailed, or nil.
func (s *State) Err() error { return context.Cause(s.running) }

// Stop stops the store and keeps the witness, as a kill does.
func (s *State) Stop(cause error) { s.stop(fmt.Errorf("%w: %w", replica.ErrFailed, cause)) }

// Fail removes the witness and stops the store, unless it has stopped. It returns Err.
func (s *State) Fail(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.Err() == nil {
		s.logger.Error("store stopped", "error", cause)
		s.failure.Store(&cause)
		s.witness.Store(0)
		s.Stop(cause)
	}
	return s.Err()
}

// GetFailure returns the cause with which Fail stopped the store, or nil.
func (s *State) GetFailure() error {
	if cause := s.failure.Load(); cause != nil {
		return *cause
	}
	return nil
}

// SetWitness stores history in the witness, unless the store has failed.
func (s *State) SetWitness(history uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.GetFailure() == nil {
		s.witness.Store(history)
	}
}

// SetServing marks the end of Open or the start of Close, and returns the previous value.
func (s *State) SetServing(isServing bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isServing.Swap(isServing)
}

// IsServing reports whether Open has ended and Close has not begun.
func (s *State) IsServing() bool { return s.isServing.Load() }

// AbortOpenOrClose calls Stop if one of those is in progress, since neither may wait for
// cause to end, and reports whether it did.
func (s *State) AbortOpenOrClose(cause error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAborted := !s.isServing.Load()
	if isAborted {
		s.Stop(cause)
	}
	return isAborted
}

// LogFailure logs the error of a background operation, unless the store has stopped.
func (s *State) LogFailure(operation string, err error) {
	if err != nil && s.Err() == nil {
		s.logger.Warn(operation+" failed", "error", err)
	}
}

// WaitFor blocks until channel delivers or ctx ends. It fails on a stopped store.
func WaitFor[T any](ctx context.Context, s *State, channel <-chan T) error {
	select {
	case <-channel:
		return s.Err()
	case <-ctx.Done():
		return errors.Join(ctx.Err(), s.Err())
	case <-s.running.Done():
		return s.Err()
	}
}

// Sleep is WaitFor with a timer.
func (s *State) Sleep(ctx context.Context, duration time.Duration) error {
	return WaitFor(ctx, s, time.After(duration))
}

// Acquire takes a one-element semaphore, which the caller releases by receiving.
func (s *State) Acquire(ctx context.Context, semaphore chan<- struct{}) error {
	select {
	case semaphore <- struct{}{}:
		return nil
	case <-ctx.Done():
		return errors.Join(ctx.Err(), s.Err())
	case <-s.running.Done():
		return s.Err()
	}
}

// Notify wakes the receiver of a one-element channel.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
