package store

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/replica"
)

const (
	maxDefaultReserve = 4 << 30
	// noSpaceBackoff is how long the disk counts as full after ENOSPC.
	noSpaceBackoff = time.Second
)

// getFreeSpace returns the free bytes, and whether new content must be refused.
func (s *Store) getFreeSpace() (freeBytes int64, full bool) {
	if last := s.lastNoSpace.Load(); last != nil && time.Since(*last) < noSpaceBackoff {
		return 0, true
	}
	usage, err := s.fs.GetDiskUsage(s.options.Directory)
	if err != nil {
		return 0, false // ENOSPC still reveals a full disk.
	}
	reserve := s.options.ReserveBytes
	if reserve == 0 {
		reserve = min(int64(usage.TotalBytes/20), maxDefaultReserve)
	}
	return int64(usage.AvailBytes), int64(usage.AvailBytes) < reserve
}

func (s *Store) isDiskFull() bool {
	_, full := s.getFreeSpace()
	return full
}

// handleWriteError converts the error of a write that is not a sync. A lack of
// space is ErrDiskFull, and any other error stops the store.
func (s *Store) handleWriteError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		s.lastNoSpace.Store(new(time.Now()))
		s.logFailure("releasing spare space", s.removeFile(s.getPath(spareName)))
		return fmt.Errorf("%w: %w", replica.ErrDiskFull, err)
	default:
		return s.fail(err)
	}
}

// allocateSpareSpace restores the spare file if there is room. When another
// program has used up the reserve, releasing that file lets the store log deletes
// and flush the index, which must precede freeing any segment.
func (s *Store) allocateSpareSpace() error {
	if size, err := s.getFileSize(s.getPath(spareName)); err != nil || size >= 0 || s.isDiskFull() {
		return err
	}
	file, err := s.fs.Create(s.getPath(spareName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, s.options.SegmentBytes/8), file.Close())
}
