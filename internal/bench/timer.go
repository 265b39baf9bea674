package bench

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer waits for the first of a timerfd and a runtime timer. In an idle process the runtime timer fires up
// to 1 ms late, because its epoll timeout is in milliseconds. In a busy process the timerfd is noticed late, because
// the runtime polls descriptors less often than timers (journal/load-generator.md).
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
	if err := timer.file.SetReadDeadline(time.Now().Add(duration)); err != nil {
		return err
	}
	if _, err := timer.file.Read(timer.expiries[:]); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

func (timer *preciseTimer) Close() error { return timer.file.Close() }
