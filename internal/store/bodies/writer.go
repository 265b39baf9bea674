package bodies

import (
	"errors"
	"math"
	"slices"
	"time"

	"plenum/internal/replica"
	"plenum/internal/store/filesystem"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minFilesPerDisk limits the size of a file on a small disk.
const minFilesPerDisk = 64

// writer appends to one file, a round at a time. The kernel serializes the writes to a file, so a disk has several.
type writer struct {
	file      *file
	directory *directory
	path      string
	// maxBytes is the size at which the file is sealed.
	maxBytes int64
	// These belong to the goroutine that has set isBusy.
	handle                     vfs.File
	inode                      filesystem.Inode
	separatesExtents, isDirect bool
	evictedEnd                 int64
	// end is the offset of the next body. pendingOffsets are ascending.
	end            int64
	pendingOffsets []int64
	// A sealed writer takes no more bodies, and closes once it is idle.
	isBusy, isSealed bool
}

// acquireWriterLocked returns the first writer of d that is neither busy nor sealed, or a new one, and makes it busy.
// It returns nil if d takes no more writes.
func (s *Set) acquireWriterLocked(d *disk) *writer {
	lastSequence := max(d.lastSequence, s.sequenceFloor)
	if d.directory == nil || s.options.Running.Err() != nil || lastSequence == math.MaxUint32 {
		return nil
	}
	index := slices.IndexFunc(d.writers, func(w *writer) bool { return !w.isBusy && !w.isSealed })
	if index < 0 {
		f := s.getFileLocked(makeFileID(d.number, lastSequence+1))
		f.writer = &writer{file: f, directory: d.directory, path: s.getPath(d.directory.path, f.id), maxBytes: s.options.FileBytes}
		if d.space.totalBytes > 0 {
			f.writer.maxBytes = min(s.options.FileBytes, d.space.totalBytes/minFilesPerDisk)
		}
		index, d.writers = len(d.writers), append(d.writers, f.writer)
	}
	d.writers[index].isBusy = true
	return d.writers[index]
}

// reserveRangeLocked gives a the next range of the file of w, and seals w if that fills the file.
func (w *writer) reserveRangeLocked(a *attempt) {
	a.writer, a.offset, w.end = w, w.end, AlignUp(w.end+a.getSize())
	w.pendingOffsets, w.isSealed = append(w.pendingOffsets, a.offset), w.end >= w.maxBytes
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
		w.isDirect = !w.separatesExtents && filesystem.EnableDirectWrites(handle, w.maxBytes)
	}
	return filesystem.SyncDirectory(files, files.PathDir(w.path))
}

// handleWriteError decides what an error of a write or sync says about its disk.
func (s *Set) handleWriteError(d *disk, err error) {
	switch {
	case filesystem.IsTransient(err), errors.Is(err, ErrUnavailable), errors.Is(err, errClosed):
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
	isIdle := !w.isBusy && len(w.pendingOffsets) == 0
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
