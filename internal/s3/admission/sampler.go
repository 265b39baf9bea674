package admission

import (
	"encoding/binary"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Sampler measures the load of the process, for one goroutine at a time.
type Sampler interface {
	// MeasureSchedulingDelay waits for as long as the goroutine of a socket that becomes ready now.
	MeasureSchedulingDelay() time.Duration
	// GetCPUTime returns the total of all threads.
	GetCPUTime() time.Duration
}

// ProcessSampler is the Sampler of this process.
type ProcessSampler struct{ event *os.File }

// NewProcessSampler opens one descriptor.
func NewProcessSampler() (*ProcessSampler, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	return &ProcessSampler{os.NewFile(uintptr(descriptor), "eventfd")}, nil
}

// MeasureSchedulingDelay waits for an event in epoll. A timer or runtime.Gosched would miss most of the
// delay, because a busy scheduler leaves ready sockets in the kernel.
func (s *ProcessSampler) MeasureSchedulingDelay() time.Duration {
	startTime, isSignaled := time.Now(), false
	raw, _ := s.event.SyscallConn() // It fails only for a nil file.
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		if isSignaled {
			return true
		}
		isSignaled = true
		// Each write is an event for the runtime's edge-triggered epoll, so nothing reads the counter.
		_, err := unix.Write(int(descriptor), binary.NativeEndian.AppendUint64(nil, 1))
		return err != nil
	})
	return time.Since(startTime)
}

// GetCPUTime implements Sampler.
func (*ProcessSampler) GetCPUTime() time.Duration {
	var total unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &total) // It fails only for an invalid argument.
	return time.Duration(total.Nano())
}

// Close makes every later delay zero.
func (s *ProcessSampler) Close() { s.event.Close() }
