package bodies

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minFreePerDeadByte is the ratio of free to dead space below which reclaiming is urgent.
const minFreePerDeadByte = 8

// Candidate is a file that may hold dead bytes. The caller passes each body that its
// index has in the file, after ListCandidates has returned, to AddLiveRange. No
// other byte of the candidate can be referenced afterwards.
type Candidate struct {
	File FileID

	file       *file
	generation uint64
	deadBytes  int64
	// limit is the start of what is pending or unwritten. It is math.MaxInt64 in a closed file.
	limit int64
	// hasPending means that dead bytes may follow limit.
	hasPending bool
	// holes are the gaps below liveEnd.
	holes   []Range
	liveEnd int64
	isDone  bool
}

func (c *Candidate) isClosed() bool { return c.limit == math.MaxInt64 }

// AddLiveRange keeps a range. The calls must be in the order of the starts.
func (c *Candidate) AddLiveRange(live Range) {
	if end := min(live.Start, c.limit); c.liveEnd < end {
		c.holes = append(c.holes, Range{c.liveEnd, end})
	}
	c.liveEnd = max(c.liveEnd, AlignUp(live.End))
}

// GetHoleCount returns how many ranges the candidate holds in memory.
func (c *Candidate) GetHoleCount() int { return len(c.holes) }

// GetDiskNumber is equal for the candidates of one disk.
func (c *Candidate) GetDiskNumber() uint32 { return c.File.getDiskNumber() }

func compareFiles(a, b *file) int { return cmp.Compare(a.id, b.id) }

// ListCandidates returns the files to reclaim, those with the most dead bytes first.
// Without includesInherited, it omits the files that may hold bodies which an earlier
// process committed and which the index has lost.
func (s *Set) ListCandidates(includesInherited bool) (candidates []*Candidate) {
	s.mutex.RLock()
	for _, f := range s.dirty {
		if f.isLost() || f.isInherited && !includesInherited {
			continue
		}
		c := &Candidate{File: f.id, file: f, generation: f.generation, deadBytes: f.deadBytes, limit: math.MaxInt64}
		if w := f.writer; w != nil {
			c.limit, c.hasPending = w.end, len(w.pendingOffsets) > 0
			if c.hasPending {
				c.limit = w.pendingOffsets[0]
			}
		}
		if c.limit > 0 {
			candidates = append(candidates, c)
		}
	}
	s.mutex.RUnlock()
	slices.SortFunc(candidates, func(a, b *Candidate) int {
		return cmp.Or(cmp.Compare(b.deadBytes, a.deadBytes), compareFiles(a.file, b.file))
	})
	return candidates
}

// IsReclaimUrgent reports whether a disk with dead bytes is full, or nearly so.
func (s *Set) IsReclaimUrgent() bool {
	s.measureAllSpace()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	deadBytes := map[*disk]int64{}
	for _, f := range s.dirty {
		deadBytes[f.disk] += f.deadBytes
	}
	for d, size := range deadBytes {
		isShort := d.space.totalBytes > 0 &&
			d.space.freeBytes < s.options.GetReserveBytes(d.space.totalBytes)+minFreePerDeadByte*size
		if d.directory != nil && (isShort || s.isFullLocked(d)) {
			return true
		}
	}
	return false
}

// Reclaim frees what c does not keep: the whole file if it is closed and has no live range.
func (s *Set) Reclaim(c *Candidate) error {
	path, isMounted := s.getDiskPath(c.file.disk)
	if !isMounted {
		return nil
	}
	if err := s.confirmDisk(c.file.disk, path); err != nil {
		return err
	}
	path = s.getPath(path, c.File)
	var err error
	if c.isClosed() && c.liveEnd == 0 {
		err = s.removeFile(c.file, path)
	} else {
		err = s.punchHoles(c, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		s.setMissing(c.file, true)
		return nil
	}
	c.isDone = err == nil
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
	if len(c.holes) == 0 {
		return nil
	}
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, hole := range c.holes {
		if err := punchHole(files, path, file, hole); err != nil {
			return err
		}
	}
	if !c.isClosed() {
		return nil // The next start reclaims the file again.
	}
	return file.Sync()
}

// FinishReclaim ends the work on a candidate. If that changes the file's usage, it returns
// the new one, which the caller should store.
func (s *Set) FinishReclaim(c *Candidate) (usage Usage, isChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := c.file
	if !c.isDone || s.files[f.id] != f {
		return usage, false
	}
	f.deadBytes, f.isInherited = max(0, f.deadBytes-c.deadBytes), false
	if f.generation != c.generation || c.hasPending {
		return usage, false
	}
	delete(s.dirty, f.id)
	f.usage.IsReclaimed = c.isClosed()
	return f.usage, f.usage.IsReclaimed && f.usage.LiveBytes > 0
}
