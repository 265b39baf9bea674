package scheduler

import (
	"context"
	"hash/crc32"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// An idle class saves up what it may do in burstDuration, and from a speed of 1 at least minBurstTokens.
	burstDuration, minBurstTokens = 5 * time.Millisecond, 0.1
	// maxSleep bounds how late a waiting step notices a new speed.
	maxSleep = 50 * time.Millisecond
	// A backlog raises the floor to backlogFactor times the rate at which it arose. Each observation of that rate
	// multiplies the weight of the earlier ones by backlogDecay.
	backlogFactor, backlogDecay = 2, 0.95
)

// queue is the token bucket of one class. A token is one second of work at limits.Floor.
type queue struct {
	limits Limits
	// The one step that takes tokens holds head. A step first acquires the element of clients to which its client
	// hashes, so clients take turns however many steps each has waiting.
	head    *semaphore.Weighted
	clients [61]*semaphore.Weighted
	// delayNanoseconds is the sum of all waits.
	delayNanoseconds atomic.Int64

	// Scheduler.mutex guards the rest. The bucket had tokens at refilledAt.
	tokens, usedTokens float64
	refilledAt         time.Time
	// Work of backlogTokens arose within backlogSeconds.
	backlogTokens, backlogSeconds float64
}

func (q *queue) initialize(limits Limits) {
	q.limits, q.head = limits, semaphore.NewWeighted(1)
	for index := range q.clients {
		q.clients[index] = semaphore.NewWeighted(1)
	}
}

// applyBacklog returns the tokens per second of the class at the common speed.
func (q *queue) applyBacklog(speed float64) float64 {
	if q.backlogSeconds == 0 {
		return speed
	}
	// The raised floor applies fully from a speed of 1, and not at all at minSpeed.
	share := min((speed-minSpeed)/(1-minSpeed), 1)
	return max(speed, share*backlogFactor*q.backlogTokens/q.backlogSeconds)
}

// ObserveBacklog reports that clients took duration to cause work of class with that cost. The floor follows that rate.
func (s *Scheduler) ObserveBacklog(class Class, cost Cost, duration time.Duration) {
	if s == nil || duration <= 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := &s.queues[class]
	tokens := q.limits.Floor.getSeconds(cost)
	q.backlogTokens = backlogDecay*q.backlogTokens + tokens
	// The bound keeps a night without writes from hiding the rate of the day.
	q.backlogSeconds = backlogDecay*q.backlogSeconds + min(duration.Seconds(), backlogFactor*tokens)
}

type clientKey struct{}

// WithClient returns a context whose steps belong to the client with that name. Clients share each class equally.
func WithClient(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, clientKey{}, crc32.ChecksumIEEE([]byte(name)))
}

// Wait returns when class may do a step of that cost, or with the error of ctx. A step should take a few milliseconds,
// such as 1,000 records or 1 MiB. If its cost is known only afterwards, Wait may follow it. The caller must hold
// nothing that a tile read or a commit needs.
func (s *Scheduler) Wait(ctx context.Context, class Class, cost Cost) error {
	return s.Delay(ctx, class, cost, math.MaxInt64)
}

// Delay is Wait for at most timeout, after which the step may run all the same. It is for work whose caller would give up.
func (s *Scheduler) Delay(ctx context.Context, class Class, cost Cost, timeout time.Duration) error {
	if s == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	q, started := &s.queues[class], time.Now()
	owed := q.limits.Floor.getSeconds(cost)
	ceilingSpeed := owed / q.limits.Ceiling.getSeconds(cost)
	if owed == 0 {
		return nil
	}
	defer func() { q.delayNanoseconds.Add(int64(time.Since(started))) }()
	bounded, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	clientHash, _ := ctx.Value(clientKey{}).(uint32)
	for _, lock := range []*semaphore.Weighted{q.clients[clientHash%uint32(len(q.clients))], q.head} {
		if lock.Acquire(bounded, 1) != nil {
			return ctx.Err()
		}
		defer lock.Release(1)
	}
	for hasWaited := false; bounded.Err() == nil; hasWaited = true {
		var delay time.Duration
		owed, delay = s.takeTokens(class, owed, ceilingSpeed, hasWaited)
		if owed == 0 {
			return nil
		}
		select {
		case <-time.After(delay):
		case <-bounded.Done():
		}
	}
	return ctx.Err()
}

// takeTokens takes up to owed tokens. It returns the rest, and when to ask again.
func (s *Scheduler) takeTokens(class Class, owed, ceilingSpeed float64, hasWaited bool) (float64, time.Duration) {
	now := s.lockInterval()
	defer s.mutex.Unlock()
	q := &s.queues[class]
	speed := min(s.getTokenRate(class), ceilingSpeed, unlimitedRate)
	burst := max(speed*burstDuration.Seconds(), min(speed, 1)*minBurstTokens)
	available := q.tokens + speed*now.Sub(q.refilledAt).Seconds()
	if !hasWaited {
		available = min(available, burst)
	}
	taken := min(owed, available)
	q.tokens, q.refilledAt, q.usedTokens = min(available-taken, burst), now, q.usedTokens+taken
	seconds := min((owed-taken)/speed, maxSleep.Seconds())
	return owed - taken, time.Duration(seconds*float64(time.Second)) + time.Microsecond
}
