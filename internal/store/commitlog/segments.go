package commitlog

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
	// SegmentSuffix ends the name of a segment file.
	SegmentSuffix = ".log"
	// hasDecisionsFlag is set in the stored size of a segment, except in format 1.
	hasDecisionsFlag = 1 << 48
)

// Segment is the usage of one log file. The index stores its sizes and ChangeCount.
type Segment struct {
	Number uint64
	// Size is the end of the last frame. LiveBytes is the share of the current
	// records whose bodies are in the segment.
	Size, LiveBytes int64
	// DecisionBytes is what the frames with changes have besides the records of their
	// bodies, and ChangeCount counts those changes. Neither falls when a key changes.
	DecisionBytes, ChangeCount int64

	// IsRetired means that a rebuild does not need the segment's decisions.
	IsRetired bool
	// IsIndexScanned means that the whole index has been searched for its bodies.
	IsIndexScanned bool
	// StuckBytes is what the last compaction had to leave, being damaged.
	StuckBytes int64
}

// IsListed reports whether the segment belongs in the manifest.
func (g *Segment) IsListed() bool { return !g.IsRetired && g.Size > 0 }

// GetRetainedBytes returns the most that a compaction of the segment writes.
func (g *Segment) GetRetainedBytes() int64 {
	if g.IsRetired {
		return g.LiveBytes
	}
	return g.LiveBytes + g.DecisionBytes
}

func (g *Segment) Code(c *wire.Codec) {
	flaggedSize := g.Size | hasDecisionsFlag
	wire.Int(c, &flaggedSize)
	wire.Int(c, &g.LiveBytes)
	if flaggedSize&hasDecisionsFlag != 0 {
		wire.Int(c, &g.DecisionBytes)
		wire.Int(c, &g.ChangeCount)
	}
	if c.IsDecoding() {
		g.Size = flaggedSize &^ hasDecisionsFlag
	}
}

// SegmentTable has all segments that exist or hold a current body.
type SegmentTable struct {
	mutex      sync.Mutex
	entries    map[uint64]*Segment
	totalBytes atomic.Int64
}

// Update changes a segment, which it adds if necessary, and returns a copy.
func (t *SegmentTable) Update(number uint64, update func(*Segment)) Segment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	g := t.entries[number]
	if g == nil {
		g = &Segment{Number: number}
		t.entries[number] = g
	}
	previousSize := g.Size
	update(g)
	t.totalBytes.Add(g.Size - previousSize)
	return *g
}

// Get returns a copy of a segment, which is empty if it does not exist.
func (t *SegmentTable) Get(number uint64) Segment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return *cmp.Or(t.entries[number], &Segment{Number: number})
}

// CountDecisions must precede the publication of f, which stores the result.
func (t *SegmentTable) CountDecisions(f *Frame) {
	if len(f.Changes) == 0 {
		return
	}
	size := f.End - f.Offset
	for index := range f.Changes {
		if e := &f.Changes[index].Next; f.ContainsBody(e) {
			size -= e.GetSummary().FileBytes
		}
	}
	t.Update(f.Segment, func(g *Segment) {
		g.DecisionBytes += max(size, 0)
		g.ChangeCount += int64(len(f.Changes))
	})
}

// Retire omits a segment from the next manifest.
func (t *SegmentTable) Retire(number uint64) {
	t.Update(number, func(g *Segment) { g.IsRetired = true })
}

// HasListedBefore reports whether a rebuild reads a segment below number.
func (t *SegmentTable) HasListedBefore(number uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, g := range t.entries {
		if g.IsListed() && g.Number < number {
			return true
		}
	}
	return false
}

// Remove forgets a segment whose file has been deleted.
func (t *SegmentTable) Remove(number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if g := t.entries[number]; g != nil {
		t.totalBytes.Add(-g.Size)
		delete(t.entries, number)
	}
}

// List returns copies of all segments in log order.
func (t *SegmentTable) List() []Segment {
	t.mutex.Lock()
	segments := make([]Segment, 0, len(t.entries))
	for _, g := range t.entries {
		segments = append(segments, *g)
	}
	t.mutex.Unlock()
	slices.SortFunc(segments, func(a, b Segment) int { return cmp.Compare(a.Number, b.Number) })
	return segments
}

// GetTotalBytes returns the size of all segments.
func (t *SegmentTable) GetTotalBytes() int64 { return t.totalBytes.Load() }

// GetSegmentPath returns the path of a segment file.
func (l *Log) GetSegmentPath(number uint64) string {
	return l.directory.GetPath(DirectoryName, fmt.Sprintf("%010d%s", number, SegmentSuffix))
}

// listSegmentFiles returns the numbers of the segments on disk, ascending.
func (l *Log) listSegmentFiles() ([]uint64, error) {
	names, err := l.directory.FS.List(l.directory.GetPath(DirectoryName))
	return ParseSegmentNames(names), err
}

// ParseSegmentNames returns the numbers of the segment files among names, ascending.
func ParseSegmentNames(names []string) (numbers []uint64) {
	for _, name := range names {
		digits, found := strings.CutSuffix(name, SegmentSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); found && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}
