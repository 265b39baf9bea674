package store

import (
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/schema"
)

const (
	// maxPrefetchBytes is the most that the kernel reads ahead for one call with its default settings.
	maxPrefetchBytes = 128 << 10
	// maxPrefetchGapBytes spans the records between two bodies, and one body that a request does not need.
	maxPrefetchGapBytes = 20 << 10
)

// prefetchSegmentBodies starts to load the bodies of the first entries in order that are in log segments, with one read for neighbors.
// A disk that clients use gets one such read at a time. It returns how many elements of order need no further call, which is at least one.
func (s *Store) prefetchSegmentBodies(request *replica.FetchRequest, entries []schema.Entry, order []int) (count int) {
	isInSegment := func(e *schema.Entry) bool {
		return e.Location.File != 0 && !bodies.IsFileID(e.Location.File) && !e.Damaged && !isBodyOmitted(request, e)
	}
	for count < len(order) && isInSegment(&entries[order[count]]) {
		first := &entries[order[count]].Location
		if count > 0 && s.readQueues.getQueue(bodies.DefaultDiskNumber).IsShared() {
			break
		}
		end := first.Offset + schema.GetStoredSize(entries[order[count]].Size)
		for count++; count < len(order); count++ {
			e := &entries[order[count]]
			nextEnd := e.Location.Offset + schema.GetStoredSize(e.Size)
			if !isInSegment(e) || e.Location.File != first.File || e.Location.Offset > end+maxPrefetchGapBytes || nextEnd > first.Offset+maxPrefetchBytes {
				break
			}
			end = max(end, nextEnd)
		}
		if file, err := s.log.OpenSegment(first.File); err == nil { // The read reports any error.
			_ = file.Prefetch(first.Offset, end-first.Offset)
			file.Release()
		}
	}
	return max(count, 1)
}
