package scheduler

import (
	"math"
	"time"
)

// TCP fills the queue in front of a link, and tile reads then wait in it. A donor therefore paces its replies at a little more
// than they need, and at up to half of what the link has left once they exceed that (journal/priority.md).
const (
	// LinkSampleInterval separates the calls of LinkPacer.Update while a connection sends.
	LinkSampleInterval = 20 * time.Millisecond
	// The rates are in bytes per second. Above maxLinkRate, a connection is not paced.
	minLinkRate, initialLinkRate, maxLinkRate = 1 << 20, 2 << 20, 4 << 30
	// The rate changes once in linkPeriod, or in linkPeriodRoundTrips if those take longer. It rises by linkRateGrowth
	// if the connection has used minLinkRateUse of it, and otherwise falls by linkRateDecay, to twice what was used.
	linkPeriod, linkPeriodRoundTrips              = 100 * time.Millisecond, 4
	linkRateGrowth, linkRateDecay, minLinkRateUse = 1.5, 0.95, 0.6
	// A link is congested if for congestionTime, and for two round trips, a connection has unsent bytes, delivers less than
	// maxCongestedRateUse of its rate, and loses packets or has minQueueDelay. Jitter alone shows only the last.
	congestionTime, maxCongestedRateUse, minQueueDelay = 2 * LinkSampleInterval, 0.9, 2 * time.Millisecond
	// The kernel sends in bursts and acknowledges late, so a shortfall of up to maxBurstBytes and unsettledSegments shows nothing. On a link that
	// has lately been congested, the bursts last burstTime.
	minBurstBytes, maxBurstBytes, unsettledSegments, burstTime = 4 << 10, 64 << 10, 6, 250 * time.Microsecond
	// A stalled host also looks congested, but at random rates, and mostly below minCongestedRateUse. Congestions agree if their
	// rates are within maxCapacityRatio, and the second is within linkMemoryPeriods of the first one's hold.
	minCongestedRateUse, maxCapacityRatio, linkMemoryPeriods = 0.25, 2, 10
	// From minAgreementCount of those in a row, the rate stays for linkHold. The next probe delays reads for about 0.1 s.
	minAgreementCount, linkHold = 3, time.Minute
	// That rate is from minLinkShare to maxLinkShare of the capacity, and proportional to the capacity up to fastLinkRate. On
	// a slower link, a burst of tile reads takes longer to drain.
	minLinkShare, maxLinkShare, fastLinkRate = 0.2, 0.5, 50 << 20
)

// LinkSample is the state of a TCP connection at Time. The first four of the other fields are totals since its start.
type LinkSample struct {
	Time                                 time.Time
	DeliveredBytes, RetransmittedPackets uint64
	// The connection had unacknowledged bytes for BusyTime. For ReceiverLimitedTime of that, the receiver's window was full.
	BusyTime, ReceiverLimitedTime time.Duration
	SegmentBytes                  uint64
	HasUnsentBytes                bool
	RoundTrip, MinRoundTrip       time.Duration
}

func (s *LinkSample) getRateSince(start *LinkSample) float64 {
	return float64(s.DeliveredBytes-start.DeliveredBytes) / s.Time.Sub(start.Time).Seconds()
}

// LinkPacer chooses the pacing rate of one connection beside tile reads. Its zero value is ready for use.
type LinkPacer struct {
	rate float64
	// backlogStart is the first of the consecutive samples with unsent bytes at the current rate.
	periodStart, backlogStart LinkSample
	// The rate does not change before holdEnd, except by a congestion.
	holdEnd time.Time
	// capacity is the delivered rate in the last of agreementCount congestions.
	capacity       float64
	agreementCount int
}

// Update returns the rate in bytes per second, which may be infinite.
func (p *LinkPacer) Update(sample LinkSample) float64 {
	previousRate := p.rate
	switch {
	case p.rate == 0:
		p.rate, p.periodStart = initialLinkRate, sample
	case p.isCongested(&sample):
		p.reduceRate(&sample)
		p.periodStart = sample
	case sample.Time.Sub(p.periodStart.Time) >= getLinkPeriod(&sample):
		if sample.Time.After(p.holdEnd) {
			p.followDemand(sample.getRateSince(&p.periodStart))
		}
		p.periodStart = sample
	}
	if !sample.HasUnsentBytes || !p.backlogStart.HasUnsentBytes || p.rate != previousRate ||
		sample.Time.Sub(p.backlogStart.Time) >= 2*getLinkPeriod(&sample) {
		p.backlogStart = sample
	}
	if p.rate >= maxLinkRate {
		return math.Inf(1)
	}
	return p.rate
}

func (p *LinkPacer) reduceRate(sample *LinkSample) {
	capacity, share := sample.getRateSince(&p.backlogStart), maxLinkShare
	isRecent := sample.Time.Sub(p.holdEnd) < linkMemoryPeriods*getLinkPeriod(sample)
	if !isRecent || max(capacity/p.capacity, p.capacity/capacity) > maxCapacityRatio {
		p.agreementCount = 0
	}
	p.capacity, p.holdEnd = capacity, sample.Time
	if p.agreementCount++; p.agreementCount >= minAgreementCount {
		p.holdEnd, share = sample.Time.Add(linkHold), min(max(maxLinkShare*capacity/fastLinkRate, minLinkShare), maxLinkShare)
	}
	p.rate = max(share*capacity, minLinkRate)
}

func (p *LinkPacer) followDemand(usedRate float64) {
	if usedRate >= minLinkRateUse*p.rate {
		p.rate = min(p.rate*linkRateGrowth, maxLinkRate)
	} else {
		p.rate = min(max(p.rate*linkRateDecay, 2*usedRate, initialLinkRate), p.rate)
	}
}

func getLinkPeriod(sample *LinkSample) time.Duration {
	return max(linkPeriod, linkPeriodRoundTrips*sample.MinRoundTrip)
}

// GetBurstBytes returns the most that the connection should send at once, or 0 to leave that to the kernel.
func (p *LinkPacer) GetBurstBytes() int64 {
	burstBytes := int64(p.rate * burstTime.Seconds())
	if p.agreementCount < minAgreementCount || p.periodStart.Time.Sub(p.holdEnd) > linkHold || burstBytes >= maxBurstBytes {
		return 0
	}
	return max(burstBytes, minBurstBytes)
}

func (p *LinkPacer) isCongested(sample *LinkSample) bool {
	start := &p.backlogStart
	duration := sample.Time.Sub(start.Time)
	if !start.HasUnsentBytes || !sample.HasUnsentBytes || duration < max(congestionTime-LinkSampleInterval/4, 2*sample.MinRoundTrip) {
		return false
	}
	// The kernel counts these times in ticks of up to 10 ms.
	linkLimitedTime := sample.BusyTime - start.BusyTime - (sample.ReceiverLimitedTime - start.ReceiverLimitedTime)
	hasQueue := sample.RoundTrip >= sample.MinRoundTrip+max(minQueueDelay, sample.MinRoundTrip/8) || sample.RetransmittedPackets > start.RetransmittedPackets
	isShort := float64(sample.DeliveredBytes-start.DeliveredBytes+maxBurstBytes+unsettledSegments*sample.SegmentBytes) < maxCongestedRateUse*p.rate*duration.Seconds()
	return hasQueue && isShort && sample.getRateSince(start) >= minCongestedRateUse*p.rate && linkLimitedTime >= duration*3/4
}
