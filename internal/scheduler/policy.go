package scheduler

import (
	"math"
	"time"
)

const (
	// A speed is a multiple of each class's floor. Above maxSpeed, work is unlimited.
	minSpeed, maxSpeed = 1.0 / 8, 1024
	// The speed changes once in each interval, by a factor from 1/maxSpeedChange to maxSpeedChange.
	interval, maxSpeedChange = 200 * time.Millisecond, 2
	// The floors apply while the node uses up to floorUtilization of the CPU time that it can get. Each doubling of the speed
	// needs utilizationPerDoubling more idle time, so clients and other work share the CPUs at any load.
	floorUtilization, utilizationPerDoubling = 0.85, 0.03
	// Other programs, which the kernel does not prefer to this one, cannot reduce its CPU time below minCoreCount.
	minCoreCount = 1
	// No client waits for a catch-up, so it has at most saturatedCatchUpSpeed while the CPUs are idle for less than
	// saturatedIdleShare of the time, whoever uses them.
	saturatedCatchUpSpeed, saturatedIdleShare = 0.25, 0.05
)

// CPUTimes are totals since any fixed instant.
type CPUTimes struct {
	// Process is the CPU time of this process, and Idle the idle time of the CPUs on which it may run.
	Process, Idle time.Duration
	// Stolen is the time for which those CPUs have waited for their hypervisor.
	Stolen time.Duration
}

// computeUtilization returns the share of the available CPU time that the process has used from start to end.
func computeUtilization(start, end CPUTimes, duration time.Duration, processorCount int) float64 {
	usedCoreCount, idleCoreCount := (end.Process-start.Process).Seconds()/duration.Seconds(), (end.Idle-start.Idle).Seconds()/duration.Seconds()
	// Work has waited during the stolen time, as it does for a busy CPU.
	usedCoreCount += (end.Stolen - start.Stolen).Seconds() / duration.Seconds()
	return usedCoreCount / max(min(usedCoreCount+idleCoreCount, float64(processorCount)), minCoreCount)
}

// computeSpeed returns the successor of speed, which has been in force for duration. usedSpeed is the highest one at which a class has worked.
func computeSpeed(speed, usedSpeed, utilization float64, duration time.Duration) float64 {
	workingSpeed := min(max(usedSpeed, minSpeed), speed, maxSpeed)
	change := (floorUtilization - utilizationPerDoubling*math.Log2(workingSpeed)) / utilization
	if change < 1 {
		return max(workingSpeed*max(change, 1.0/maxSpeedChange), minSpeed)
	}
	if speed *= math.Pow(min(change, maxSpeedChange), duration.Seconds()/interval.Seconds()); speed > maxSpeed {
		return math.Inf(1)
	}
	return speed
}
