package register

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// Clock is a member's hybrid logical clock, in microseconds. It follows the highest
// wall clock in the cluster, so that a first proposal is usually high enough and
// the version index grows at its end. No result depends on it.
type Clock struct {
	// Every write changes time, so it shares no cache line with what reads load.
	_    cpu.CacheLinePad
	time atomic.Uint64
	_    cpu.CacheLinePad
}

// Get returns the highest time so far.
func (c *Clock) Get() uint64 { return c.time.Load() }

// Observe raises the clock to time.
func (c *Clock) Observe(time uint64) { raise(&c.time, time) }

// Reserve returns the first of count consecutive times above all earlier ones.
func (c *Clock) Reserve(count int) uint64 { return c.time.Add(uint64(count)) - uint64(count) + 1 }

func raise(value *atomic.Uint64, minimum uint64) {
	for current := value.Load(); current < minimum && !value.CompareAndSwap(current, minimum); {
		current = value.Load()
	}
}
