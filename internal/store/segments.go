package store

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"plenum/internal/wire"
)

const (
	segmentSuffix = ".log"
	// hasDecisionsFlag is set in the stored size of a segment, except in format 1.
	hasDecisionsFlag = 1 << 48
)

// segment is the usage of one log file. The index stores its sizes and changeCount.
type segment struct {
	number uint64
	// size is the end of the last frame. liveBytes is the share of the current
	// records whose bodies are in the segment.
	size, liveBytes int64
	// decisionBytes is what the frames with changes have besides the records of their
	// bodies, and changeCount counts those changes. Neither falls when a key changes.
	decisionBytes, changeCount int64

	// isRetired means that a rebuild does not need the segment's decisions.
	isRetired bool
	// evacuated means that the whole index has been searched for its bodies.
	evacuated bool
	// stuckBytes is what the last compaction had to leave, being damaged.
	stuckBytes int64
}

// isListed reports whether the segment belongs in the manifest.
func (g *segment) isListed() bool { return !g.isRetired && g.size > 0 }

// getRetainedBytes returns the most that a compaction of the segment writes.
func (g *segment) getRetainedBytes() int64 {
	if g.isRetired {
		return g.liveBytes
	}
	return g.liveBytes + g.decisionBytes
}

func (g *segment) Code(c *wire.Codec) {
	flaggedSize := g.size | hasDecisionsFlag
	wire.Int(c, &flaggedSize)
	wire.Int(c, &g.liveBytes)
	if flaggedSize&hasDecisionsFlag != 0 {
		wire.Int(c, &g.decisionBytes)
		wire.Int(c, &g.changeCount)
	}
	if c.IsDecoding() {
		g.size = flaggedSize &^ hasDecisionsFlag
	}
}

// segmentTable has all segments that exist or hold a current body.
type segmentTable struct {
	mutex      sync.Mutex
	entries    map[uint64]*segment
	totalBytes atomic.Int64
}

// update changes a segment, which it adds if necessary, and returns a copy.
func (t *segmentTable) update(number uint64, update func(*segment)) segment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	g := t.entries[number]
	if g == nil {
		g = &segment{number: number}
		t.entries[number] = g
	}
	previousSize := g.size
	update(g)
	t.totalBytes.Add(g.size - previousSize)
	return *g
}

// get returns a copy of a segment, which is empty if it does not exist.
func (t *segmentTable) get(number uint64) segment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return *cmp.Or(t.entries[number], &segment{number: number})
}

// countDecisions must precede the publication of f, which stores the result.
func (t *segmentTable) countDecisions(f *frame) {
	if len(f.changes) == 0 {
		return
	}
	size := f.end - f.offset
	for index := range f.changes {
		if e := &f.changes[index].next; f.containsBody(e) {
			size -= e.getFootprint().fileBytes
		}
	}
	t.update(f.segment, func(g *segment) {
		g.decisionBytes += max(size, 0)
		g.changeCount += int64(len(f.changes))
	})
}

func (t *segmentTable) retire(number uint64) {
	t.update(number, func(g *segment) { g.isRetired = true })
}

// hasListedBefore reports whether a rebuild reads a segment below number.
func (t *segmentTable) hasListedBefore(number uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, g := range t.entries {
		if g.isListed() && g.number < number {
			return true
		}
	}
	return false
}

func (t *segmentTable) remove(number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if g := t.entries[number]; g != nil {
		t.totalBytes.Add(-g.size)
		delete(t.entries, number)
	}
}

// list returns copies of all segments in log order.
func (t *segmentTable) list() []segment {
	t.mutex.Lock()
	segments := make([]segment, 0, len(t.entries))
	for _, g := range t.entries {
		segments = append(segments, *g)
	}
	t.mutex.Unlock()
	slices.SortFunc(segments, func(a, b segment) int { return cmp.Compare(a.number, b.number) })
	return segments
}

func (s *Store) getSegmentPath(number uint64) string {
	return s.directory.GetPath(segmentsName, fmt.Sprintf("%010d%s", number, segmentSuffix))
}

// listSegmentFiles returns the numbers of the segments on disk, ascending.
func (s *Store) listSegmentFiles() ([]uint64, error) {
	names, err := s.fs.List(s.directory.GetPath(segmentsName))
	var numbers []uint64
	for _, name := range names {
		digits, found := strings.CutSuffix(name, segmentSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); found && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}
