package bodies

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"plenum/internal/replica"
)

const (
	// noSpaceBackoff is how long a disk counts as full after ENOSPC.
	noSpaceBackoff = time.Second
	// maxSpaceAge is how long the choice of a disk relies on a measurement of another.
	maxSpaceAge = 100 * time.Millisecond
	// A disk with pending bodies, and with AmpleBytes above its reserve, is measured once in maxBusySpaceAge.
	// To measure it for each body would take 5% of a PUT's CPU time.
	AmpleBytes      = 2 * maxPendingBytes
	maxBusySpaceAge = 10 * time.Millisecond
	// fillLevelCount is the number of steps in which the choice of a disk follows free space.
	fillLevelCount = 20
)

func (s *Set) isFullLocked(d *disk) bool {
	return time.Since(d.lastNoSpace) < noSpaceBackoff ||
		d.space.totalBytes > 0 && d.space.freeBytes < s.options.GetReserveBytes(d.space.totalBytes)
}

// selectDiskLocked returns the disk that should finish size more bytes first. Free space
// weighs up to a factor of two, so the disks fill evenly and a new one is not flooded.
func (s *Set) selectDiskLocked(size int64, excluded []*disk) (*disk, error) {
	var best *disk
	var bestCost int64
	reason := ErrFull
	for index := range s.directories {
		r := s.directories[(s.rotation+index)%len(s.directories)]
		switch d := r.disk; {
		case !r.isUsable() || s.isFullLocked(d):
		case d.lacksHoles || slices.Contains(excluded, d):
			reason = ErrUnavailable
		default:
			freeLevel := fillLevelCount * d.space.freeBytes / max(d.space.totalBytes, 1)
			cost := (d.pendingBytes + size) * (2*fillLevelCount - freeLevel)
			if d.isUnresponsive() || r.hasStall() {
				cost = math.MaxInt64
			}
			if best == nil || cost < bestCost {
				best, bestCost = d, cost
			}
		}
	}
	if best == nil {
		return nil, cmp.Or(s.checkRecoverableLocked(), reason)
	}
	return best, nil
}

// measureCandidates measures the disk that will probably take the next body, and those whose free space is outdated.
func (s *Set) measureCandidates() {
	s.mutex.RLock()
	likely, _ := s.selectDiskLocked(Alignment, nil)
	s.mutex.RUnlock()
	s.measureSpace(func(d *disk) bool {
		age, isAmple := time.Since(d.space.measured), d.space.freeBytes >= s.options.GetReserveBytes(d.space.totalBytes)+AmpleBytes
		return likely == nil || age > maxSpaceAge || d == likely && (d.pendingBytes == 0 || !isAmple || age > maxBusySpaceAge)
	})
}

// HasPendingBodies reports whether any body is queued or being written.
func (s *Set) HasPendingBodies() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.pendingBytes > 0
}

// assignDiskLocked selects a disk, and adds size to its pending bytes.
func (s *Set) assignDiskLocked(size int64, excluded []*disk) (Disk, error) {
	if s.pendingBytes >= maxPendingBytes {
		return Disk{}, fmt.Errorf("%w: %d bytes", ErrOverloaded, s.pendingBytes)
	}
	d, err := s.selectDiskLocked(size, excluded)
	if err != nil {
		return Disk{}, err
	}
	s.rotation = slices.Index(s.directories, d.directory) + 1
	s.addPendingLocked(d, size)
	return d.directory.getDisk(), nil
}

func (s *Set) addPendingLocked(d *disk, size int64) {
	d.pendingBytes += size
	s.pendingBytes += size
}

// Status describes the disks.
type Status struct {
	// Disks has the configured directories, and then others that have or had current bodies.
	Disks []replica.DiskStatus
	// IsFull means that no disk takes new bodies.
	IsFull    bool
	LiveBytes int64
	FileCount int
	Counters
}

// GetStatus measures the free space, and reads nothing else from the disks.
func (s *Set) GetStatus() Status {
	s.MeasureAllSpace()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	status := Status{IsFull: true, FileCount: len(s.files), Counters: s.counters}
	for _, r := range s.directories {
		if r.isWritable {
			status.Disks = append(status.Disks, s.describeDirectoryLocked(r))
			status.IsFull = status.IsFull && (r.disk == nil || s.isFullLocked(r.disk))
		}
	}
	for _, number := range slices.Sorted(maps.Keys(s.disks)) {
		d := s.disks[number]
		if s.files[makeFileID(number, blobsSequence)] != nil {
			status.FileCount--
		}
		if d.usage.RecordCount == 0 {
			continue
		}
		path := cmp.Or(s.findLastPathLocked(number), fmt.Sprint("body disk ", number))
		index := slices.IndexFunc(status.Disks, func(other replica.DiskStatus) bool { return other.Path == path })
		if index < 0 {
			r := &directory{path: path, state: replica.DiskMissing, problem: errNotConfigured}
			if number == DefaultDiskNumber {
				r = s.directories[0]
			}
			index, status.Disks = len(status.Disks), append(status.Disks, s.describeDirectoryLocked(r))
		}
		described, lost := &status.Disks[index], d.getLostUsage()
		described.UsedBytes += d.usage.LiveBytes - lost.LiveBytes
		described.LostRecordCount += uint64(lost.CountableCount)
		status.LiveBytes += d.usage.LiveBytes - lost.LiveBytes
		if described.State == replica.DiskOK && lost.RecordCount > 0 {
			described.State = replica.DiskRefilling
		}
	}
	return status
}

var errNotConfigured = fmt.Errorf("%w: %s", errAbsent, replica.RetiredDiskProblem)

func (s *Set) describeDirectoryLocked(r *directory) replica.DiskStatus {
	if r.disk == nil {
		return replica.DiskStatus{Path: r.path, State: r.state, Problem: r.problem.Error()}
	}
	described := replica.DiskStatus{
		Path: r.path, State: replica.DiskOK, FreeBytes: r.disk.space.freeBytes, TotalBytes: r.disk.space.totalBytes,
	}
	if s.isFullLocked(r.disk) {
		described.State = replica.DiskFull
	} else if described.Problem = r.calls.describeStall(); described.Problem != "" {
		described.State = replica.DiskStalled
	}
	return described
}

// Activity shows whether the writes to one directory advance.
type Activity struct {
	Path      string
	IsWriting bool
	SyncCount uint64
}

// ListActivity returns the activity of each directory that takes bodies.
func (s *Set) ListActivity() (activities []Activity) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, r := range s.directories {
		if r.isUsable() {
			activities = append(activities, Activity{r.path, r.disk.pendingBytes > 0 || r.calls.isStalled(CallWrite), r.disk.syncCount})
		}
	}
	return activities
}
