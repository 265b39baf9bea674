// Package scheduler gives a node's tile reads priority over its other work. It does no I/O and starts no goroutine.
package scheduler

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/timeslice"
)

const (
	// An idle class saves up what it may do in burstDuration, and at least minBurstSeconds of work at its floor.
	burstDuration   = 5 * time.Millisecond
	minBurstSeconds = 0.1

	unlimitedRate = 1 << 50
)

// Options configure a Scheduler. Each zero field selects its default.
type Options struct{ Limits [ClassCount]Limits }

// Scheduler paces each class of work at one common multiple of its floor, the speed, which follows the latency of tile
// reads. Without tile reads only the ceilings apply. A nil Scheduler accepts Wait, Delay, ObserveRead and
// GetBatchSize, and delays nothing.
type Scheduler struct {
	latencies histogram
	// current is the interval of latencies and of each queue's usedSeconds. It changes under mutex.
	current atomic.Int64

	mutex  sync.Mutex
	policy policy
	queues [ClassCount]queue
}

// queue is the token bucket of one class. A token is one second of work at the floor.
type queue struct {
	limits Limits
	// head is held by the one step that takes tokens. The others wait for it in order.
	head chan struct{}
	// The bucket had tokens at refilledAt, and has gained refillSpeed per second since.
	tokens, refillSpeed float64
	refilledAt          time.Time
	usedSeconds         float64
	// delayNanoseconds is the sum of all waits.
	delayNanoseconds atomic.Int64
}

// New returns the Scheduler of one node.
func New(options Options) *Scheduler {
	s := &Scheduler{policy: policy{speed: minSpeed}}
	for class := range s.queues {
		s.queues[class].limits = options.Limits[class].withDefaults(defaultLimits[class])
		s.queues[class].head, s.queues[class].refillSpeed = make(chan struct{}, 1), 1
	}
	return s
}

// ObserveRead records a tile read that began at started, and whose content is now ready to be sent. It does not
// allocate, and takes a lock only once in each interval.
func (s *Scheduler) ObserveRead(started time.Time) {
	if s == nil {
		return
	}
	now := time.Now()
	if getInterval(now) != interval(s.current.Load()) {
		s.mutex.Lock()
		s.advance()
		s.mutex.Unlock()
	}
	s.latencies.observe(now.Sub(started))
}

// advance ends the current interval if its time has passed. The caller holds mutex.
func (s *Scheduler) advance() (now time.Time, phase int) {
	now = time.Now()
	next := getInterval(now)
	if ended := interval(s.current.Swap(int64(next))); ended != next {
		measured := sample{phase: ended.getPhase()}
		measured.readCount, measured.latency = s.latencies.drain()
		for class := range s.queues {
			measured.usedSpeed = max(measured.usedSpeed, s.queues[class].usedSeconds/intervalDuration.Seconds())
			s.queues[class].usedSeconds = 0
		}
		s.policy.update(measured, max(int64(next-ended), 1))
		if s.policy.hasReads() {
			timeslice.Enable(time.Second)
		}
	}
	return now, next.getPhase()
}

// Wait returns when class may do a step of that cost, or with the error of ctx. A step should take a few milliseconds,
// such as 1,000 records or 1 MiB. If its cost is known only afterwards, Wait may follow it. The caller must hold nothing
// that a tile read or a commit needs.
func (s *Scheduler) Wait(ctx context.Context, class Class, cost Cost) error {
	return s.Delay(ctx, class, cost, math.MaxInt64)
}

// Delay is Wait for at most timeout, after which the step may run all the same. It is for work whose caller would give up.
// A step that need not wait allocates nothing.
func (s *Scheduler) Delay(ctx context.Context, class Class, cost Cost, timeout time.Duration) error {
	if s == nil {
		return ctx.Err()
	}
	timeslice.Yield()
	q, started := &s.queues[class], time.Now()
	owed, maxSpeed := q.limits.Floor.getSeconds(cost), math.Inf(1)
	if owed == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	if seconds := q.limits.Ceiling.getSeconds(cost); seconds > 0 {
		maxSpeed = owed / seconds
	}
	defer func() { q.delayNanoseconds.Add(int64(time.Since(started))) }()
	select {
	case q.head <- struct{}{}:
	default:
		select {
		case q.head <- struct{}{}:
		case <-time.After(timeout):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer func() { <-q.head }()
	for hasWaited := false; ; hasWaited = true {
		var delay time.Duration
		owed, delay = s.takeTokens(q, owed, maxSpeed, hasWaited)
		remaining := timeout - time.Since(started)
		if owed == 0 || remaining <= 0 {
			return nil
		}
		select {
		case <-time.After(min(delay, remaining)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takeTokens takes up to owed tokens. It returns the rest, and when to ask again: the speed may change with each slot.
func (s *Scheduler) takeTokens(q *queue, owed, maxSpeed float64, hasWaited bool) (remaining float64, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, phase := s.advance()
	speed := min(s.policy.getSpeed(phase), maxSpeed)
	if math.IsInf(speed, 1) {
		return 0, 0
	}
	burst := max(minBurstSeconds, speed*burstDuration.Seconds())
	available := q.tokens + q.refillSpeed*now.Sub(q.refilledAt).Seconds()
	if !hasWaited {
		available = min(available, burst)
	}
	taken := min(owed, available)
	q.tokens, q.refilledAt, q.usedSeconds = min(available-taken, burst), now, q.usedSeconds+taken
	q.refillSpeed, remaining = speed, owed-taken
	untilNextSlot := slotDuration - time.Duration(now.UnixNano())%slotDuration
	return remaining, min(time.Duration(remaining/speed*float64(time.Second))+time.Microsecond, untilNextSlot)
}

// GetLimits returns the limits of class, with the defaults filled in.
func (s *Scheduler) GetLimits(class Class) Limits { return s.queues[class].limits }

// GetSpeed returns the multiple of its floor at which each class may work between probes. It is infinite without tile reads.
func (s *Scheduler) GetSpeed() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advance()
	return s.policy.getSpeed(phaseProbe + 1)
}

// GetRate returns the rate that class may use between probes. A field without a limit is very large, not zero.
func (s *Scheduler) GetRate(class Class) Rate {
	limits, speed := s.GetLimits(class), s.GetSpeed()
	scale := func(floor, ceiling int64) int64 {
		return int64(min(speed*float64(cmp.Or(floor, unlimitedRate)), float64(cmp.Or(ceiling, unlimitedRate))))
	}
	return Rate{Records: scale(limits.Floor.Records, limits.Ceiling.Records), Bytes: scale(limits.Floor.Bytes, limits.Ceiling.Bytes)}
}

// GetTotalDelay returns the sum of the waits of class.
func (s *Scheduler) GetTotalDelay(class Class) time.Duration {
	return time.Duration(s.queues[class].delayNanoseconds.Load())
}
