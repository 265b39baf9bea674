package node

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"plenum/internal/scheduler"
)

// readCPUTimes implements scheduler.Options.ReadCPUTimes. Without /proc/stat, no CPU counts as idle.
func readCPUTimes() (times scheduler.CPUTimes) {
	var processTime unix.Timespec
	var allowed unix.CPUSet
	// These calls fail only for invalid arguments.
	_, _ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &processTime), unix.SchedGetaffinity(0, &allowed)
	times.Process = time.Duration(processTime.Nano())
	if files, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := files.Stat()
		for index, cpu := range stat.CPU {
			if allowed.IsSet(int(index)) {
				times.Idle += time.Duration((cpu.Idle + cpu.Iowait) * float64(time.Second))
				times.Stolen += time.Duration(cpu.Steal * float64(time.Second))
			}
		}
	}
	return times
}
