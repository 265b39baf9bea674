package store

import (
	"context"
	"errors"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/datadir"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

const (
	// changeBytes estimates what a change without a body takes in the log and the index.
	changeBytes = 256
	// keysPerChange is how often the log and the index store the key of one change, at most.
	keysPerChange = 5
	// maxMarksBelowFloor suspect marks may use the space below the floor, so that a
	// member can recover there unless it has missed many writes.
	maxMarksBelowFloor = 4096
)

func (s *Store) restoreSpareSpace() {
	s.updateWorkingBytes()
	s.directory.RestoreSpareSpace()
}

// updateWorkingBytes reserves the space to compact the fullest segment, and then the index. The new
// entries of relocated bodies can take as much as the segment, and only that second compaction frees the old ones.
func (s *Store) updateWorkingBytes() {
	segmentBytes := s.getMaxRetainedBytes()
	s.directory.SetWorkingBytes(segmentBytes+max(segmentBytes, s.index.GetCompactionBytes()),
		2*s.index.GetManifestBytes()) // A crash can leave an incomplete one.
}

func (s *Store) getMaxRetainedBytes() (size int64) {
	for _, g := range s.log.Segments.List() {
		size = max(size, g.GetRetainedBytes())
	}
	return size
}

// sealBeforeCopy keeps a copy of size bytes from creating a fuller segment than any other.
// That would raise the working space, for which a full disk has no room.
func (s *Store) sealBeforeCopy(ctx context.Context, size int64) error {
	current := s.log.Segments.Get(s.index.GetOverview().Position.Segment)
	if size == 0 || !s.directory.IsFull() || current.GetRetainedBytes()+size <= min(s.getMaxRetainedBytes(), s.options.SegmentBytes) {
		return nil
	}
	return s.sealSegment(ctx)
}

// estimateChangeBytes returns what a change from or to e takes in the log and the index, without a body.
func estimateChangeBytes(e *schema.Entry) int64 {
	return changeBytes + keysPerChange*int64(len(e.Key)) + keyindex.GetReferenceBytes(e.Key, e.Blobs)
}

// isWorthSpareFile reports whether a compaction that frees deadBytes may run. Without free space
// it releases a spare file, of which another program can take the rest.
func (s *Store) isWorthSpareFile(deadBytes int64) bool {
	return !s.directory.MeasureSpace().NeedsSpare || deadBytes > s.directory.GetSpareFileBytes()
}

// keepScrubPositionInMemory saves the frame of a group that changes nothing else, while spare files are in use.
func (t *transaction) keepScrubPositionInMemory() {
	if t.space.NeedsSpare {
		t.store.updateVotingState(func(m *votingState) { m.Scrub = t.state.Scrub })
	}
}

// getRemainingSpace returns the space that is left once t is committed.
func (t *transaction) getRemainingSpace() datadir.Space {
	space := t.space
	space.AvailableBytes -= int64(len(t.buffer)) + t.changeBytes
	return space
}

// hasSpaceFor reports whether item, of request, may replace current. If a delete
// may do so after a compaction, it also sets awaitsSpace.
func (t *transaction) hasSpaceFor(request *replica.ApplyRequest, item *preparedItem, current *schema.Entry) bool {
	size := item.BodySize()
	for _, blob := range item.missingBlobs {
		size += blob.Size
	}
	// Catalog records are small, and deleting a bucket or an upload takes them.
	isNewContent := len(item.Blobs) == 0 && (item.Key[0] == record.ObjectKeySpace || size > t.store.options.MaxInlineBytes)
	switch {
	case item.written != nil && errors.Is(item.written.Err, bodies.ErrFull) && !hasSameContent(item.Item, current):
		return request.WriteBack && t.getRemainingSpace().StaysAboveFloor(size) // It goes to the log.
	case item.lacksBlobSpace, t.space.IsFull && len(item.missingBlobs) > 0:
		return request.WriteBack && t.getRemainingSpace().StaysAboveFloor(size)
	case !t.space.IsFull, item.Tombstone && t.store.freesDataDiskSpace(current):
		return true
	case item.Tombstone && (current.IsLive() || !request.Background):
		return request.WriteBack && t.admitAtFloor(current, 0) || !t.awaitsSpace && t.admitTombstone(current)
	case !item.Tombstone && (item.Key[0] == record.IntentKeySpace || item.Key[0] == record.MembershipKeySpace || item.precedesRemoval()):
		return !t.awaitsSpace && t.admitRemoval(current, t.space.DeleteBytes, true)
	case hasSameContent(item.Item, current):
		return t.getRemainingSpace().StaysAboveMinimum(0)
	case item.sharedBody != nil:
		return t.admitAtFloor(current, 0)
	case item.isInBodyFile():
		// There was space when the body was written, and it may be what has filled the file system.
		return t.getRemainingSpace().StaysAboveFloor(0)
	case item.Tombstone, request.WriteBack, !isNewContent, item.isCopiedFromSibling, item.IsBodyOmitted():
		return t.admitAtFloor(current, size)
	}
	return false
}

// checkSpaceForMarks returns ErrDiskFull unless markCount more suspect marks fit.
func (t *transaction) checkSpaceForMarks(markCount int) error {
	damagedCount, size := t.store.index.GetOverview().Totals.Damaged, changeBytes*int64(markCount)
	space, isFew := t.getRemainingSpace(), damagedCount+int64(markCount) <= maxMarksBelowFloor
	hasSpace := !t.space.IsFull || space.StaysAboveFloor(size) || isFew && space.StaysAboveMinimum(size)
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
