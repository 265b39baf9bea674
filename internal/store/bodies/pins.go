package bodies

import (
	"cmp"
	"slices"
	"sync"
)

// pins has the ranges that readers still need. Its mutex is a leaf.
type pins struct {
	mutex  sync.Mutex
	ranges map[FileID][]Range
}

// Pin keeps a range from being reclaimed until release. It must come within the grace period of the range.
func (s *Set) Pin(id FileID, pinned Range) (release func()) {
	p := &s.pins
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ranges[id] = append(p.ranges[id], pinned)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		index := slices.Index(p.ranges[id], pinned)
		if p.ranges[id] = slices.Delete(p.ranges[id], index, index+1); len(p.ranges[id]) == 0 {
			delete(p.ranges, id)
		}
	}
}

// excludePinned returns the parts of holes, which are ascending, that no pin covers, and whether that is all of them.
func (p *pins) excludePinned(id FileID, holes []Range) (unpinned []Range, isAll bool) {
	p.mutex.Lock()
	pinned := slices.Clone(p.ranges[id])
	p.mutex.Unlock()
	slices.SortFunc(pinned, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, hole := range holes {
		for _, pin := range pinned {
			if pin.Start < hole.End && hole.Start < pin.End {
				unpinned, hole.Start = append(unpinned, Range{hole.Start, pin.Start}), AlignUp(pin.End)
			}
		}
		unpinned = append(unpinned, hole)
	}
	unpinned = slices.DeleteFunc(unpinned, func(hole Range) bool { return hole.Start >= hole.End })
	return unpinned, slices.Equal(unpinned, holes)
}
