package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
)

const (
	maxDefaultReserve = 4 << 30
	// minSegmentsPerDisk keeps a segment smaller than the default reserve.
	minSegmentsPerDisk = 64
	// The headroom is maxHeadroomBytes, or 1/minHeadroomsPerDisk of a small file system.
	maxHeadroomBytes    = 32 << 20
	minHeadroomsPerDisk = 32
	// changeBytes estimates what a change without a body takes in the log and the index.
	changeBytes = 256
	// maxMarksBelowFloor suspect marks may use the space below the floor, so that a
	// member can recover there unless it has missed many writes.
	maxMarksBelowFloor = 4096
	// noSpaceBackoff is how long the disk counts as full after ENOSPC.
	noSpaceBackoff = time.Second
)

// spaceState decides which writes fit (journal/full-disks.md). As space runs out, the
// store refuses in this order:
//
//  1. New content, once isFull.
//  2. Write-backs and other records that free nothing, at floorBytes.
//  3. Deletes that free no body, at minimumBytes.
//
// It never refuses other deletes, the member state or a change of flags.
type spaceState struct {
	freeBytes, totalBytes int64
	isFull                bool
	// availableBytes includes the spare files.
	availableBytes, floorBytes, minimumBytes int64
}

func (s *Store) measureSpace() spaceState {
	state := spaceState{isFull: s.hasWriteLackedSpace(), availableBytes: math.MaxInt64}
	usage, err := s.fs.GetDiskUsage(s.options.Directory)
	if err != nil {
		return state // ENOSPC still reveals a full disk.
	}
	state.freeBytes, state.totalBytes = int64(usage.AvailBytes), int64(usage.TotalBytes)
	spareBytes := s.spare.fileCount.Load() * s.getSpareFileBytes()
	state.isFull = state.isFull || state.freeBytes < s.getReserveBytes(state.totalBytes)
	state.availableBytes = state.freeBytes + spareBytes
	state.floorBytes, state.minimumBytes = s.headroomBytes/2+s.spare.compactionBytes.Load(), s.headroomBytes/8
	return state
}

// getReserveBytes returns the free space below which a file system takes no new content.
func (s *Store) getReserveBytes(totalBytes int64) int64 {
	return cmp.Or(s.options.ReserveBytes, min(totalBytes/20, maxDefaultReserve))
}

func (s *Store) isDiskFull() bool { return s.measureSpace().isFull }

// hasWriteLackedSpace reports whether a write has just failed for lack of space, or
// has needed spare space that is not restored yet.
func (s *Store) hasWriteLackedSpace() bool {
	last := s.lastNoSpace.Load()
	return s.spare.isDepleted.Load() || last != nil && time.Since(*last) < noSpaceBackoff
}

// getRemainingSpace returns the space that is left once t is committed.
func (t *transaction) getRemainingSpace() spaceState {
	space := t.store.measureSpace()
	space.availableBytes -= int64(len(t.buffer) + changeBytes*len(t.changes))
	return space
}

func (space spaceState) staysAboveFloor(size int64) bool {
	return space.availableBytes-size >= space.floorBytes
}

func (space spaceState) staysAboveMinimum(size int64) bool {
	return space.availableBytes-size >= space.minimumBytes
}

// hasSpaceFor reports whether item, of request, may replace current.
func (t *transaction) hasSpaceFor(request *replica.ApplyRequest, item *preparedItem, current *entry) bool {
	size := item.BodySize()
	for _, blob := range item.missingBlobs {
		size += blob.Size
	}
	// Catalog records are small, and deleting a bucket or an upload takes them.
	isNewContent := len(item.missingBlobs) > 0 ||
		len(item.Blobs) == 0 && (item.Key[0] == record.ObjectKeySpace || size > t.store.options.MaxInlineBytes)
	switch {
	case item.written != nil && errors.Is(item.written.Err, bodies.ErrFull) && !isReproposalOf(item.Item, current):
		return request.WriteBack && t.getRemainingSpace().staysAboveFloor(size) // It goes to the log.
	case request.WriteBack && len(item.missingBlobs) > 0:
		return t.getRemainingSpace().staysAboveFloor(size)
	case !t.diskFull, item.Tombstone && (current.Location.File != 0 || len(current.Blobs) > 0):
		return true
	case item.Tombstone && (current.IsLive() || !request.Background), isReproposalOf(item.Item, current):
		return t.getRemainingSpace().staysAboveMinimum(0)
	case item.Tombstone, request.WriteBack, !isNewContent:
		return t.getRemainingSpace().staysAboveFloor(size)
	}
	return false
}

// checkSpaceForMarks returns ErrDiskFull unless markCount more suspect marks fit.
func (t *transaction) checkSpaceForMarks(markCount int) error {
	damagedCount, size := t.store.contents.Load().totals.damaged, changeBytes*int64(markCount)
	space, isFew := t.getRemainingSpace(), damagedCount+int64(markCount) <= maxMarksBelowFloor
	hasSpace := !t.diskFull || space.staysAboveFloor(size) || isFew && space.staysAboveMinimum(size)
	if !hasSpace {
		return fmt.Errorf("%w: no space to note more than %d missing records; delete objects or free other files",
			replica.ErrDiskFull, damagedCount)
	}
	return nil
}

// hasSpaceForChunk reports whether size more bytes of a blob may be written.
func (s *Store) hasSpaceForChunk(size int64, isWriteBack bool) bool {
	space := s.measureSpace()
	return !space.isFull || isWriteBack && space.staysAboveFloor(size)
}

// hasSpaceToRelocate reports whether size bytes can be copied with space left to flush
// the index. A copy that stopped halfway would use up that space and free none.
func (s *Store) hasSpaceToRelocate(size int64) bool {
	return size == 0 || s.measureSpace().staysAboveMinimum(size)
}

// writeWithSpare repeats write while it lacks space and a spare file can be released.
func (s *Store) writeWithSpare(write func() error) error {
	for {
		if err := write(); !bodies.IsNoSpace(err) || !s.releaseSpareFile() {
			return err
		}
	}
}

// handleWriteError converts the error of a write that is not a sync. A lack of
// space is ErrDiskFull, a transient error is ErrOverloaded, and any other stops the store.
func (s *Store) handleWriteError(err error) error {
	switch {
	case err == nil:
		return nil
	case bodies.IsNoSpace(err):
		s.lastNoSpace.Store(new(time.Now()))
		return fmt.Errorf("%w: %w", replica.ErrDiskFull, err)
	case bodies.IsTransient(err) && s.Err() == nil:
		return fmt.Errorf("%w: %w", replica.ErrOverloaded, err)
	default:
		return s.fail(err)
	}
}

// scaleToDisk reduces the segment size and the headroom on a small file system.
func (s *Store) scaleToDisk() {
	if usage, err := s.fs.GetDiskUsage(s.options.Directory); err == nil && usage.TotalBytes > 0 {
		s.options.SegmentBytes = min(s.options.SegmentBytes, int64(usage.TotalBytes/minSegmentsPerDisk))
		s.headroomBytes = min(s.headroomBytes, int64(usage.TotalBytes/minHeadroomsPerDisk))
	}
}

// describeSpace sets the fields of status that describe the file systems.
func (s *Store) describeSpace(status *replica.StatusReply) {
	space, disks := s.measureSpace(), s.bodies.GetStatus()
	status.FreeBytes, status.TotalBytes = space.freeBytes, space.totalBytes
	status.DiskFull = space.isFull || disks.IsFull
	status.Disks, status.UsedBytes = disks.Disks, status.UsedBytes+disks.LiveBytes
}
