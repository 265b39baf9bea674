package bodies

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// maxPendingBytes bounds the bodies that are being written or synced.
const maxPendingBytes = 512 << 20

// Body is one body to write, and the outcome.
type Body struct {
	// Data and then Trailer are stored contiguously. A body without Data is skipped.
	Data, Trailer []byte

	// File is zero unless the body is durable at Offset.
	File   FileID
	Offset int64
	// Err is then ErrFull or ErrUnavailable.
	Err error
	// IsUsed is for the caller to set, once a committed record refers to the body.
	IsUsed bool

	// attempt is nil unless the body has been queued for a disk that has not failed it.
	attempt *attempt
	// failedDisks are not tried again.
	failedDisks []*disk
}

func (b *Body) getSize() int64 { return int64(len(b.Data) + len(b.Trailer)) }

// attempt is the write of one body to one disk. It waits in the disk's queue, and then belongs to a round.
// The mutex of the Set guards the fields that change.
type attempt struct {
	data, trailer []byte
	target        Disk
	// writer and offset are set when a round begins. The range is pending from then on.
	writer *writer
	offset int64
	// isAbandoned means that the round releases the range.
	isFinished, isAbandoned bool
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func (a *attempt) getSize() int64 { return int64(len(a.data) + len(a.trailer)) }

// Batch is bodies that share their syncs.
type Batch []Body

// Write makes each body of batch durable, on another disk if one fails or stalls. Its error is
// ErrNoDisk, ErrOverloaded, or that of ctx or Options.Running. In any case the caller must call Release.
// A write that Write has stopped waiting for may still read its body, into a range that stays unused.
func (s *Set) Write(ctx context.Context, batch Batch) error {
	s.measureCandidates()
	for {
		if isDone, err := s.queueBodies(batch); isDone || err != nil {
			return err
		}
		if isDone, err := s.waitForAttempts(ctx, batch); isDone || err != nil {
			return err
		}
		s.MeasureAllSpace()
	}
}

// queueBodies gives an attempt to each body that lacks an outcome. isDone means that there was none.
func (s *Set) queueBodies(batch Batch) (isDone bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var targets []*disk
	// The rounds begin last, so that they take whole batches.
	defer func() {
		for _, d := range targets {
			s.startRoundsLocked(d)
		}
	}()
	for index := range batch {
		b := &batch[index]
		if len(b.Data) == 0 || b.attempt != nil || b.Err != nil {
			continue
		}
		switch target, err := s.assignDiskLocked(b.getSize(), b.failedDisks); {
		case errors.Is(err, ErrFull), errors.Is(err, ErrUnavailable):
			b.Err = err
		case err != nil:
			return false, err
		default:
			d := target.disk
			b.attempt = &attempt{data: b.Data, trailer: b.Trailer, target: target, done: make(chan struct{})}
			d.queue, d.queuedBytes = append(d.queue, b.attempt), d.queuedBytes+b.getSize()
			if !slices.Contains(targets, d) {
				targets = append(targets, d)
			}
		}
	}
	return len(targets) == 0, nil
}

// waitForAttempts reports whether all bodies have an outcome. The others must be queued again.
func (s *Set) waitForAttempts(ctx context.Context, batch Batch) (isDone bool, err error) {
	isDone = true
	for index := range batch {
		b, a := &batch[index], batch[index].attempt
		if a == nil {
			continue
		}
		err := waitForDisk(ctx, s, a.target.directory, CallWrite, a.done)
		if err == nil && a.err == nil {
			b.File, b.Offset = a.writer.file.id, a.offset
			continue
		}
		if cause := cmp.Or(ctx.Err(), context.Cause(s.options.Running)); cause != nil {
			return false, cause
		}
		isDone, b.failedDisks = false, append(b.failedDisks, a.target.disk)
		s.releaseBody(b)
	}
	return isDone, nil
}

// Release ends the protection of batch. The caller has reported the usage of the bodies
// that it committed, and the others are reclaimed. It must not release a body whose commit
// may yet be found in the log.
func (s *Set) Release(batch Batch) {
	for index := range batch {
		if b := &batch[index]; b.attempt != nil {
			s.releaseBody(b)
		}
	}
}

func (s *Set) releaseBody(b *Body) {
	a, d := b.attempt, b.attempt.target.disk
	b.attempt = nil
	s.mutex.Lock()
	w, isFinished := a.writer, a.isFinished
	a.isAbandoned = !isFinished
	if w == nil && !isFinished {
		index := slices.Index(d.queue, a)
		d.queue, d.queuedBytes = slices.Delete(d.queue, index, index+1), d.queuedBytes-a.getSize()
		s.addPendingLocked(d, -a.getSize())
	}
	s.mutex.Unlock()
	if w != nil && isFinished {
		s.updateWriter(w, func() { s.releaseRangeLocked(a, b.IsUsed) })
	}
}

// releaseRangeLocked ends the time in which the range of a is pending.
func (s *Set) releaseRangeLocked(a *attempt, isUsed bool) {
	w := a.writer
	index := slices.Index(w.pendingOffsets, a.offset)
	w.pendingOffsets = slices.Delete(w.pendingOffsets, index, index+1)
	if !isUsed {
		s.markDirtyLocked(w.file, Range{a.offset, AlignUp(a.offset + a.getSize())})
	}
}
