package quorum

import (
	"sync/atomic"
	"time"

	"plenum/internal/record"
)

// clock is a hybrid logical clock. The wall clock only keeps versions roughly
// in time order, which makes the version index append-mostly. The order of the
// writes to one key comes from the floor that each write reads from a majority.
type clock struct {
	now    func() time.Time
	writer uint64
	last   atomic.Uint64
}

// stamp returns a new version whose Time is above floor.
func (c *clock) stamp(floor uint64) record.Version {
	wall := uint64(max(0, c.now().UnixMicro()))
	for {
		last := c.last.Load()
		if next := max(wall, last+1, floor+1); c.last.CompareAndSwap(last, next) {
			return record.Version{Time: next, Writer: c.writer}
		}
	}
}
