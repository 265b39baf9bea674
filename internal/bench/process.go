package bench

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// resolvePID returns the pid that text is, or that the file named text holds.
func resolvePID(text string) (int, error) {
	if _, err := strconv.Atoi(text); err != nil {
		data, err := os.ReadFile(text)
		if err != nil {
			return 0, fmt.Errorf("read pid file: %w", err)
		}
		text = strings.TrimSpace(string(data))
	}
	// kill(2) takes 32 bits, and gives 0 and negative values the meaning of process groups.
	pid, err := strconv.ParseInt(text, 10, 32)
	if err != nil || pid <= 0 {
		return 0, fmt.Errorf("pid %.40q: expected a positive 32-bit integer", text)
	}
	return int(pid), nil
}

// readProcessSeconds returns the total user and system CPU time of the given processes.
func readProcessSeconds(pids []int) (total float64, err error) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		statistics, err := process.Stat()
		if err != nil {
			return 0, err
		}
		total += statistics.CPUTime()
	}
	return total, nil
}

// cpuUsage is a reading of cumulative CPU seconds. server is 0 if a server process has ended.
type cpuUsage struct {
	user, system, server float64
}

func readCPUUsage(serverPIDs []int) cpuUsage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	server, _ := readProcessSeconds(serverPIDs)
	return cpuUsage{float64(usage.Utime.Nano()) / 1e9, float64(usage.Stime.Nano()) / 1e9, server}
}

// pauseProcess stops pid for duration, and resumes it early if ctx ends.
func pauseProcess(ctx context.Context, pid int, duration time.Duration) error {
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return fmt.Errorf("stop process %d: %w", pid, err)
	}
	waitUntil(ctx, time.Now().Add(duration))
	return syscall.Kill(pid, syscall.SIGCONT)
}

// waitUntil returns at deadline or when ctx ends, and reports whether ctx is still live.
func waitUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return ctx.Err() == nil
}
