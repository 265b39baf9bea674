package blobs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// HasSpaceFor reports whether the missing blobs fit above the reserves. A blob needs one disk for all of its content.
func (s *Set) HasSpaceFor(ctx context.Context, missing []record.Blob) bool {
	if len(missing) == 0 {
		return true
	}
	availableBytes := s.measureAvailableBytes()
	for _, blob := range missing {
		largest := &availableBytes[slices.Index(availableBytes, slices.Max(availableBytes))]
		size := schema.GetStoredSize(blob.Size)
		if size > *largest {
			_ = s.withBlobLock(ctx, blob.ID, func(state *blobState) error { // The caller notices that ctx has ended.
				size -= state.writtenBytes
				return nil
			})
		}
		// The last chunk may end in the reserve.
		if *largest <= max(0, size-storedChunkSize) {
			s.lastRefusal.Store(new(time.Now()))
			return false
		}
		*largest -= size
	}
	return true
}

// measureAvailableBytes returns the space above the reserve of each directory that takes new blobs. It is never empty.
func (s *Set) measureAvailableBytes() (availableBytes []int64) {
	for _, d := range s.listBlobDirectories(record.BlobID{}) {
		size := int64(math.MaxInt64) // Only a write can tell.
		switch {
		case d.isOnBodyDisk():
			if measured := s.bodies.MeasureAvailableBytes(d.disk); s.bodies.IsResponsive(d.disk) && !d.disk.HasStall() {
				size = measured
			}
		case !s.bodies.IsDefaultWritable():
			size = 0
		default:
			if space := s.directory.MeasureSpace(); space.TotalBytes > 0 {
				size = space.FreeBytes - s.directory.GetReserveBytes(space.TotalBytes)
			}
		}
		availableBytes = append(availableBytes, size)
	}
	return availableBytes
}

// abandonPartialFile frees the partial file on a body disk that no longer takes it. It returns ErrGone
// if the sender would get further on another disk, and otherwise ErrDiskFull.
func (s *Set) abandonPartialFile(id record.BlobID, state *blobState) error {
	cause := replica.ErrDiskFull
	if slices.Max(s.measureAvailableBytes()) > schema.GetStoredSize(state.writtenBytes) {
		cause = replica.ErrGone
	}
	state.resetPartialFile()
	return errors.Join(fmt.Errorf("%s no longer takes blob %s: %w", state.directory.disk.Path, id, cause),
		s.removeBlobFilesIn([]blobDirectory{state.directory}, id, partialSuffix))
}

// isSpaceShort reports whether the data directory or the body directory path is full, or a blob has lately been refused.
func (s *Set) isSpaceShort(path string) bool {
	last := s.lastRefusal.Load()
	return last != nil && time.Since(*last) < fullDiskBlobGrace || s.directory.IsFull() || s.bodies.IsReclaimUrgent(path)
}
