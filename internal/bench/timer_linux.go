package bench

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd. time.Sleep in an idle process wakes up to 1 ms late, because the runtime's
// epoll timeout is in milliseconds; a readable descriptor ends that wait at once (journal/load-generator.md).
type preciseTimer struct {
	descriptor int
	file       *os.File
	expiries   [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// Sleep blocks for duration, which must be positive.
func (timer *preciseTimer) Sleep(duration time.Duration) error {
	if err := unix.TimerfdSettime(timer.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("set timerfd: %w", err)
	}
	_, err := timer.file.Read(timer.expiries[:])
	return err
}

func (timer *preciseTimer) Close() error { return timer.file.Close() }
