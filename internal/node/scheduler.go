package node

import (
	"runtime"

	"plenum/internal/config"
	"plenum/internal/scheduler"
)

func newScheduler(settings config.Repair) *scheduler.Scheduler {
	options := scheduler.Options{ProcessorCount: runtime.GOMAXPROCS(0), ReadCPUTimes: readCPUTimes}
	options.Limits[scheduler.ClassCatchUp] = scheduler.Limits{
		Floor:   scheduler.Rate{Records: int64(settings.MinRecordsPerSecond), Bytes: settings.MinBytesPerSecond.Bytes},
		Ceiling: scheduler.Rate{Records: int64(settings.MaxRecordsPerSecond), Bytes: settings.MaxBytesPerSecond.Bytes},
	}
	scrubRate := settings.ScrubBytesPerSecond.Bytes
	options.Limits[scheduler.ClassScrub] = scheduler.Limits{Floor: scheduler.Rate{Bytes: scrubRate / 2}, Ceiling: scheduler.Rate{Bytes: scrubRate}}
	return scheduler.New(options)
}
