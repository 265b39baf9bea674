package bodies

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"plenum/internal/replica"
)

// A system call cannot be interrupted. Each access to a configured disk therefore has a goroutine of its own, which
// its caller can abandon, and which holds nothing that another disk needs. See journal/hung-disks.md.

// stallPollInterval is how often a caller that waits for a disk considers abandoning its call.
const stallPollInterval = time.Second

// ErrStalled means that a call has been refused or abandoned, and says nothing about the content of its disk.
// Peers get it as replica.ErrOverloaded.
var ErrStalled error = stallError{}

type stallError struct{}

func (stallError) Error() string {
	return fmt.Sprintf("a call to the body disk has not returned for %s", hangTimeout)
}

func (stallError) Unwrap() error { return replica.ErrOverloaded }

// CallKind selects when a call is abandoned. All are once Options.Running has ended.
type CallKind int

// A directory has stalled for one of the first three kinds while such a call has been pending for hangTimeout.
// The kinds are apart because a frozen file system serves lookups and reads, and a bad sector delays only reads.
const (
	// CallLookup is abandoned or refused while lookups have stalled.
	CallLookup CallKind = iota
	// CallRead is awaited, because only some reads may hang. The disk's read queue bounds their number.
	CallRead
	// CallWrite is abandoned or refused while writes have stalled and another disk takes them.
	CallWrite
	// callReclaim and CallCheck are awaited, and may take any time.
	callReclaim
	CallCheck
	callKindCount
)

var stallNames = [...]string{CallLookup: "a lookup", CallRead: "a read", CallWrite: "a write"}

// callTracker has the pending calls of one directory. No lock is taken under its mutex.
type callTracker struct {
	mutex sync.Mutex
	// startTimes has the time.Time of each call, ascending.
	startTimes [callKindCount]list.List
	// afterChanges run once no call that modifies the disk is pending.
	afterChanges []func()
}

// begin registers a call until end.
func (t *callTracker) begin(kind CallKind) (end func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	element := t.startTimes[kind].PushBack(time.Now())
	return func() {
		t.mutex.Lock()
		t.startTimes[kind].Remove(element)
		t.unlockAndRunDue()
	}
}

func (t *callTracker) hasChangesLocked() bool {
	return t.startTimes[CallWrite].Len()+t.startTimes[callReclaim].Len() > 0
}

func (t *callTracker) unlockAndRunDue() {
	var due []func()
	if !t.hasChangesLocked() {
		due, t.afterChanges = t.afterChanges, nil
	}
	t.mutex.Unlock()
	for _, action := range due {
		action()
	}
}

// runAfterChanges runs action as soon as no call that modifies the disk is pending.
func (t *callTracker) runAfterChanges(action func()) {
	t.mutex.Lock()
	t.afterChanges = append(t.afterChanges, action)
	t.unlockAndRunDue()
}

// hasDeferredAction reports whether an argument of runAfterChanges is waiting.
func (t *callTracker) hasDeferredAction() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.afterChanges) > 0
}

func (t *callTracker) isStalled(kind CallKind) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	oldest := t.startTimes[kind].Front()
	return oldest != nil && time.Since(oldest.Value.(time.Time)) >= hangTimeout
}

// describeStall returns "" unless some kind of call has stalled.
func (t *callTracker) describeStall() string {
	for kind, name := range stallNames {
		if t.isStalled(CallKind(kind)) {
			return fmt.Sprintf("%s has not returned for %s or more", name, hangTimeout)
		}
	}
	return ""
}

func (r *directory) hasStall() bool { return r.calls.describeStall() != "" }

// IsStalled reports whether a call of that kind to d has been pending for hangTimeout.
func (d Disk) IsStalled(kind CallKind) bool { return d.directory.calls.isStalled(kind) }

// BeginRead counts a read of d, which the caller runs itself, as a CallRead until end.
func (d Disk) BeginRead() (end func()) { return d.directory.calls.begin(CallRead) }

