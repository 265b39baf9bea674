package bodies

import (
	"cmp"
	"math"
	"slices"

	"plenum/internal/replica"

	"github.com/zeebo/xxh3"
)

// BlobsName is a directory on a disk in which the caller keeps files of its own.
const BlobsName = "disk-blobs"

// Disk is a configured disk that was mounted at Path. The zero value is no disk.
type Disk struct {
	Path      string
	disk      *disk
	directory *directory
}

// blobsSequence is the sequence number of no file.
const blobsSequence = 0

// GetNumber returns the number of d, which must not be the zero value.
func (d Disk) GetNumber() replica.DiskNumber { return replica.DiskNumber(d.disk.number) }

// GetBlobsID returns an ID that stands for all blobs on a disk. Its Usage has records but
// no bytes. It is lost while the disk is, and from each mount until AcceptBlobs.
func GetBlobsID(number replica.DiskNumber) FileID { return makeFileID(uint32(number), blobsSequence) }

// ListDisks returns the mounted disks except DefaultDiskNumber, in an order that
// key selects. Adding or removing a disk does not change the order of the others.
func (s *Set) ListDisks(key []byte) (disks []Disk) {
	s.mutex.RLock()
	for _, r := range s.directories {
		if r.disk != nil && r.disk.number != DefaultDiskNumber {
			disks = append(disks, r.getDisk())
		}
	}
	s.mutex.RUnlock()
	slices.SortFunc(disks, func(a, b Disk) int {
		return cmp.Compare(xxh3.HashSeed(key, uint64(a.disk.number)), xxh3.HashSeed(key, uint64(b.disk.number)))
	})
	return disks
}

// IsResponsive reports whether d has no measurement of free space that hangs.
func (s *Set) IsResponsive(d Disk) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return !d.disk.isUnresponsive()
}

// IsDefaultWritable reports whether the default directory is meant to take new bodies.
func (s *Set) IsDefaultWritable() bool { return s.directories[0].isWritable }

// MeasureAvailableBytes returns the free space of d above its reserve. It is positive
// exactly if d is still mounted and takes new content.
func (s *Set) MeasureAvailableBytes(d Disk) int64 {
	s.measureSpace(func(other *disk) bool { return other == d.disk })
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	switch space := d.disk.space; {
	case d.disk.directory == nil || !d.disk.directory.isWritable || s.isFullLocked(d.disk):
		return 0
	case d.disk.isUnresponsive(), d.disk.hasStalledWrites(), d.HasStall():
		return 1
	case space.totalBytes == 0:
		return math.MaxInt64
	default:
		return max(1, space.freeBytes-s.options.GetReserveBytes(space.totalBytes))
	}
}

// Confirm returns an error if d.Path no longer has the disk. It must precede the creation
// of a file there.
func (s *Set) Confirm(d Disk) error { return s.confirmDisk(d.disk, d.Path) }

// ReportError fails d, unless err is transient or a lack of space.
func (s *Set) ReportError(d Disk, err error) { s.handleWriteError(d.disk, err) }

// AcceptBlobs reports that each record has a damage mark if its blob is absent from a disk that was
// mounted when GetMountCount returned mountCount.
func (s *Set) AcceptBlobs(mountCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.disks {
		if d.mountNumber <= mountCount {
			s.setBlobsUncheckedLocked(d, false)
		}
	}
	s.sumLossLocked()
}

func (s *Set) setBlobsUncheckedLocked(d *disk, isUnchecked bool) {
	if f := s.files[makeFileID(d.number, blobsSequence)]; f != nil {
		s.updateFileLocked(f, func() { f.isMissing = isUnchecked })
	}
}

// IsMounted reports whether a disk is in use.
func (s *Set) IsMounted(number replica.DiskNumber) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	d := s.disks[uint32(number)]
	return d != nil && d.directory != nil
}

// GetMountCount returns how often a disk other than the default directory has been mounted.
func (s *Set) GetMountCount() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.mountCount
}
