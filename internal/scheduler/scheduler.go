// Package scheduler gives a node's tile reads priority over its other work. It does no I/O and starts no goroutine.
package scheduler

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	unlimitedRate = 1 << 50
	// A viewer also waits for its link, which the node cannot time. This is 1 Gbit/s.
	viewerTimePerByte = 8 * time.Nanosecond
)

// Options configure a Scheduler. Each zero field selects its default.
type Options struct{ Limits [ClassCount]Limits }

// Scheduler lets all work run up to its ceiling while tile reads are within their budget. Otherwise it paces each class
// at one common multiple of its floor, the speed. A nil Scheduler accepts Wait, Delay, HasReads and all
// observations, and delays nothing.
type Scheduler struct {
	mutex sync.Mutex
	// interval is the current one. The first call after its end replaces it.
	interval sample
	// floorsMetAt is the end of the last interval in which the speed kept no work below its floor.
	floorsMetAt time.Time
	policy      policy
	queues      [ClassCount]queue
}

// New returns the Scheduler of one node.
func New(options Options) *Scheduler {
	now := time.Now()
	unlimited := controller{speed: math.Inf(1), credit: minCreditLimit}
	s := &Scheduler{policy: policy{controller: unlimited, catchUp: unlimited}, floorsMetAt: now}
	s.interval = sample{start: now, end: now.Add(minInterval)}
	for class := range s.queues {
		s.queues[class].initialize(options.Limits[class].withDefaults(defaultLimits[class]))
	}
	return s
}

// ObserveRead records a tile read that began at started, and whose byteCount bytes are now ready to be sent.
func (s *Scheduler) ObserveRead(started time.Time, byteCount int64) {
	if s == nil {
		return
	}
	now := s.lockInterval()
	defer s.mutex.Unlock()
	s.interval.reads[getBucket(now.Sub(started)+time.Duration(byteCount)*viewerTimePerByte)]++
}

// ObserveOverload reports that clients' requests queue or are refused. All other work drops to its minimal rate at
// once, and the reads' latency does not enter the baseline. Call it at least every 100 ms while the overload lasts.
func (s *Scheduler) ObserveOverload() {
	if s == nil {
		return
	}
	s.lockInterval()
	defer s.mutex.Unlock()
	s.policy.speed, s.policy.isOverloaded = minSpeed, true
}

// lockInterval locks mutex, ends the current interval if its time has passed, and returns the time.
func (s *Scheduler) lockInterval() time.Time {
	s.mutex.Lock()
	now := time.Now()
	if !now.Before(s.interval.end) {
		s.endInterval(now)
	}
	return now
}

func (s *Scheduler) endInterval(now time.Time) {
	measured := &s.interval
	measured.end = now
	measured.catchUpSpeed = s.queues[ClassCatchUp].usedTokens / now.Sub(measured.start).Seconds()
	for class := range s.queues {
		// The scrub runs for weeks, so it belongs to the baseline.
		if Class(class) != ClassScrub {
			measured.usedSpeed = max(measured.usedSpeed, s.queues[class].usedTokens/now.Sub(measured.start).Seconds())
		}
		s.queues[class].usedTokens = 0
	}
	if s.policy.speed >= 1 || measured.usedSpeed == 0 {
		s.floorsMetAt = now
	}
	s.policy.update(measured)
	s.interval = sample{start: now, end: now.Add(s.policy.getInterval())}
}

// State is what a Scheduler has concluded from the tile reads.
type State struct {
	// Speed is the multiple of its floor at which each class may work between probes. It may be infinite.
	Speed float64
	// Budget is the latency that 99% of the tile reads should meet.
	Budget time.Duration
	// BelowFloors is how long work has been kept below its floor without interruption.
	BelowFloors time.Duration
	hasReads    bool
}

// GetState returns the current State.
func (s *Scheduler) GetState() State {
	s.lockInterval()
	defer s.mutex.Unlock()
	return State{s.policy.speed, s.policy.getBudget(), s.interval.start.Sub(s.floorsMetAt), s.policy.lastP99 > time.Microsecond}
}

// HasReads reports whether the last interval had tile reads.
func (s *Scheduler) HasReads() bool { return s != nil && s.GetState().hasReads }

// GetLimits returns the limits of class, with the defaults filled in.
func (s *Scheduler) GetLimits(class Class) Limits { return s.queues[class].limits }

// GetRate returns the rate that class may use between probes. A field without a limit is very large, not zero.
func (s *Scheduler) GetRate(class Class) Rate {
	s.lockInterval()
	defer s.mutex.Unlock()
	limits, speed := s.GetLimits(class), s.queues[class].applyBacklog(s.policy.limitSpeed(class, s.policy.speed))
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
