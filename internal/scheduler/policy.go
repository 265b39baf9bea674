package scheduler

import (
	"math"
	"time"
)

const (
	// The budget is budgetFactor times the p99 of tile reads without other work, and at least budgetMargin above it.
	// slowShare of the reads may exceed it.
	budgetFactor, budgetMargin, slowShare = 1.25, 5 * time.Millisecond, 0.01
	// The credit for slow reads grows by at least minCreditRate per second. It holds what creditSeconds add, and at
	// least minCreditLimit, so that a single slow read changes nothing.
	minCreditRate, creditSeconds, minCreditLimit = 0.2, 2, 3

	// A speed is a multiple of each class's floor. Work at minSpeed counts as none, and above maxSpeed it is unlimited.
	minSpeed, maxSpeed           = 1.0 / 8, 1024
	speedIncrease, speedDecrease = 1.2, 0.5
	// Within nearFactor of the speed that last exceeded the budget, queues build up, so the speed rises slowly.
	nearFactor, nearSpeedIncrease = 1.6, 1.015

	// An interval lasts twice the last p99, within these bounds, so that its reads show the effect of its speed.
	minInterval, maxInterval = 200 * time.Millisecond, 2 * time.Second
	// Work that never ends is paused once in each probePeriod, to measure the baseline, and less often while it is
	// unlimited and an interval has too few reads for a p99. The periods follow the wall clock, so that nodes do not
	// measure each other's work.
	probePeriod, unlimitedProbePeriod = 15 * time.Second, time.Minute
	// The baseline's reads lose half of their weight in baselineHalfLife, or in twice that time if they are few.
	baselineHalfLife = probePeriod / 2
)

// sample describes one interval.
type sample struct {
	start, end time.Time
	reads      histogram
	// usedSpeed is the highest speed at which any class has worked.
	usedSpeed float64
}

func (s *sample) hasFewReads() bool { return s.reads.countFrom(0) < 1/slowShare }

// policy finds the highest speed at which tile reads stay within their budget (journal/scheduler.md). Latency with
// another cause lowers the speed to minSpeed, where it enters the baseline, and the speed then rises again.
type policy struct {
	speed float64
	// harmfulSpeed was in use when credit last became negative.
	harmfulSpeed float64
	// credit is the number of further reads that may exceed the budget. The speed does not rise while it is negative.
	credit float64
	// baseline has the reads of quiet intervals, which have neither work nor overload.
	baseline          histogram
	baselineUpdatedAt time.Time
	// lastP99 and wasQuiet describe the previous interval, and the others the current one.
	lastP99                           time.Duration
	wasQuiet, isProbing, isOverloaded bool
}

func (p *policy) getSpeed() float64 {
	if p.isProbing {
		return minSpeed
	}
	return p.speed
}

func (p *policy) getBudget() time.Duration {
	baseline := p.baseline.getP99()
	return max(time.Duration(budgetFactor*float64(baseline)), baseline+budgetMargin)
}

func (p *policy) getInterval() time.Duration { return min(max(2*p.lastP99, minInterval), maxInterval) }

func (p *policy) getProbePeriod(s *sample) time.Duration {
	if math.IsInf(p.speed, 1) && s.hasFewReads() {
		return unlimitedProbePeriod
	}
	return probePeriod
}

func (p *policy) update(s *sample) {
	p99, isQuiet := s.reads.getP99(), min(s.usedSpeed, p.getSpeed()) <= minSpeed && !p.isOverloaded
	// The queues that the work has left must not enter the baseline.
	if isQuiet && p.wasQuiet {
		p.updateBaseline(s)
		p.isProbing = false
	} else if s.start.Before(s.end.Truncate(p.getProbePeriod(s))) && p99 > budgetMargin {
		p.isProbing = true
	}
	p.updateSpeed(s, isQuiet)
	p.lastP99, p.wasQuiet, p.isOverloaded = p99, isQuiet, false
}

func (p *policy) updateSpeed(s *sample, isQuiet bool) {
	seconds, hadCredit := s.end.Sub(s.start).Seconds(), p.credit >= 0
	creditRate := max(slowShare*s.reads.countFrom(0)/seconds, minCreditRate)
	change := creditRate*seconds - s.reads.countFrom(getBucket(p.getBudget())+1)
	p.credit = min(max(p.credit+change, -creditSeconds*creditRate), max(creditSeconds*creditRate, minCreditLimit))
	switch {
	case p.isOverloaded:
	case p.credit >= 0:
		increase := speedIncrease
		if p.speed > max(p.harmfulSpeed/nearFactor, 1) && p.speed < p.harmfulSpeed*nearFactor {
			increase = nearSpeedIncrease
		}
		p.speed *= math.Pow(increase, seconds/p.getInterval().Seconds())
	case change < 0 && !isQuiet:
		usedSpeed := min(p.speed, s.usedSpeed, maxSpeed)
		if hadCredit {
			p.harmfulSpeed = usedSpeed
		}
		p.speed = max(speedDecrease*usedSpeed, minSpeed)
	}
	if p.speed > maxSpeed {
		p.speed = math.Inf(1)
	}
}

func (p *policy) updateBaseline(s *sample) {
	weight := math.Exp2(-s.end.Sub(p.baselineUpdatedAt).Seconds() / baselineHalfLife.Seconds())
	if s.hasFewReads() {
		weight = math.Sqrt(weight)
	}
	for bucket, count := range s.reads {
		p.baseline[bucket] = weight*p.baseline[bucket] + count
	}
	p.baselineUpdatedAt = s.end
}
