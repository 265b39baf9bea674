package admission

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"
)

const (
	sampleInterval = 20 * time.Millisecond
	// smoothingDuration is the time constant of the moving averages.
	smoothingDuration = 200 * time.Millisecond
	// decisionDuration is how long a queue must stand to begin shedding, and how long refusals must be rare to end it.
	decisionDuration = time.Second

	// A benchmark saturates a node with less than shortQueueLength.
	shortQueueLength = 300
	// If a ready socket waits for minPollDelay, the node is short of CPU, and from starvedPollDelay it is starved.
	minPollDelay     = 2 * time.Millisecond
	starvedPollDelay = 50 * time.Millisecond

	// Shedding reduces a queue to targetDelay, within these lengths. Reads and writes share the maximum.
	minTargetLength, maxTargetLength = 96, 256
	targetDelay                      = 400 * time.Millisecond
	// Refusals are rare below minRefusedShare of the served requests.
	minRefusedShare = 0.02
	// A refusal takes creditPerRefusal. Each served request earns its gate's credit, so that refusals use at most about
	// a sixth of the CPU.
	creditPerRefusal = 160 << 10
	maxCredit        = 4096 * creditPerRefusal

	// After a stall of minStallDuration or more, its backlog gets stallGraceFactor times as long to drain.
	minStallDuration = 500 * time.Millisecond
	stallGraceFactor = 2
	maxStallGrace    = 20 * time.Second

	noLimit = math.MaxInt64
)

// ErrShed is the error of Shedder.Admit.
var ErrShed = fmt.Errorf("the node gets more requests than it can serve; %w", ErrOverloaded)

// Shedder refuses requests while they form a standing queue, so that the others are answered promptly. Reads count
// only while the node is short of CPU: those that wait for a peer or a disk get no faster by refusing some.
type Shedder struct {
	budget        *Budget
	reads, writes gate
	// pollDelay is a moving average, in seconds.
	pollDelay float64
}

// gate limits the reads or the writes.
type gate struct {
	// A request in one of classes is active: it waits for the node, and not for its client.
	classes                                          []Class
	creditPerRequest, creditPerByte, creditPerSecond int64
	// A request is refused if limit are active and there is credit.
	limit, credit             atomic.Int64
	servedCount, refusedCount atomic.Int64

	// The other fields belong to Shedder.Run. queue is a moving average.
	queue queue
	// period began when the queue began to stand, or at the last decision.
	period period
	// targetLength is 0 unless the gate is shedding.
	targetLength float64
	// The last progress was made with a short queue if wasCalm.
	wasCalm                bool
	lastProgress, graceEnd time.Time
}

type period struct {
	duration                  time.Duration
	servedCount, refusedCount int64
}

// queue has the active requests and those that are still in their sockets, and the requests served per second.
type queue struct{ length, rate float64 }

// exceeds reports whether q has at least length requests, and takes at least delay to serve.
func (q queue) exceeds(length float64, delay time.Duration) bool {
	return q.length >= max(length, q.rate*delay.Seconds())
}

func (q queue) isStanding(isStarved bool) bool {
	return q.exceeds(2*shortQueueLength, 25*time.Millisecond) || q.exceeds(shortQueueLength, 750*time.Millisecond) ||
		isStarved && q.exceeds(minTargetLength, 2*time.Second)
}

// NewShedder returns a Shedder for the requests of budget. It refuses nothing until Run is called.
func NewShedder(budget *Budget) *Shedder {
	s := &Shedder{
		budget: budget,
		// A refusal costs half as much CPU as a small read, and a sixth as much as a small write.
		reads: gate{
			classes: []Class{ClassRead, ClassTileDownload}, creditPerRequest: creditPerRefusal / 6, creditPerByte: 1,
		},
		writes: gate{
			classes: []Class{ClassWrite},
			// Writes that have queued for too long time out, and would leave no credit to end that.
			creditPerRequest: creditPerRefusal, creditPerByte: 4, creditPerSecond: 500 * creditPerRefusal,
		},
	}
	s.reads.limit.Store(noLimit)
	s.writes.limit.Store(noLimit)
	return s
}

// getGate returns nil for a class that only the budget limits.
func (s *Shedder) getGate(class Class) *gate {
	switch class {
	case ClassRead:
		return &s.reads
	case ClassWrite:
		return &s.writes
	default:
		return nil
	}
}

