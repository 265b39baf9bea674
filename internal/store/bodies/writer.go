package bodies

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"plenum/internal/replica"
	"plenum/internal/store/filesystem"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minFilesPerDisk limits the size of a file on a small disk.
	minFilesPerDisk = 64
	// evictionStep is the unit in which synced bodies leave the page cache. It is a multiple of the kernel's largest
	// folio, which could not be evicted in part. The last whole step stays, for the readers of new tiles.
	evictionStep = 4 << 20
)

// writer appends to one file. The kernel serializes the writes to a file, so a disk has several.
type writer struct {
	file      *file
	directory *directory
	path      string
	// These are set by the first body's goroutine, while isBusy.
	handle           vfs.File
	inode            filesystem.Inode
	separatesExtents bool
	// end is the offset of the next body. pendingOffsets are ascending.
	end            int64
	pendingOffsets []int64
	// A sealed writer takes no more bodies, and closes once it is idle.
	isBusy, isSealed, isSyncing bool
	// nextRound has the bodies for which no sync has begun.
	nextRound *syncRound
	syncError error
	// evictedEnd is used only while isSyncing.
	evictedEnd int64
}

// syncRound is one sync, which all bodies that were written before it began share.
type syncRound struct {
	// end is the offset after its last body.
	size, end int64
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// reserveRange returns a writer, which it makes busy, and a pending range of its file.
// The caller has one of the disk's writerSlots.
func (s *Set) reserveRange(d *disk, size int64) (w *writer, offset int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastSequence := max(d.lastSequence, s.sequenceFloor)
	if d.directory == nil || lastSequence == math.MaxUint32 {
		return nil, 0, ErrUnavailable
	}
	if w = d.selectWriter(); w == nil {
		f := s.getFileLocked(makeFileID(d.number, lastSequence+1))
		w = &writer{file: f, directory: d.directory, path: s.getPath(d.directory.path, f.id)}
		f.writer, d.writers = w, append(d.writers, w)
	}
	maxBytes := s.options.FileBytes
	if d.space.totalBytes > 0 {
		maxBytes = min(maxBytes, d.space.totalBytes/minFilesPerDisk)
	}
	offset, w.end = w.end, AlignUp(w.end+size)
	w.pendingOffsets = append(w.pendingOffsets, offset)
	w.isBusy, w.isSealed = true, w.end >= maxBytes
	return w, offset, nil
}

// selectWriter returns the first writer that is not busy, or nil.
func (d *disk) selectWriter() *writer {
	for _, w := range d.writers {
		if !w.isBusy && !w.isSealed {
			return w
		}
	}
	return nil
}

// createFile durably creates the file of w, and checks that it can be reclaimed.
func (s *Set) createFile(w *writer) error {
	files := s.options.FS
	if s.reserveSequence(w.file.id.getSequence()) != nil {
		return ErrUnavailable // The cause is not on this disk.
	}
	if err := s.confirmDisk(w.file.disk, files.PathDir(w.path)); err != nil {
		return err
	}
	handle, err := files.Create(w.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.handle, w.separatesExtents = handle, freesOnlyWholeExtents(handle)
	if w.separatesExtents {
		_ = markSeparated(handle) // Without the mark, the file is rewritten once.
	}
	// An unmount since confirmDisk would have put the file in the mount point.
	if err := s.confirmInode(w.file.disk, files.PathDir(w.path)); err != nil {
		return err
	}
	if handle.Fd() != vfs.InvalidFd {
		w.inode = filesystem.GetOpenInode(handle)
		if err := punchHole(files, w.path, handle, Range{0, Alignment}); err != nil {
			return err
		}
	}
	return filesystem.SyncDirectory(files, files.PathDir(w.path))
}

// handleWriteError decides what an error of a write or sync says about its disk.
func (s *Set) handleWriteError(d *disk, err error) {
	switch {
	case filesystem.IsTransient(err), errors.Is(err, ErrUnavailable):
	case errors.Is(err, errLeft):
		s.unmount(d, replica.DiskMissing, err)
	case filesystem.IsNoSpace(err):
		s.mutex.Lock()
		defer s.mutex.Unlock()
		d.lastNoSpace = time.Now()
	case errors.Is(err, errors.ErrUnsupported) && d.number == DefaultDiskNumber:
		s.options.Logger.Warn("the file system cannot free parts of files, so all bodies go to the log", "error", err)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		d.lacksHoles = true
	default:
		s.checkIdentity(d) // A disk that is only unmounted may come back.
		s.failDisk(d, err)
	}
}

// updateWriter runs update under the mutex, and closes w if that leaves it sealed and idle.
func (s *Set) updateWriter(w *writer, update func()) {
	f := w.file
	s.mutex.Lock()
	update()
	isIdle := !w.isBusy && !w.isSyncing && w.nextRound == nil && len(w.pendingOffsets) == 0
	mustClose := w.isSealed && isIdle && f.writer == w
	if mustClose {
		f.disk.writers = slices.DeleteFunc(f.disk.writers, func(other *writer) bool { return other == w })
		s.markDirtyLocked(f, wholeFile) // The holes of an open file have not been synced.
		s.updateFileLocked(f, func() { f.writer = nil })
	}
	s.mutex.Unlock()
	if mustClose && w.handle != nil {
		_ = w.handle.Close() // Every body that counts has been synced.
	}
}

// joinSync adds size written bytes to the next sync. The caller holds the mutex.
func (w *writer) joinSync(size int64) *syncRound {
	if w.nextRound == nil {
		w.nextRound = &syncRound{done: make(chan struct{})}
	}
	w.nextRound.size, w.nextRound.end = w.nextRound.size+size, w.end
	return w.nextRound
}

// startSync makes sure that the next round of w runs.
func (s *Set) startSync(w *writer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if round := w.nextRound; round != nil && !w.isSyncing {
		w.isSyncing, w.nextRound = true, nil
		s.goroutines.Go(func() { s.runSyncs(w, round) })
	}
}

// runSyncs runs round, and then the rounds that have formed meanwhile.
func (s *Set) runSyncs(w *writer, round *syncRound) {
	d := w.file.disk
	for round != nil {
		endCall := w.directory.calls.begin(CallWrite)
		// The kernel reports a lost page once, perhaps to the round before that of its body.
		if w.syncError == nil {
			if err := w.handle.SyncData(); err != nil {
				w.syncError = fmt.Errorf("sync %s: %w", w.file.id, err)
				s.handleWriteError(d, w.syncError)
			} else if w.inode != (filesystem.Inode{}) && filesystem.GetInode(s.options.FS, w.path) != w.inode {
				// The file or its disk has been removed or replaced, so no later open finds these bodies.
				w.syncError = ErrLost
				s.checkIdentity(d)
			}
		}
		if end := round.end - round.end%evictionStep - evictionStep; end > w.evictedEnd {
			filesystem.EvictRange(w.handle, w.evictedEnd, end)
			w.evictedEnd = end
		}
		endCall()
		finished := round
		s.updateWriter(w, func() {
			finished.err = w.syncError
			if finished.err == nil && w.file.isLost() {
				finished.err = ErrLost
			}
			s.addPendingLocked(d, -finished.size)
			d.syncCount++
			s.counters.Syncs++
			round, w.nextRound = w.nextRound, nil
			w.isSyncing, w.isSealed = round != nil, w.isSealed || finished.err != nil
		})
		close(finished.done)
	}
}
