package quorum

import (
	"sync"
	"sync/atomic"
)

// ClientCheck lets the concurrent writes of one request share the checks of their client, each of which takes a round trip.
type ClientCheck struct {
	mutex        sync.Mutex
	startedCount atomic.Uint64
	lastResult   bool
}

// RunShared returns the result of a call of isDisconnected that has begun after RunShared did. No two such calls overlap.
func (c *ClientCheck) RunShared(isDisconnected func() bool) bool {
	earlierCount := c.startedCount.Load()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.startedCount.CompareAndSwap(earlierCount, earlierCount+1) {
		c.lastResult = isDisconnected()
	}
	return c.lastResult
}
