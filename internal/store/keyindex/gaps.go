package keyindex

import (
	"slices"
	"sort"
	"sync"

	"plenum/internal/record"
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
	// count estimates the tombstones. A gap outlasts their purge, so that listings skip Pebble's deletion markers too.
	count int
}

// hint is a key range [first, last] in which a gap may be missing.
type hint struct{ first, last string }

// searchSet is where gaps may be missing.
type searchSet struct {
	hints []hint
	// versions has those of the tombstones that caused hints. If hasLostHints is set, all tombstones in it must be visited.
	versions     record.VersionRange
	hasLostHints bool
}

func (s *searchSet) addHint(h hint) {
	if len(s.hints) < maxHintCount {
		s.hints = append(s.hints, h)
	} else {
		s.hasLostHints = true
	}
}

func (s *searchSet) add(other *searchSet) {
	for _, h := range other.hints {
		s.addHint(h)
	}
	s.versions, s.hasLostHints = joinRanges(s.versions, other.versions), s.hasLostHints || other.hasLostHints
}

// joinRanges returns the smallest range that contains a and b.
func joinRanges(a, b record.VersionRange) record.VersionRange {
	switch {
	case a.Start == a.End:
		return b
	case b.Start == b.End:
		return a
	default:
		return record.VersionRange{Start: a.Start.Min(b.Start), End: a.End.Max(b.End)}
	}
}

// gapTable has the key ranges that listings skip.
//
// A page that lacks a key says that the member holds no record of it or a committed tombstone. If
// a majority says that, the newest committed record is a tombstone. A tombstone that may be on
// a minority must stay in the page, so that the listing commits it before it hides an object.
//
// A change is removed from the table before it becomes visible, and from the stored copy in the same index write.
type gapTable struct {
	// minLength is the number of tombstones below which stepping over them is cheap enough.
	minLength int

	mutex sync.RWMutex
	// gaps are disjoint and in key order.
	gaps []gap
	// pending is for visible changes, and writing for the current write. searching has the versions of the current search.
	pending, writing searchSet
	searching        record.VersionRange
	// changed has the keys of the last writingCount changes, which are not visible yet, and
	// while isWatching also those of earlier changes since startWatch.
	changed      []string
	writingCount int
	isWatching   bool
	// unsavedStarts are the keys at which the stored gaps may differ, and savedVersions the stored range of the search.
	unsavedStarts map[string]struct{}
	savedVersions record.VersionRange
}

// search returns the index of the first gap that ends after key, and whether that contains key.
func (t *gapTable) search(key string) (index int, isInside bool) {
	index = sort.Search(len(t.gaps), func(index int) bool { return key < t.gaps[index].end })
	return index, index < len(t.gaps) && t.gaps[index].start <= key
}

// skip returns the smallest key from key on that is in no gap, and the index key of the next gap or nil.
func (t *gapTable) skip(key string) (next string, nextGap []byte) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	index, _ := t.search(key)
	for ; index < len(t.gaps) && t.gaps[index].start <= key; index++ {
		key = t.gaps[index].end
	}
	if index < len(t.gaps) {
		nextGap = appendRecordKey(nil, recordSpace, t.gaps[index].start)
	}
	return key, nextGap
}

// beginChanges must precede the index write that makes changes visible.
func (t *gapTable) beginChanges(changes []schema.Change) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range changes {
		previous, next := &changes[index].Previous, &changes[index].Next
		wasHideable := previous.Tombstone && !previous.Tentative && !previous.IsUncountable
		switch {
		case changes[index].IsCopy:
		case next.IsEmpty():
			t.removeTombstone(next.Key)
		case wasHideable && isHideable(next) && next.Version == previous.Version:
		default:
			t.changed, t.writingCount = append(t.changed, next.Key), t.writingCount+1
			t.split(next.Key, &t.writing)
			if isHideable(next) {
				t.writing.addHint(hint{next.Key, next.Key})
				t.writing.versions = joinRanges(t.writing.versions, record.VersionRange{Start: next.Version, End: next.Version.Next()})
			}
		}
	}
}

// finishChanges must follow that write.
func (t *gapTable) finishChanges() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending.add(&t.writing)
	t.writing = searchSet{hints: t.writing.hints[:0]}
	if t.writingCount = 0; !t.isWatching {
		t.changed = t.changed[:0]
	}
}

func isHideable(e *schema.Entry) bool { return e.Tombstone && e.IsVote() }

// removeTombstone joins a gap that becomes empty with its empty neighbors.
func (t *gapTable) removeTombstone(key string) {
	index, isInside := t.search(key)
	if !isInside || t.gaps[index].count == 0 {
		return
	}
	t.unsavedStarts[t.gaps[index].start] = struct{}{}
	if t.gaps[index].count--; t.gaps[index].count == 0 {
		t.joinWithNext(index, 0)
		t.joinWithNext(index-1, 0)
	}
}

// joinWithNext joins the gap at index with an adjacent one, if both have at most maxCount tombstones together.
func (t *gapTable) joinWithNext(index, maxCount int) {
	if index < 0 || index+1 >= len(t.gaps) {
		return
	}
	if first, second := t.gaps[index], t.gaps[index+1]; first.end == second.start && first.count+second.count <= maxCount {
		t.replace(index, index+2, gap{first.start, second.end, first.count + second.count})
	}
}

// split removes key from its gap. If that leaves no gap, its tombstones are added to search.
func (t *gapTable) split(key string, search *searchSet) {
	index, isInside := t.search(key)
	if !isInside {
		return
	}
	g := t.gaps[index]
	if g.count/2 < t.minLength || len(t.gaps) >= maxGapCount {
		if t.replace(index, index+1); g.count > 0 {
			search.addHint(hint{g.start, g.end})
		}
		return
	}
	parts := []gap{{g.start, key, g.count / 2}, {key + "\x00", g.end, g.count / 2}}
	t.replace(index, index+1, slices.DeleteFunc(parts, func(part gap) bool { return part.start == part.end })...)
}

// replace puts parts in the place of the gaps with an index in [start, end).
func (t *gapTable) replace(start, end int, parts ...gap) {
	for _, g := range slices.Concat(t.gaps[start:end], parts) {
		t.unsavedStarts[g.start] = struct{}{}
	}
	t.gaps = slices.Replace(t.gaps, start, end, parts...)
}

func (t *gapTable) addHints(hints ...hint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending.add(&searchSet{hints: hints})
}

// beginSearch returns and removes what is pending.
func (t *gapTable) beginSearch() (search searchSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	search, t.searching = t.pending, t.pending.versions
	t.pending = searchSet{hints: make([]hint, 0, len(search.hints)*5/4)} // The next search will have about as many.
	return search
}

// finishSearch makes remaining pending again.
func (t *gapTable) finishSearch(remaining *searchSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending.add(remaining)
	t.searching = record.VersionRange{}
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
		t.split(key, &t.pending)
	}
}

// insert replaces the gap with the fewest tombstones if the table is full.
func (t *gapTable) insert(g gap) {
	if len(t.gaps) >= maxGapCount {
		shortest := slices.MinFunc(t.gaps, func(a, b gap) int { return a.count - b.count })
		if shortest.count >= g.count {
			return
		}
		index, _ := t.search(shortest.start)
		t.replace(index, index+1)
	}
	index, _ := t.search(g.start)
	t.replace(index, index, g)
	if index > 0 && t.gaps[index-1].count > 0 { // An empty gap can be far longer than maxGapLength.
		t.joinWithNext(index-1, maxGapLength)
	}
}
