package keyindex

import (
	"encoding/binary"
	"sync"
)

// slotsPerCopyStep bounds how long a copy delays the committer.
const slotsPerCopyStep = 4096

// slotCopy lets the sums be copied as they were after one write, while later writes change them.
type slotCopy struct {
	// mutex guards the fields below, and the changes of the sums once the table is built.
	mutex sync.Mutex
	// overview describes the index after the last write that the sums include.
	overview *Overview
	// image is nil unless a copy is running. From copiedCount on, it has the negated changes since the start.
	image       slotImage
	copiedCount int
}

// addChanges adds the differences of the current write, which has led to overview.
func (t *slotTable) addChanges(overview *Overview) {
	c := &t.copy
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.overview = overview
	for _, change := range t.changes {
		t.sums[change.slot].Add(change.difference)
		if c.image != nil && change.slot >= c.copiedCount {
			c.image.addToSum(change.slot, -change.difference)
		}
	}
}

// copySums fills image, which is zero, and returns the overview to which it belongs. The table must
// be built, and only one copy may run at a time.
func (t *slotTable) copySums(image slotImage, afterStep func()) *Overview {
	c := &t.copy
	c.mutex.Lock()
	defer c.mutex.Unlock()
	overview := c.overview
	for c.image, c.copiedCount = image, 0; c.copiedCount < len(t.sums); {
		image.addToSum(c.copiedCount, t.sums[c.copiedCount].Load())
		if c.copiedCount++; c.copiedCount%slotsPerCopyStep == 0 {
			c.mutex.Unlock()
			afterStep()
			c.mutex.Lock()
		}
	}
	c.image = nil
	return overview
}

func (m slotImage) addToSum(slot int, term uint64) {
	binary.LittleEndian.PutUint64(m[8*slot:], m.getSum(slot)+term)
}
