package keyindex

import (
	"slices"
	"sort"
	"sync"

	"plenum/internal/store/schema"
)

const (
	// maxGapLength is the number of tombstones that are verified at once, and so also bounds
	// the work that follows the loss of a gap.
	maxGapLength = 8192
	maxGapCount  = 1 << 16
	maxHintCount = 1 << 18
)

// gap is a key range [start, end) in which every entry is a committed tombstone.
type gap struct {
	start, end string
	// count estimates the tombstones.
	count int
}

// hint is a key range [first, last] in which a gap may be missing.
type hint struct{ first, last string }

// gapTable has the key ranges that listings skip.
//
// A page that lacks a key says that the member holds no record of it or a committed tombstone. If
// a majority says that, the newest committed record is a tombstone. A tombstone that may be on
// a minority must stay in the page, so that the listing commits it before it hides an object.
//
// The table is only in memory. A change is removed from it before the change becomes visible.
type gapTable struct {
	// minLength is the number of tombstones below which stepping over them is cheap enough.
	minLength int

	mutex sync.RWMutex
	// gaps are disjoint and in key order.
	gaps []gap
	// hints are for visible changes, and writingHints for the current write.
	hints, writingHints []hint
	// hasAllHints is false at the start, and after hints has overflowed.
	hasAllHints bool
	// changed has the keys of the last writingCount changes, which are not visible yet, and
	// while isWatching also those of earlier changes since startWatch.
	changed      []string
	writingCount int
	isWatching   bool
}

// search returns the index of the first gap that ends after key, and whether that contains key.
func (t *gapTable) search(key string) (index int, isInside bool) {
	index = sort.Search(len(t.gaps), func(index int) bool { return key < t.gaps[index].end })
	return index, index < len(t.gaps) && t.gaps[index].start <= key
}

// skip returns the smallest key from key on that is in no gap. It does not retain key.
func (t *gapTable) skip(key string) (next string, hasSkipped bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	index, hasSkipped := t.search(key)
	for ; index < len(t.gaps) && t.gaps[index].start <= key; index++ {
		key = t.gaps[index].end
	}
	return key, hasSkipped
}

// beginChanges must precede the index write that makes changes visible.
func (t *gapTable) beginChanges(changes []schema.Change) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hintCount := len(t.hints)
	for index := range changes {
		previous, next := &changes[index].Previous, &changes[index].Next
		wasHideable := previous.Tombstone && !previous.Tentative && !previous.IsUncountable
		switch {
		case next.IsEmpty():
			t.removeTombstone(next.Key)
		case wasHideable && isHideable(next) && next.Version == previous.Version:
		default:
			t.changed, t.writingCount = append(t.changed, next.Key), t.writingCount+1
			t.split(next.Key)
			if isHideable(next) {
				t.addHint(hint{next.Key, next.Key})
			}
		}
	}
	t.writingHints, t.hints = append(t.writingHints[:0], t.hints[hintCount:]...), t.hints[:hintCount]
}

// finishChanges must follow that write.
func (t *gapTable) finishChanges() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hints = append(t.hints, t.writingHints...)
	if t.writingCount = 0; !t.isWatching {
		t.changed = t.changed[:0]
	}
}

func isHideable(e *schema.Entry) bool { return e.Tombstone && e.IsVote() }

func (t *gapTable) removeTombstone(key string) {
	if index, isInside := t.search(key); isInside {
		if t.gaps[index].count--; t.gaps[index].count == 0 {
			t.replace(index)
		}
	}
}

// split removes key from its gap.
func (t *gapTable) split(key string) {
	index, isInside := t.search(key)
	if !isInside {
		return
	}
	g := t.gaps[index]
	if g.count/2 < t.minLength || len(t.gaps) >= maxGapCount {
		t.replace(index)
		return
	}
	parts := []gap{{g.start, key, g.count / 2}, {key + "\x00", g.end, g.count / 2}}
	t.replace(index, slices.DeleteFunc(parts, func(part gap) bool { return part.start == part.end })...)
}

// replace puts parts in the place of the gap at index. Without parts, the range is searched again.
func (t *gapTable) replace(index int, parts ...gap) {
	if len(parts) == 0 {
		t.addHint(hint{t.gaps[index].start, t.gaps[index].end})
	}
	t.gaps = slices.Replace(t.gaps, index, index+1, parts...)
}

func (t *gapTable) addHint(h hint) {
	if len(t.hints) < maxHintCount {
		t.hints = append(t.hints, h)
	} else {
		t.hasAllHints = false
	}
}

func (t *gapTable) addHints(hints ...hint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, h := range hints {
		t.addHint(h)
	}
}

// takeHints returns and removes the hints, and reports whether none is missing.
func (t *gapTable) takeHints() (hints []hint, hasAll bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hints, hasAll, t.hints, t.hasAllHints = t.hints, t.hasAllHints, nil, true
	return hints, hasAll
}

func (t *gapTable) clear() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.gaps = nil
}

func (t *gapTable) markHintsLost() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasAllHints = false
}

// startWatch must precede the read of the entries from which finishWatch makes a gap. It returns the
// range between the gaps around key, in which "" is no bound. One goroutine at a time may watch.
func (t *gapTable) startWatch(key string) (lower, upper string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isWatching, t.changed = true, slices.Delete(t.changed, 0, len(t.changed)-t.writingCount)
	index, _ := t.search(key)
	if index > 0 {
		lower = t.gaps[index-1].end
	}
	if index < len(t.gaps) {
		upper = t.gaps[index].start
	}
	return lower, upper
}

// finishWatch adds gaps, without the keys that have changed since startWatch.
func (t *gapTable) finishWatch(gaps []gap) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isWatching = false; len(gaps) == 0 {
		return
	}
	for _, g := range gaps {
		t.insert(g)
	}
	for _, key := range t.changed {
		t.split(key)
	}
}

func (t *gapTable) insert(g gap) {
	if len(t.gaps) >= maxGapCount && !t.evictShorter(g.count) {
		return
	}
	index, _ := t.search(g.start)
	if index > 0 && t.gaps[index-1].end == g.start && t.gaps[index-1].count+g.count <= maxGapLength {
		t.gaps[index-1].end = g.end
		t.gaps[index-1].count += g.count
	} else {
		t.gaps = slices.Insert(t.gaps, index, g)
	}
}

// evictShorter removes a gap with fewer than count tombstones, if there is one.
func (t *gapTable) evictShorter(count int) bool {
	index := slices.IndexFunc(t.gaps, func(g gap) bool { return g.count < count })
	if index >= 0 {
		t.gaps = slices.Delete(t.gaps, index, index+1)
	}
	return index >= 0
}
