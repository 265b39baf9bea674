package store

import (
	"errors"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/datadir"
	"plenum/internal/store/schema"
)

const (
	// changeBytes estimates what a change without a body takes in the log and the index.
	changeBytes = 256
	// maxMarksBelowFloor suspect marks may use the space below the floor, so that a
	// member can recover there unless it has missed many writes.
	maxMarksBelowFloor = 4096
)

// restoreSpareSpace keeps enough spare space to compact the fullest segment.
func (s *Store) restoreSpareSpace() {
	var compactionBytes int64
	for _, g := range s.log.Segments.List() {
		compactionBytes = max(compactionBytes, g.GetRetainedBytes())
	}
	s.directory.RestoreSpareSpace(compactionBytes)
}

// getRemainingSpace returns the space that is left once t is committed.
func (t *transaction) getRemainingSpace() datadir.Space {
	space := t.store.directory.MeasureSpace()
	space.AvailableBytes -= int64(len(t.buffer) + changeBytes*len(t.Changes))
	return space
}

// hasSpaceFor reports whether item, of request, may replace current.
func (t *transaction) hasSpaceFor(request *replica.ApplyRequest, item *preparedItem, current *schema.Entry) bool {
	size := item.BodySize()
	for _, blob := range item.missingBlobs {
		size += blob.Size
	}
	// Catalog records are small, and deleting a bucket or an upload takes them.
	isNewContent := len(item.missingBlobs) > 0 ||
		len(item.Blobs) == 0 && (item.Key[0] == record.ObjectKeySpace || size > t.store.options.MaxInlineBytes)
	switch {
	case item.written != nil && errors.Is(item.written.Err, bodies.ErrFull) && !isReproposalOf(item.Item, current):
		return request.WriteBack && t.getRemainingSpace().StaysAboveFloor(size) // It goes to the log.
	case request.WriteBack && len(item.missingBlobs) > 0:
		return t.getRemainingSpace().StaysAboveFloor(size)
	case !t.diskFull, item.Tombstone && (current.Location.File != 0 || len(current.Blobs) > 0):
		return true
	case item.Tombstone && (current.IsLive() || !request.Background), isReproposalOf(item.Item, current):
		return t.getRemainingSpace().StaysAboveMinimum(0)
	case item.isInBodyFile():
		// There was space when the body was written, and it may be what has filled the file system.
		return t.getRemainingSpace().StaysAboveFloor(0)
	case item.Tombstone, request.WriteBack, !isNewContent:
		return t.getRemainingSpace().StaysAboveFloor(size)
	}
	return false
}

// checkSpaceForMarks returns ErrDiskFull unless markCount more suspect marks fit.
func (t *transaction) checkSpaceForMarks(markCount int) error {
	damagedCount, size := t.store.index.GetOverview().Totals.Damaged, changeBytes*int64(markCount)
	space, isFew := t.getRemainingSpace(), damagedCount+int64(markCount) <= maxMarksBelowFloor
	hasSpace := !t.diskFull || space.StaysAboveFloor(size) || isFew && space.StaysAboveMinimum(size)
	if !hasSpace {
		return fmt.Errorf("%w: no space to note more than %d missing records; delete objects or free other files",
			replica.ErrDiskFull, damagedCount)
	}
	return nil
}

// hasSpaceToRelocate reports whether size bytes can be copied with space left to flush
// the index. A copy that stopped halfway would use up that space and free none.
func (s *Store) hasSpaceToRelocate(size int64) bool {
	return size == 0 || s.directory.MeasureSpace().StaysAboveMinimum(size)
}

// describeSpace sets the fields of status that describe the file systems.
func (s *Store) describeSpace(status *replica.StatusReply) {
	space, disks := s.directory.MeasureSpace(), s.bodies.GetStatus()
	status.FreeBytes, status.TotalBytes = space.FreeBytes, space.TotalBytes
	status.DiskFull = space.IsFull || disks.IsFull
	if disks.IsFull && !space.IsFull {
		status.LogBodyBytes = s.options.MaxLogBodyBytes
	}
	status.Disks, status.UsedBytes = disks.Disks, status.UsedBytes+disks.LiveBytes
}
