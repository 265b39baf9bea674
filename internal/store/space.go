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
	// minSegmentsPerDisk keeps a segment smaller than the default reserve, which
	// must hold the bodies that its compaction copies.
	minSegmentsPerDisk = 64
	// baseSpareBytes is the size of the spare file in an empty store.
	baseSpareBytes = 32 << 20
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
		s.releaseSpareSpace()
		return fmt.Errorf("%w: %w", replica.ErrDiskFull, err)
	default:
		return s.fail(err)
	}
}

// limitSegmentSize scales the segments down on a small file system.
func (s *Store) limitSegmentSize() {
	if usage, err := s.fs.GetDiskUsage(s.options.Directory); err == nil && usage.TotalBytes > 0 {
		s.options.SegmentBytes = min(s.options.SegmentBytes, int64(usage.TotalBytes/minSegmentsPerDisk))
	}
}

// allocateSpareSpace restores or grows the spare file if there is room. When another
// program has used up the reserve, releasing that file lets the store log deletes,
// copy one segment's bodies and flush the index, which must precede freeing it.
func (s *Store) allocateSpareSpace() error {
	if s.isDiskFull() {
		return nil
	}
	file, err := s.fs.OpenReadWrite(s.getPath(spareName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var maxLiveBytes int64
	for _, g := range s.segments.list() {
		maxLiveBytes = max(maxLiveBytes, g.liveBytes)
	}
	size := min(s.options.SegmentBytes*9/8, baseSpareBytes+maxLiveBytes)
	return errors.Join(file.Preallocate(0, size), file.Close())
}

func (s *Store) releaseSpareSpace() {
	s.logFailure("releasing spare space", s.removeFile(s.getPath(spareName)))
}

// makeRoomToRelocate returns ErrDiskFull unless liveBytes can be copied with space
// left for deletes. A copy that stopped halfway would use up that space and free none.
func (s *Store) makeRoomToRelocate(liveBytes int64) error {
	hasRoom := func() bool {
		usage, err := s.fs.GetDiskUsage(s.options.Directory)
		return err != nil || int64(usage.AvailBytes) >= liveBytes+s.options.SegmentBytes/16
	}
	if hasRoom() {
		return nil
	}
	if s.releaseSpareSpace(); hasRoom() {
		return nil
	}
	return fmt.Errorf("%w: no room to copy %d live bytes", replica.ErrDiskFull, liveBytes)
}

// describeSpace sets the fields of status that describe the file system.
func (s *Store) describeSpace(status *replica.StatusReply) {
	status.FreeBytes, status.DiskFull = s.getFreeSpace()
	if usage, err := s.fs.GetDiskUsage(s.options.Directory); err == nil {
		status.TotalBytes = int64(usage.TotalBytes)
	}
}
