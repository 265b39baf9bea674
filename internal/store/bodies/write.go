package bodies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/store/filesystem"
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

	writer *writer
	round  *syncRound
	// failedDisks are not tried again.
	failedDisks []*disk
}

func (b *Body) getSize() int64 { return int64(len(b.Data) + len(b.Trailer)) }

// Batch is bodies that share their syncs.
type Batch []Body

// Write makes each body of batch durable, on another disk if one fails or stalls. Its error is
// ErrNoDisk, ErrOverloaded, or that of ctx or Options.Running. In any case the caller must call Release.
func (s *Set) Write(ctx context.Context, batch Batch) error {
	for isDone := false; !isDone; {
		var err error
		for index := 0; index < len(batch) && err == nil; index++ {
			err = s.appendBody(ctx, &batch[index])
		}
		// Even after an error, since bytes are pending until their sync.
		for index := range batch {
			if b := &batch[index]; b.round != nil {
				s.startSync(b.writer)
			}
		}
		if err != nil {
			return err
		}
		if isDone, err = s.waitForSyncs(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// appendBody writes b unless it has an outcome, and assigns it to a sync round.
func (s *Set) appendBody(ctx context.Context, b *Body) error {
	for len(b.Data) > 0 && b.writer == nil && b.Err == nil {
		d, err := s.assignDisk(b.getSize(), b.failedDisks)
		if errors.Is(err, ErrFull) || errors.Is(err, ErrUnavailable) {
			b.Err = err
			return nil
		} else if err != nil {
			return err
		}
		if err = s.appendUnlessStalled(ctx, d, b); err == nil {
			return nil
		} else if err := s.getEndCause(ctx); err != nil {
			return err
		}
		b.failedDisks = append(b.failedDisks, d.disk)
	}
	return nil
}

func (s *Set) getEndCause(ctx context.Context) error {
	return cmp.Or(ctx.Err(), context.Cause(s.options.Running))
}

// appendUnlessStalled appends b to d, to which assignDisk has assigned it. An abandoned write only fills a range that stays unused.
func (s *Set) appendUnlessStalled(ctx context.Context, d Disk, b *Body) error {
	size, written := b.getSize(), &Body{Data: b.Data, Trailer: b.Trailer}
	finish := func(err error) {
		if err != nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.addPendingLocked(d.disk, -size)
		}
	}
	if err := waitForDisk(ctx, s, d.directory, CallWrite, d.disk.writerSlots); err != nil {
		finish(err)
		return err
	}
	_, err := Run(s, d, Call[any]{
		Kind: CallWrite, Run: func() (any, error) { return nil, s.appendToDisk(d.disk, written) },
		Discard: func(_ any, err error) {
			d.disk.writerSlots <- struct{}{}
			if finish(err); err == nil {
				s.startSync(written.writer)
				s.releaseBody(written)
			}
		},
	})
	if errors.Is(err, ErrStalled) {
		return err
	}
	d.disk.writerSlots <- struct{}{}
	finish(err)
	b.writer, b.Offset, b.round = written.writer, written.Offset, written.round
	return err
}

func (s *Set) appendToDisk(d *disk, b *Body) error {
	w, offset, err := s.reserveRange(d, b.getSize())
	if err != nil {
		return err
	}
	if w.handle == nil {
		err = s.createFile(w)
	}
	if err == nil {
		err = s.writeInPieces(w, b.Data, offset)
	}
	if err == nil {
		_, err = w.handle.WriteAt(b.Trailer, offset+int64(len(b.Data)))
	}
	if err == nil && w.separatesExtents {
		err = allocateExtent(w.handle, Range{offset, AlignUp(offset + b.getSize())})
	}
	if err != nil {
		s.handleWriteError(d, fmt.Errorf("write %s: %w", w.file.id, err))
	}
	b.writer, b.Offset = w, offset
	s.updateWriter(w, func() {
		w.isBusy, w.isSealed = false, w.isSealed || err != nil
		if err == nil {
			b.round = w.joinSync(b.getSize())
			s.counters.WrittenBytes += uint64(b.getSize())
		}
	})
	if err != nil {
		s.releaseBody(b)
	}
	return err
}

// writeInPieces lets reads reach the disk between the pieces of data. All members write a body at the same time,
// so no choice among the copies avoids the wait behind a large one (journal/cold-reads.md).
func (s *Set) writeInPieces(w *writer, data []byte, offset int64) error {
	for {
		length := int64(len(data))
		if s.options.GetPieceBytes != nil {
			length = min(length, cmp.Or(s.options.GetPieceBytes(w.file.disk.number), length))
		}
		if _, err := w.handle.WriteAt(data[:length], offset); err != nil || length == int64(len(data)) {
			return err
		}
		// The kernel reports a lost page once to each descriptor, and w.handle needs that report for its sync.
		if reader, _, err := s.openReader(w.file.id); err == nil {
			_ = filesystem.WaitForWriteback(reader, offset, offset+length)
			reader.Release()
		}
		data, offset = data[length:], offset+length
	}
}

// waitForSyncs reports whether all bodies have an outcome. The others must be written again.
func (s *Set) waitForSyncs(ctx context.Context, batch Batch) (isDone bool, err error) {
	isDone = true
	for index := range batch {
		b := &batch[index]
		if b.round == nil {
			continue
		}
		err := waitForDisk(ctx, s, b.writer.directory, CallWrite, b.round.done)
		if cause := s.getEndCause(ctx); err != nil && cause != nil {
			return false, cause
		}
		if err == nil && b.round.err == nil {
			b.File, b.round = b.writer.file.id, nil
			continue
		}
		isDone, b.failedDisks = false, append(b.failedDisks, b.writer.file.disk)
		s.releaseBody(b)
	}
	return isDone, nil
}

// Release ends the protection of batch. The caller has reported the usage of the bodies
// that it committed, and the others are reclaimed. It must not release a body whose commit
// may yet be found in the log.
func (s *Set) Release(batch Batch) {
	for index := range batch {
		if b := &batch[index]; b.writer != nil {
			s.releaseBody(b)
		}
	}
}

func (s *Set) releaseBody(b *Body) {
	w := b.writer
	s.updateWriter(w, func() {
		index := slices.Index(w.pendingOffsets, b.Offset)
		w.pendingOffsets = slices.Delete(w.pendingOffsets, index, index+1)
		if !b.IsUsed {
			s.markDirtyLocked(w.file, Range{b.Offset, AlignUp(b.Offset + b.getSize())})
		}
	})
	b.writer, b.round = nil, nil
}
