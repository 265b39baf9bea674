package bodies

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"plenum/internal/store/filesystem"
)

const (
	// largeRoundBytes take about as long to write as a sync does. Fewer bytes wait for a small round to end, and
	// then share the next one. No body waits for a large round while its disk may have another writer.
	largeRoundBytes = 1 << 20
	// maxRoundBytes bounds the bodies of a round, unless it has only one.
	maxRoundBytes = 2 << 20
	// evictionStep is the unit in which synced bodies leave the page cache. It is a multiple of the kernel's largest
	// folio, which could not be evicted in part. The last whole step stays, for the readers of new tiles.
	evictionStep = 4 << 20
)

// round is consecutive bodies of one file, which one goroutine writes and then syncs. See journal/write-path.md.
type round struct {
	writer   *writer
	attempts []*attempt
	// size is that of the attempts, and extent includes their alignment.
	size   int64
	extent Range
	// endCall ends the CallWrite that keeps the disk locked.
	endCall func()
}

// startRoundsLocked starts the rounds of d that are due.
func (s *Set) startRoundsLocked(d *disk) {
	for r := s.takeRoundLocked(d); r != nil; r = s.takeRoundLocked(d) {
		s.goroutines.Go(func() {
			for next := r; next != nil; {
				next = s.runRound(next)
			}
		})
	}
}

// takeRoundLocked returns the first attempts in the queue of d, or nil if no round is due.
func (s *Set) takeRoundLocked(d *disk) *round {
	if len(d.queue) == 0 || d.roundCount >= s.options.WritersPerDisk || d.smallRoundCount > 0 && d.queuedBytes < largeRoundBytes {
		return nil
	}
	w := s.acquireWriterLocked(d)
	if w == nil {
		for _, a := range d.queue {
			a.isFinished, a.err = true, ErrUnavailable
			close(a.done)
		}
		s.addPendingLocked(d, -d.queuedBytes)
		d.queue, d.queuedBytes = nil, 0
		return nil
	}
	r := &round{writer: w, extent: Range{Start: w.end}, endCall: w.directory.calls.begin(CallWrite)}
	for _, a := range d.queue {
		if w.isSealed || r.size > 0 && w.end-r.extent.Start+a.getSize() > maxRoundBytes {
			break
		}
		w.reserveRangeLocked(a)
		r.attempts, r.size, r.extent.End = append(r.attempts, a), r.size+a.getSize(), w.end
	}
	d.queue, d.queuedBytes = slices.Delete(d.queue, 0, len(r.attempts)), d.queuedBytes-r.size
	r.countLocked(1)
	return r
}

// countLocked adds change to the running rounds of the disk of r.
func (r *round) countLocked(change int) {
	d := r.writer.file.disk
	if d.roundCount += change; r.size < largeRoundBytes {
		d.smallRoundCount += change
	}
}

// runRound returns the round that its goroutine runs next, or nil.
func (s *Set) runRound(r *round) (next *round) {
	w, d := r.writer, r.writer.file.disk
	err := s.storeRound(r)
	s.updateWriter(w, func() {
		if err == nil && w.file.isLost() {
			err = ErrLost
		}
		for _, a := range r.attempts {
			if a.isFinished, a.err = true, err; a.isAbandoned {
				s.releaseRangeLocked(a, false)
			}
		}
		if err == nil {
			s.counters.WrittenBytes += uint64(r.size)
			s.counters.Syncs++
		}
		s.addPendingLocked(d, -r.size)
		d.syncCount++
		w.isBusy, w.isSealed = false, w.isSealed || err != nil
		r.countLocked(-1)
		next = s.takeRoundLocked(d)
		s.startRoundsLocked(d)
	})
	for _, a := range r.attempts {
		close(a.done)
	}
	return next
}

// storeRound makes the bodies of r durable.
func (s *Set) storeRound(r *round) (err error) {
	w, d := r.writer, r.writer.file.disk
	defer r.endCall()
	if w.directory == s.directories[0] { // The lock of the data directory covers it, so Close must wait for its writes.
		err = s.writeInDataDirectory(func() error { return s.writeRound(r) })
	} else {
		err = s.writeRound(r)
	}
	if err != nil {
		s.handleWriteError(d, fmt.Errorf("write %s: %w", w.file.id, err))
		return err
	}
	if err := w.handle.SyncData(); err != nil {
		s.handleWriteError(d, fmt.Errorf("sync %s: %w", w.file.id, err))
		return err
	}
	if w.inode != (filesystem.Inode{}) && filesystem.GetInode(s.options.FS, w.path) != w.inode {
		// The file or its disk has been removed or replaced, so no later open finds these bodies.
		s.checkIdentity(d)
		return ErrLost
	}
	if end := r.extent.End - r.extent.End%evictionStep - evictionStep; end > w.evictedEnd && !w.isDirect {
		filesystem.EvictRange(w.handle, w.evictedEnd, end)
		w.evictedEnd = end
	}
	return nil
}

// writeRound lets reads reach the disk between the pieces of a large body. All members write a body at the same time,
// so no choice among the copies avoids the wait behind it (journal/cold-reads.md).
func (s *Set) writeRound(r *round) error {
	w := r.writer
	if w.handle == nil {
		if err := s.createFile(w); err != nil {
			return err
		}
	}
	pieceBytes := int64(math.MaxInt64)
	if s.options.GetPieceBytes != nil {
		pieceBytes = cmp.Or(s.options.GetPieceBytes(w.file.disk.number), pieceBytes)
	}
	if w.isDirect {
		return r.writeDirectly(pieceBytes)
	}
	for _, a := range r.attempts {
		if err := s.writeBuffered(a, pieceBytes); err != nil {
			return err
		}
	}
	return nil
}

// padding fills the last block of a body.
var padding [Alignment]byte

func (r *round) writeDirectly(pieceBytes int64) error {
	parts := make([][]byte, 0, 3*len(r.attempts))
	for _, a := range r.attempts {
		parts = append(parts, a.data, a.trailer, padding[:AlignUp(a.getSize())-a.getSize()])
	}
	return filesystem.WriteDirectly(r.writer.handle, r.extent.Start, parts, min(pieceBytes, r.extent.End-r.extent.Start))
}

func (s *Set) writeBuffered(a *attempt, pieceBytes int64) error {
	w, data, offset := a.writer, a.data, a.offset
	for ; int64(len(data)) > pieceBytes; data, offset = data[pieceBytes:], offset+pieceBytes {
		if _, err := w.handle.WriteAt(data[:pieceBytes], offset); err != nil {
			return err
		}
		// The kernel reports a lost page once to each descriptor, and w.handle needs that report for its sync.
		if reader, _, err := s.openReader(w.file.id); err == nil {
			_ = filesystem.WaitForWriteback(reader, offset, offset+pieceBytes)
			reader.Release()
		}
	}
	_, err := w.handle.WriteAt(data, offset)
	if err == nil {
		_, err = w.handle.WriteAt(a.trailer, offset+int64(len(data)))
	}
	if err == nil && w.separatesExtents {
		err = allocateExtent(w.handle, Range{a.offset, AlignUp(a.offset + a.getSize())})
	}
	return err
}
