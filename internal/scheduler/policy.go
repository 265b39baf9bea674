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

	// A catch-up can last hours, so it exceeds its floor only while the reads meet this tighter budget.
	catchUpBudgetFactor, catchUpBudgetMargin = 1.05, 250 * time.Microsecond
	// Beside reads, a catch-up may use catchUpHeadroom times the speed of its last interval, so it starts at its floor.
	catchUpHeadroom = 2
	// Replies in flight and index compactions delay reads for up to catchUpDrainTime after a catch-up has paused.
	catchUpDrainTime = 5 * time.Second
	// A catch-up repays the slow reads of an overshoot before its speed rises again: at its floor for up to
	// floorDebtSeconds, and below it for up to belowFloorDebtSeconds.
	floorDebtSeconds, belowFloorDebtSeconds = 300, 20
)

// sample describes one interval.
type sample struct {
	start, end time.Time
	reads      histogram
	// usedSpeed is the highest speed at which any class has worked.
	usedSpeed float64
	// catchUpSpeed is the speed at which ClassCatchUp has worked.
	catchUpSpeed float64
}

func (s *sample) hasFewReads() bool { return s.reads.countFrom(0) < 1/slowShare }

// controller holds the speed for one budget.
type controller struct {
	speed float64
	// harmfulSpeed was in use when credit last became negative.
	harmfulSpeed float64
	// credit is the number of further reads that may exceed the budget. The speed does not rise while it is negative.
	credit float64
}

// policy finds the highest speed at which tile reads stay within their budget (journal/scheduler.md). Latency with
// another cause lowers the speed to minSpeed, where it enters the baseline, and the speed then rises again.
type policy struct {
	// The embedded controller limits all classes, and catchUp also limits ClassCatchUp.
	controller
	catchUp controller
	// catchUpActiveAt is the end of the last interval in which ClassCatchUp exceeded minSpeed.
	catchUpActiveAt time.Time
	// isCatchUpInDebt means that catchUp.credit has been negative since a catch-up was active.
	isCatchUpInDebt bool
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

func (p *policy) limitSpeed(class Class, speed float64) float64 {
	if class == ClassCatchUp {
		return min(speed, p.catchUp.speed)
	}
	return speed
}

func (p *policy) getCatchUpBudget() time.Duration {
	baseline := p.baseline.getP99()
	return max(time.Duration(catchUpBudgetFactor*float64(baseline)), baseline+catchUpBudgetMargin)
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
	if min(s.catchUpSpeed, p.getSpeed()) > minSpeed {
		p.catchUpActiveAt = s.end
	}
	followsCatchUp, wasProbing := s.end.Sub(p.catchUpActiveAt) < catchUpDrainTime, p.isProbing
	// The queues that the work has left must not enter the baseline.
	previousBudget := p.getCatchUpBudget()
	isDraining := followsCatchUp && p99 > previousBudget
	if isQuiet && p.wasQuiet && !isDraining {
		p.updateBaseline(s)
		p.isProbing = false
	} else if s.start.Before(s.end.Truncate(p.getProbePeriod(s))) && (p99 > budgetMargin || isDraining) {
		p.isProbing = true
	}
	debtSeconds := float64(creditSeconds)
	if followsCatchUp {
		debtSeconds = belowFloorDebtSeconds
	}
	p.updateSpeed(&p.controller, s, getBucket(p.getBudget())+1, debtSeconds, isQuiet)

	// The debt of a catch-up outlasts its pause, unless the reads end or their latency proves to have another cause.
	hasReads, hasOtherCause := s.reads.countFrom(0) > 0, float64(p.getCatchUpBudget()) > budgetFactor*float64(previousBudget)
	p.isCatchUpInDebt = hasReads && !hasOtherCause && p.catchUp.credit < 0 && (followsCatchUp || p.isCatchUpInDebt)
	if debtSeconds = creditSeconds; p.isCatchUpInDebt {
		debtSeconds = floorDebtSeconds
	}
	p.updateSpeed(&p.catchUp, s, getBucket(p.getCatchUpBudget()), debtSeconds, isQuiet)
	if hasReads && !wasProbing {
		p.catchUp.speed = min(p.catchUp.speed, catchUpHeadroom*s.catchUpSpeed)
	}
	p.catchUp.speed = max(p.catchUp.speed, 1)
	p.lastP99, p.wasQuiet, p.isOverloaded = p99, isQuiet, false
}

// updateSpeed adjusts c to the reads of s from firstSlowBucket on. Its credit falls to at most what debtSeconds repay.
func (p *policy) updateSpeed(c *controller, s *sample, firstSlowBucket int, debtSeconds float64, isQuiet bool) {
	seconds, hadCredit := s.end.Sub(s.start).Seconds(), c.credit >= 0
	creditRate := max(slowShare*s.reads.countFrom(0)/seconds, minCreditRate)
	change := creditRate*seconds - s.reads.countFrom(firstSlowBucket)
	c.credit = min(max(c.credit+change, -debtSeconds*creditRate), max(creditSeconds*creditRate, minCreditLimit))
	switch {
	case p.isOverloaded:
	case c.credit >= 0:
		increase := speedIncrease
		if c.speed > max(c.harmfulSpeed/nearFactor, 1) && c.speed < c.harmfulSpeed*nearFactor {
			increase = nearSpeedIncrease
		}
		c.speed *= math.Pow(increase, seconds/p.getInterval().Seconds())
	case change < 0 && !isQuiet:
		usedSpeed := min(c.speed, s.usedSpeed, maxSpeed)
		if hadCredit {
			c.harmfulSpeed = usedSpeed
		}
		c.speed = max(speedDecrease*usedSpeed, minSpeed)
	}
	if c.speed > maxSpeed {
		c.speed = math.Inf(1)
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
