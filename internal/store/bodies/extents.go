package bodies

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"plenum/internal/store/filesystem"
)

// Btrfs frees an extent only when no part of it is in use, so each body gets its own. A file that lacks the
// mark for that is rewritten once (journal/bug-deletes-free-little-on-btrfs.md).

const (
	// separationAttribute has the number and birth time of the inode in which each body has its own extent. A copy has another inode.
	separationAttribute = "user.plenum.separate-extents"
	// A file is rewritten once 1/minDeadDivisor of it is dead, which bounds the bytes written for each one that is freed.
	minDeadDivisor = 4
)

// freesOnlyWholeExtents reports whether file is on Btrfs, where a hole frees nothing while another body shares its extent.
func freesOnlyWholeExtents(file vfs.File) bool {
	var status unix.Statfs_t
	return file.Fd() != vfs.InvalidFd && unix.Fstatfs(int(file.Fd()), &status) == nil && status.Type == unix.BTRFS_SUPER_MAGIC
}

// allocateExtent starts the writeback of a range, which then shares no extent with later writes. It does not
// wait, and so leaves the report of a failed writeback to the next sync.
func allocateExtent(file vfs.File, written Range) error {
	return unix.SyncFileRange(int(file.Fd()), written.Start, written.End-written.Start, unix.SYNC_FILE_RANGE_WRITE)
}

func formatSeparationMark(file vfs.File) ([]byte, error) {
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status)
	return fmt.Appendf(nil, "%d %d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), err
}

// markSeparated records that each body in file has its own extent.
func markSeparated(file vfs.File) error {
	mark, err := formatSeparationMark(file)
	if err != nil {
		return err
	}
	return unix.Fsetxattr(int(file.Fd()), separationAttribute, mark, 0)
}

// mayShareExtents reports whether file is on Btrfs, and is known to lack the mark of markSeparated.
func mayShareExtents(file vfs.File) bool {
	if !freesOnlyWholeExtents(file) {
		return false
	}
	expected, err := formatSeparationMark(file)
	if err != nil {
		return false
	}
	stored := make([]byte, 2*len(expected))
	size, err := unix.Fgetxattr(int(file.Fd()), separationAttribute, stored)
	return errors.Is(err, unix.ENODATA) || err == nil && !bytes.Equal(stored[:size], expected)
}

// NeedsSeparation reports, after Reclaim, whether the holes of c free their space only after SeparateExtents.
func (c *Candidate) NeedsSeparation() bool { return c.needsSeparation }

// SeparateExtents writes some bodies of c again in place, each to its own extent. On Btrfs that is atomic. isLast means that no body remains.
func (s *Set) SeparateExtents(c *Candidate, stored []Range, isLast bool) error {
	path, isMounted := s.getDiskPath(c.file.disk)
	if !isMounted {
		return ErrLost
	}
	return s.runReclaimCall(s.findDirectory(path), func(*directory) error {
		err := s.rewriteRanges(s.getPath(path, c.File), stored, isLast)
		if err != nil {
			c.isDone = false
			s.handleWriteError(c.file.disk, fmt.Errorf("rewrite %s: %w", c.File, err))
		}
		return err
	})
}

func (s *Set) rewriteRanges(path string, stored []Range, isLast bool) error {
	if size, err := filesystem.GetFileSize(s.options.FS, path); size < 0 || err != nil {
		return err // The next check finds the loss, which an open would hide by creating the file.
	}
	file, err := s.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, body := range stored {
		data := make([]byte, body.End-body.Start)
		if _, err := file.ReadAt(data, body.Start); filesystem.IsDamage(err) {
			continue // A read or the scrub marks it.
		} else if err != nil {
			return err
		}
		if _, err := file.WriteAt(data, body.Start); err != nil {
			return err
		}
		if err := allocateExtent(file, Range{body.Start, AlignUp(body.End)}); err != nil {
			return err
		}
	}
	if err := file.SyncData(); err != nil || !isLast {
		return err
	}
	return markSeparated(file)
}
