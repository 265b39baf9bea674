//go:build !testhooks

package node

import "time"

// newClock returns the wall clock.
func newClock() (func() time.Time, error) { return time.Now, nil }
