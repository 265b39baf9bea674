package scheduler

import (
	"math"
	"time"
)

// A cycle has one slot for the steps in progress to end, a probe, and then ordinary intervals. During the first two,
// all classes nearly pause, so the probe measures the latency without their work. Cycles follow the wall clock: nodes
// with synchronized clocks probe together, and do not take each other's work for the baseline.
const (
	slotDuration     = 50 * time.Millisecond
	intervalDuration = 2 * slotDuration
	slotsPerCycle    = 21
	pausedSlotCount  = 3

	phaseSettle = 0
	phaseProbe  = 1
	phaseCount  = (slotsPerCycle + 1) / 2
)

// A speed is a multiple of each class's floor.
const (
	// pausedSpeed lets light work, such as an occasional listing, pass a probe without a delay.
	pausedSpeed = 0.25
	// minSpeed makes the mean over a cycle 1.
	minSpeed = (slotsPerCycle - pausedSlotCount*pausedSpeed) / (slotsPerCycle - pausedSlotCount)
	// The speed falls by unusedSpeedDecay in each interval while it is above maxHeadroom times its use.
	// New work therefore starts slowly.
	maxHeadroom, unusedSpeedDecay = 2, 0.98
)

const (
	// latencyTolerance is the ratio to the baseline at which the policy holds the 99th percentile. Clients see more of
	// an increase, because their requests also wait before the node starts to measure them (journal/scheduler.md).
	latencyTolerance = 1.12
	// latencyOffset is added to every percentile, so that microseconds on a lightly loaded node do not slow anything.
	latencyOffset = 200 * time.Microsecond
	// gain is the change of the speed's logarithm for each unit by which that of the latency misses its target.
	gain = 0.2
	// baselineWindow is the number of samples in the baseline's moving average.
	baselineWindow = 24
	// A node has tile reads while its read count, which decays by readCountDecay in each interval, is at least
	// minReadCount. That takes about 10 reads a second.
	minReadCount, readCountDecay = 10, 0.9
)

// interval numbers the phases of all cycles since the Unix epoch.
type interval int64

func getInterval(now time.Time) interval {
	slot := now.UnixNano() / int64(slotDuration)
	return interval(slot/slotsPerCycle*phaseCount + (slot%slotsPerCycle+1)/2)
}

func (i interval) getPhase() int { return int(i % phaseCount) }

// sample describes one interval.
type sample struct {
	phase     int
	readCount int
	// latency is the 99th percentile of the reads.
	latency time.Duration
	// usedSpeed is that of the busiest class.
	usedSpeed float64
}

// policy finds the highest speed at which the latency of tile reads stays within latencyTolerance of its baseline. It
// integrates the error in logarithms, so noise moves the speed up as much as down (journal/scheduler.md).
type policy struct {
	speed           float64
	recentReadCount float64
	// baseline is the mean logarithm of the latency, over the last baselineCount intervals without background work.
	baseline      float64
	baselineCount int
}

func (p *policy) hasReads() bool { return p.recentReadCount >= minReadCount }

// getSpeed returns the speed for an interval, which is infinite without tile reads.
func (p *policy) getSpeed(phase int) float64 {
	switch {
	case !p.hasReads():
		return math.Inf(1)
	case phase <= phaseProbe:
		return pausedSpeed
	default:
		return p.speed
	}
}

// update takes the sample of an interval that began elapsedCount intervals ago.
func (p *policy) update(s sample, elapsedCount int64) {
	if p.hasReads() && s.readCount > 0 && s.phase != phaseSettle {
		p.adjust(s)
	}
	p.recentReadCount = (p.recentReadCount + float64(s.readCount)) * math.Pow(readCountDecay, float64(elapsedCount))
}

func (p *policy) adjust(s sample) {
	latency, speed := math.Log((s.latency + latencyOffset).Seconds()), p.speed
	switch {
	case p.baselineCount == 0 && s.phase == phaseProbe:
		p.baseline, p.baselineCount = latency, 1
	case p.baselineCount == 0:
	case s.phase == phaseProbe || s.usedSpeed < pausedSpeed:
		p.baselineCount = min(p.baselineCount+1, baselineWindow)
		p.baseline += limitError(latency-p.baseline) / float64(p.baselineCount)
	default:
		speed *= math.Exp(gain * limitError(p.baseline+math.Log(latencyTolerance)-latency))
	}
	p.speed = max(minSpeed, min(speed, max(maxHeadroom*s.usedSpeed, unusedSpeedDecay*p.speed)))
}

// limitError bounds the effect of a stall with another cause, such as a peer's failure.
func limitError(logarithm float64) float64 { return min(max(logarithm, -1.5), 1.5) }
