//go:build testhooks

package node

import (
	"cmp"
	"fmt"
	"os"
	"time"
)

// newClock returns the wall clock shifted by PLENUM_CLOCK_OFFSET, such as "-3h".
// Only tests build this file. Signature checks keep the unshifted clock.
func newClock() (func() time.Time, error) {
	offset, err := time.ParseDuration(cmp.Or(os.Getenv("PLENUM_CLOCK_OFFSET"), "0s"))
	if err != nil {
		return nil, fmt.Errorf("PLENUM_CLOCK_OFFSET: %w", err)
	}
	return func() time.Time { return time.Now().Add(offset) }, nil
}