// HasStall reports whether d is stalled for any kind of call. It then gets new content last.
func (d Disk) HasStall() bool { return d.directory.hasStall() }

// Call is one access to a disk. An abandoned one goes on, so it must not use the index or the data directory,
// and its caller must not depend on the memory that it writes. Memory that it reads may be reused, if the result is discarded.
type Call[T any] struct {
	Kind CallKind
	Run  func() (T, error)
	// Discard, unless nil, is called if the caller does not get the results: with those of Run once that
	// has returned, or with the zero value and an error if it has not begun.
	Discard func(T, error)
}

// Run returns the results of call, which accesses d, or an ErrStalled error.
func Run[T any](s *Set, d Disk, call Call[T]) (T, error) { return runCall(s, d.directory, call) }

// RunAt is Run for a result of ListDirectories, which need not have a disk.
func RunAt[T any](s *Set, path string, call Call[T]) (T, error) {
	return runCall(s, s.findDirectory(path), call)
}

func runCall[T any](s *Set, r *directory, call Call[T]) (value T, err error) {
	if r == s.directories[0] { // The lock of the data directory covers it, so Close must wait for its calls.
		defer r.calls.begin(call.Kind)()
		return call.Run()
	}
	discard := func(value T, err error) {
		if call.Discard != nil {
			call.Discard(value, err)
		}
	}
	if err := s.checkStall(r, call.Kind); err != nil {
		discard(value, err)
		return value, err
	}
	var result T
	var resultError error
	end, finished := r.calls.begin(call.Kind), make(chan struct{})
	s.goroutines.Go(func() {
		defer close(finished)
		defer end()
		result, resultError = call.Run()
	})
	if err := waitForDisk(context.Background(), s, r, call.Kind, finished); err != nil {
		s.goroutines.Go(func() {
			<-finished
			discard(result, resultError)
		})
		return value, err
	}
	return result, resultError
}

// waitForDisk receives from channel, which depends on calls of that kind to r. Its error comes from ctx or from checkStall.
func waitForDisk(ctx context.Context, s *Set, r *directory, kind CallKind, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	default:
	}
	ticker := time.NewTicker(stallPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-channel:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-s.options.Running.Done():
		case <-ticker.C:
		}
		if err := s.checkStall(r, kind); err != nil {
			return err
		}
	}
}

// stoppedError has the cause for which Options.Running has ended, and matches ErrStalled.
type stoppedError struct{ error }

func (e stoppedError) Unwrap() error { return e.error }

func (stoppedError) Is(target error) bool { return target == ErrStalled }

// checkStall returns an ErrStalled error if a call of that kind to r must be refused or abandoned.
func (s *Set) checkStall(r *directory, kind CallKind) error {
	switch {
	case s.options.Running.Err() != nil:
		return stoppedError{context.Cause(s.options.Running)}
	case kind == CallLookup && r.calls.isStalled(kind), kind == CallWrite && r.calls.isStalled(kind) && s.hasWorkingDisk():
		return fmt.Errorf("%s: %w", r.path, ErrStalled)
	}
	return nil
}

// hasWorkingDisk reports whether a disk without a stall takes new content.
func (s *Set) hasWorkingDisk() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.ContainsFunc(s.directories, func(r *directory) bool {
		return r.isUsable() && !s.isFullLocked(r.disk) && !r.disk.isUnresponsive() && !r.hasStall()
	})
}

// FindDisk returns the mounted disk with that number, which may be DefaultDiskNumber.
func (s *Set) FindDisk(number replica.DiskNumber) (_ Disk, isMounted bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if d := s.disks[uint32(number)]; d != nil && d.directory != nil {
		return d.directory.getDisk(), true
	}
	return Disk{}, false
}

var errClosed = errors.New("the store is closed")

// writeInDataDirectory runs write unless Close has begun, and makes Close wait for it.
func (s *Set) writeInDataDirectory(write func() error) error {
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return errClosed
	}
	s.dataDirectoryWrites.Add(1)
	s.mutex.Unlock()
	defer s.dataDirectoryWrites.Done()
	return write()
}