// Admit returns nil or ErrShed for a new request of class.
func (s *Shedder) Admit(class Class) error {
	g := s.getGate(class)
	if g == nil {
		return nil
	}
	if limit := g.limit.Load(); limit == noLimit || g.credit.Load() < creditPerRefusal || s.budget.countRequests(g.classes) < limit {
		return nil
	}
	g.credit.Add(-creditPerRefusal)
	g.refusedCount.Add(1)
	return ErrShed
}

// ObserveResponse reports that the response to an admitted request is ready. The two have bodies of bodyBytes together.
func (s *Shedder) ObserveResponse(class Class, bodyBytes int64) {
	if g := s.getGate(class); g != nil {
		g.servedCount.Add(1)
		g.addCredit(g.creditPerRequest + bodyBytes*g.creditPerByte)
	}
}

// addCredit only reads the credit of a gate that is not shedding, since that stays at its maximum.
func (g *gate) addCredit(credit int64) {
	if room := maxCredit - g.credit.Load(); room > 0 {
		g.credit.Add(min(credit, room))
	}
}

// Run adjusts the limits until ctx ends. getPollDelay returns how long a ready socket waits for the CPU.
// reportOverload is called for each sample in which requests queue or are refused.
func (s *Shedder) Run(ctx context.Context, getPollDelay func() time.Duration, reportOverload func()) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now := time.Now()
		if s.sampleLoad(now, max(now.Sub(last), time.Microsecond), getPollDelay().Seconds()) {
			reportOverload()
		}
		last = now
	}
}

func updateAverage(average *float64, value float64, elapsed time.Duration) {
	*average += (value - *average) * min(float64(elapsed)/float64(smoothingDuration), 1)
}

func (s *Shedder) sampleLoad(now time.Time, elapsed time.Duration, pollDelay float64) (isOverloaded bool) {
	updateAverage(&s.pollDelay, pollDelay, elapsed)
	gates := [...]*gate{&s.reads, &s.writes}
	for _, g := range gates {
		g.measureQueue(now, elapsed, s.budget.countRequests(g.classes), s.pollDelay)
	}
	for _, g := range gates {
		var shared queue
		switch {
		case now.Before(g.graceEnd):
		case s.pollDelay >= minPollDelay.Seconds():
			shared = queue{s.reads.queue.length + s.writes.queue.length, s.reads.queue.rate + s.writes.queue.rate}
		case g == &s.writes:
			shared = g.queue
		}
		isStanding := shared.isStanding(s.pollDelay >= starvedPollDelay.Seconds())
		g.updateTarget(shared, isStanding)
		isOverloaded = isOverloaded || isStanding || g.targetLength > 0
		if g.targetLength == 0 {
			g.limit.Store(noLimit)
		} else {
			g.limit.Store(int64(g.targetLength - pollDelay*g.queue.rate))
		}
	}
	return isOverloaded
}

func (g *gate) measureQueue(now time.Time, elapsed time.Duration, activeCount int64, pollDelay float64) {
	servedCount := g.servedCount.Swap(0)
	g.addCredit(int64(float64(g.creditPerSecond) * elapsed.Seconds()))
	g.period = period{g.period.duration + elapsed, g.period.servedCount + servedCount, g.period.refusedCount + g.refusedCount.Swap(0)}
	updateAverage(&g.queue.rate, float64(servedCount)/elapsed.Seconds(), elapsed)
	updateAverage(&g.queue.length, float64(activeCount)+pollDelay*g.queue.rate, elapsed)

	// A pause of the process is a stall too. One that begins with a long queue, or on a starved node, is an effect of overload.
	if stall := now.Sub(g.lastProgress); stall >= minStallDuration && g.wasCalm {
		g.graceEnd = now.Add(min(stallGraceFactor*stall, maxStallGrace))
	}
	if servedCount > 0 || activeCount == 0 {
		g.lastProgress, g.wasCalm = now, g.queue.length < shortQueueLength && pollDelay < starvedPollDelay.Seconds() && now.After(g.graceEnd)
	}
}

// updateTarget takes the queue of which that of g is a part.
func (g *gate) updateTarget(shared queue, isStanding bool) {
	switch {
	case g.targetLength == 0 && !isStanding:
	case g.period.duration < decisionDuration:
		return
	case g.targetLength > 0 && !isStanding && float64(g.period.refusedCount) <= minRefusedShare*float64(g.period.servedCount):
		g.targetLength = 0
	default:
		// The target never falls, because a shorter queue can lower the rate that it follows.
		length := min(g.queue.rate*targetDelay.Seconds(), maxTargetLength*g.queue.length/max(shared.length, g.queue.length, 1))
		g.targetLength = max(g.targetLength, length, minTargetLength)
	}
	g.period = period{}
}
