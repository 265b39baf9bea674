package bodies

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minFreePerDeadByte is the ratio of free to dead space below which reclaiming is urgent.
	minFreePerDeadByte = 8
	// maxVisitedFiles bounds how long ListCandidates delays commits and reads. After a rebuild of the index all files are
	// dirty. Each iteration of a map begins at random, so later calls find the others.
	maxVisitedFiles = 1 << 14
)

// Candidate is a file that may hold dead bytes. The caller passes each body that its
// index has in the file, after ListCandidates has returned, to AddLiveRange. No
// other byte of the candidate can be referenced afterwards.
type Candidate struct {
	File FileID

	file *file
	// These are copies of the file's fields.
	generation  uint64
	dirtyRange  Range
	freedBytes  int64
	isInherited bool
	// limit is the start of what is pending or unwritten. It is math.MaxInt64 in a closed file.
	limit int64
	// holes are the gaps below liveEnd, within dirtyRange.
	holes   []Range
	liveEnd int64
	isDone  bool
	// isPinned means that a reader has kept a dead range, so the file stays a candidate.
	isPinned        bool
	needsSeparation bool
}

func (c *Candidate) isClosed() bool { return c.limit == math.MaxInt64 }

// AddLiveRange keeps a range. The calls must be in the order of the starts.
func (c *Candidate) AddLiveRange(live Range) {
	hole := Range{max(c.liveEnd, c.dirtyRange.Start), min(live.Start, c.limit, c.dirtyRange.End)}
	if hole.Start < hole.End {
		c.holes = append(c.holes, hole)
	}
	c.liveEnd = max(c.liveEnd, AlignUp(live.End))
}

// GetHoleCount returns how many ranges the candidate holds in memory.
func (c *Candidate) GetHoleCount() int { return len(c.holes) }

func compareFiles(a, b *file) int { return cmp.Compare(a.id, b.id) }

// ListCandidates returns the files to reclaim at path, those with the most dead bytes first. It
// omits those that have not changed since they were queued. Without includesInherited, it
// also omits the files that may hold bodies which an earlier process committed and which
// the index has lost.
func (s *Set) ListCandidates(path string, includesInherited bool, queued []*Candidate) (candidates []*Candidate) {
	generations := make(map[*file]uint64, len(queued))
	for _, c := range queued {
		generations[c.file] = c.generation
	}
	deadBytes := map[*file]int64{}
	visitedCount := 0
	s.mutex.RLock()
	for _, f := range s.dirty {
		if visitedCount++; visitedCount > maxVisitedFiles {
			break
		}
		if f.isLost() || f.disk.directory.path != path || f.isInherited && !includesInherited || generations[f] == f.generation {
			continue
		}
		deadBytes[f] = f.getDeadBytes()
		c := &Candidate{
			File: f.id, file: f, limit: math.MaxInt64,
			generation: f.generation, dirtyRange: f.dirtyRange, freedBytes: f.freedBytes, isInherited: f.isInherited,
		}
		if w := f.writer; w != nil {
			c.limit = w.end
			if len(w.pendingOffsets) > 0 {
				c.limit = w.pendingOffsets[0]
			}
		}
		if c.limit > 0 {
			candidates = append(candidates, c)
		}
	}
	s.mutex.RUnlock()
	slices.SortFunc(candidates, func(a, b *Candidate) int {
		return cmp.Or(cmp.Compare(deadBytes[b.file], deadBytes[a.file]), compareFiles(a.file, b.file))
	})
	return candidates
}

// IsReclaimUrgent reports whether the disk at path is full, or has little space beside its dead bytes.
func (s *Set) IsReclaimUrgent(path string) bool {
	d := s.getMountedDisk(s.findDirectory(path))
	if d == nil {
		return false
	}
	s.measureSpace(func(other *disk) bool { return other == d })
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isFullLocked(d) || d.space.totalBytes > 0 &&
		d.space.freeBytes < s.options.GetReserveBytes(d.space.totalBytes)+minFreePerDeadByte*d.deadBytes
}

// Reclaim frees what c does not keep: the whole file if it is closed and has no live range.
// After an ErrStalled error, which means that the store has stopped, the caller must not use c.
func (s *Set) Reclaim(c *Candidate) error {
	path, isMounted := s.getDiskPath(c.file.disk)
	if !isMounted {
		return nil
	}
	return s.runReclaimCall(s.findDirectory(path), func(*directory) error { return s.reclaimFile(c, path) })
}

// reclaimFile is Reclaim of a file in the directory at path.
func (s *Set) reclaimFile(c *Candidate, path string) error {
	err := s.confirmDisk(c.file.disk, path)
	if err == nil {
		path = s.getPath(path, c.File)
		// The index changes before the usage does. A pending SetUsage makes the file a candidate again.
		_, isUnpinned := s.pins.excludePinned(c.File, []Range{wholeFile})
		if isUnpinned && c.isClosed() && c.liveEnd == 0 && s.GetUsage(c.File).RecordCount == 0 {
			err = s.removeFile(c.file, path)
		} else {
			c.isPinned = !isUnpinned && c.liveEnd == 0
			err = s.punchHoles(c, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			s.setMissing(c.file, true)
			return nil
		}
	}
	if err != nil {
		s.handleWriteError(c.file.disk, fmt.Errorf("reclaim %s: %w", c.File, err))
	}
	c.isDone = err == nil && !c.isPinned
	return err
}

func (s *Set) removeFile(f *file, path string) error {
	// A file that returns after a power loss has no usage, and is removed again.
	if err := s.options.FS.Remove(path); err != nil {
		return err
	}
	s.mutex.Lock()
	s.forgetLocked(f)
	s.counters.DeletedFiles++
	s.mutex.Unlock()
	s.options.Readers.Forget(uint64(f.id))
	return nil
}

func (s *Set) punchHoles(c *Candidate, path string) error {
	files := s.options.FS
	info, err := files.Stat(path)
	if err != nil {
		return err
	}
	end := min(c.limit, AlignUp(info.Size()))
	c.AddLiveRange(Range{end, end})
	holes, isAll := s.pins.excludePinned(c.File, c.holes)
	if c.isPinned = c.isPinned || !isAll; len(holes) == 0 {
		return nil
	}
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, hole := range holes {
		if err := punchHole(files, path, file, hole); err != nil {
			return err
		}
	}
	if !c.isClosed() {
		return nil // The next start reclaims the file again.
	}
	usage := s.GetUsage(c.File)
	c.needsSeparation = usage.LiveBytes <= info.Size()-info.Size()/minDeadDivisor && mayShareExtents(file)
	if info.Size() < usage.End {
		return file.Sync() // A larger size could hide the truncation.
	}
	return errors.Join(markPunched(file, info.Size()), file.Sync())
}

// FinishReclaim ends the work on a candidate. It reports whether that changes the file's
// usage, which the caller should store.
func (s *Set) FinishReclaim(c *Candidate) (isChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := c.file
	if !c.isDone || s.files[f.id] != f {
		return false
	}
	f.setReclaimedBytes(max(f.reclaimedBytes, c.freedBytes))
	f.isInherited = f.isInherited && !c.isInherited
	if f.generation != c.generation || c.limit < c.dirtyRange.End {
		return false
	}
	delete(s.dirty, f.id)
	f.usage.IsReclaimed = c.isClosed()
	return f.usage.IsReclaimed && f.usage.LiveBytes > 0
}
