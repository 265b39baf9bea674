package store

import (
	"fmt"
	"sync/atomic"

	"plenum/internal/replica"
)

const maxAbandonedBytes = 256 << 20

// abandonedBodies counts the memory of the bodies whose calls have ended while their commits are queued. A sender
// limits only its calls in flight, and the cost of a queued commit leaves out the bodies that are in body files.
type abandonedBodies struct{ byteCount atomic.Int64 }

// checkLimit returns ErrOverloaded if a request with bodyBytes of bodies must not be queued.
func (a *abandonedBodies) checkLimit(bodyBytes int64) error {
	if byteCount := a.byteCount.Load(); bodyBytes > 0 && byteCount >= maxAbandonedBytes {
		return fmt.Errorf("commit queue holds %d bytes of writes that have timed out: %w", byteCount, replica.ErrOverloaded)
	}
	return nil
}

// abandonedCharge adds byteCount to total from abandon until release, unless release comes first.
type abandonedCharge struct {
	total     *abandonedBodies
	byteCount int64
	// hasEnded is set by the first of abandon and release.
	hasEnded atomic.Bool
}

func (c *abandonedCharge) abandon() {
	if !c.hasEnded.Swap(true) {
		c.total.byteCount.Add(c.byteCount)
	}
}

func (c *abandonedCharge) release() {
	if c.hasEnded.Swap(true) {
		c.total.byteCount.Add(-c.byteCount)
	}
}
