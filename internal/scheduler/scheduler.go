// Package scheduler gives a node's tile reads priority over its other work. It does no I/O and starts no goroutine.
package scheduler

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	unlimitedRate = 1 << 50
	// A node has tile reads for readTimeout after the last one.
	readTimeout = time.Second
)

// Options configure a Scheduler.
type Options struct {
	// Each zero field of Limits selects its default.
	Limits [ClassCount]Limits
	// ProcessorCount is GOMAXPROCS. Zero turns tasks off, as virtual time needs.
	ProcessorCount int
	// ReadCPUTimes needs ProcessorCount. Without it, the CPUs count as idle.
	ReadCPUTimes func() CPUTimes
}

// Scheduler lets all work run up to its ceiling while the node has no tile reads, or idle CPUs. Otherwise it paces each class at one
// common multiple of its floor, the speed. A nil Scheduler accepts Wait, Delay, HasReads, NewTask and all observations, and delays nothing.
type Scheduler struct {
	options   Options
	createdAt time.Time
	// readsEnd is the time from createdAt to readTimeout after the last tile read.
	readsEnd atomic.Int64
	// permits has an element for each running Task.
	permits chan struct{}
	deletes Pacer

	// mutex guards the rest. Tile reads do not take it.
	mutex sync.Mutex
	speed float64
	// isSaturated means that the last interval had tile reads, and almost no idle CPU time.
	isSaturated bool
	// The current interval began at intervalStart, with cpuTimes. The first step after its end replaces it.
	intervalStart time.Time
	cpuTimes      CPUTimes
	// overloadedAt is the time of the last ObserveOverload.
	overloadedAt time.Time
	// floorsMetAt is the end of the last interval in which the speed kept no work below its floor.
	floorsMetAt time.Time
	queues      [ClassCount]queue
}

// New returns the Scheduler of one node.
func New(options Options) *Scheduler {
	now := time.Now()
	if options.ReadCPUTimes == nil {
		options.ReadCPUTimes = func() CPUTimes { return CPUTimes{} }
	}
	s := &Scheduler{options: options, createdAt: now, speed: math.Inf(1), intervalStart: now, cpuTimes: options.ReadCPUTimes(), floorsMetAt: now}
	if options.ProcessorCount > 0 {
		s.permits = make(chan struct{}, max(options.ProcessorCount/2, 1))
	}
	for class := range s.queues {
		s.queues[class].initialize(options.Limits[class].withDefaults(defaultLimits[class]))
	}
	return s
}

// ObserveRead records a tile read.
func (s *Scheduler) ObserveRead() {
	if s == nil {
		return
	}
	// Most reads store nothing, and so do not move the cache line between cores.
	if end := int64(time.Since(s.createdAt) + readTimeout); end-s.readsEnd.Load() > int64(readTimeout/16) {
		s.readsEnd.Store(end)
	}
}

// HasReads reports whether the node has lately served a tile read.
func (s *Scheduler) HasReads() bool {
	return s != nil && int64(time.Since(s.createdAt)) < s.readsEnd.Load()
}

// ObserveOverload reports that clients' requests queue or are refused. All other work drops to its minimal rate at
// once. Call it at least every 100 ms while the overload lasts.
func (s *Scheduler) ObserveOverload() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.speed, s.overloadedAt = minSpeed, time.Now()
}

// lockInterval locks mutex, ends the current interval if its time has passed, and returns the time.
func (s *Scheduler) lockInterval() time.Time {
	s.mutex.Lock()
	now := time.Now()
	if now.Sub(s.intervalStart) >= interval {
		s.endInterval(now)
	}
	return now
}

func (s *Scheduler) endInterval(now time.Time) {
	duration, cpuTimes, usedSpeed := now.Sub(s.intervalStart), s.options.ReadCPUTimes(), 0.0
	isCatchUpLimited := s.isSaturated && s.queues[ClassCatchUp].usedTokens > saturatedCatchUpSpeed/2*duration.Seconds()
	for class := range s.queues {
		usedSpeed, s.queues[class].usedTokens = max(usedSpeed, s.queues[class].usedTokens/duration.Seconds()), 0
	}
	if s.speed >= 1 && !isCatchUpLimited || usedSpeed == 0 {
		s.floorsMetAt = now
	}
	switch sinceOverload := now.Sub(s.overloadedAt); {
	case sinceOverload < interval:
	case s.HasReads():
		utilization := computeUtilization(s.cpuTimes, cpuTimes, duration, s.options.ProcessorCount)
		s.speed = computeSpeed(s.speed, usedSpeed, utilization, min(duration, sinceOverload))
	default:
		s.speed = computeSpeed(s.speed, usedSpeed, 0, min(duration, sinceOverload))
	}
	idleCoreCount := (cpuTimes.Idle - s.cpuTimes.Idle).Seconds() / duration.Seconds()
	s.isSaturated = s.HasReads() && idleCoreCount < saturatedIdleShare*float64(s.options.ProcessorCount)
	s.intervalStart, s.cpuTimes = now, cpuTimes
}

// getTokenRate returns the tokens per second of class, apart from its ceiling. It needs the mutex.
func (s *Scheduler) getTokenRate(class Class) float64 {
	speed := s.speed
	if class == ClassCatchUp && s.isSaturated {
		speed = min(speed, saturatedCatchUpSpeed)
	}
	return s.queues[class].applyBacklog(speed)
}

// State describes the pace of the work.
type State struct {
	// Speed is the multiple of its floor at which each class may work. It may be infinite.
	Speed float64
	// BelowFloors is how long work has been kept below its floor without interruption.
	BelowFloors time.Duration
}

// GetState returns the current State.
func (s *Scheduler) GetState() State {
	s.lockInterval()
	defer s.mutex.Unlock()
	return State{s.speed, s.intervalStart.Sub(s.floorsMetAt)}
}

// GetLimits returns the limits of class, with the defaults filled in.
func (s *Scheduler) GetLimits(class Class) Limits { return s.queues[class].limits }

// GetRate returns the rate that class may use. A field without a limit is very large, not zero.
func (s *Scheduler) GetRate(class Class) Rate {
	s.lockInterval()
	defer s.mutex.Unlock()
	limits, speed := s.GetLimits(class), s.getTokenRate(class)
	scale := func(floor, ceiling int64) int64 {
		return int64(min(speed*float64(cmp.Or(floor, unlimitedRate)), float64(cmp.Or(ceiling, unlimitedRate))))
	}
	return Rate{
		Records: scale(limits.Floor.Records, limits.Ceiling.Records), Bytes: scale(limits.Floor.Bytes, limits.Ceiling.Bytes),
	}
}

// GetTotalDelay returns the sum of the waits of class.
func (s *Scheduler) GetTotalDelay(class Class) time.Duration {
	return time.Duration(s.queues[class].delayNanoseconds.Load())
}
