//go:build !linux

package bench

import "time"

// preciseTimer uses the runtime's timers, whose kqueue timeout has nanosecond resolution.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) Sleep(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (*preciseTimer) Close() error { return nil }
