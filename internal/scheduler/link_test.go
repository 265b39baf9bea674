package scheduler

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// linkModel is a connection whose sender keeps up to maxQueueTime in the queue of a link, in steps of a millisecond.
type linkModel struct {
	// capacity is what other traffic leaves of the link, and demand what the donor supplies, in bytes per second.
	capacity, demand float64
	minRoundTrip     time.Duration
	// getJitter, unless nil, adds to each sampled round trip.
	getJitter         func() time.Duration
	isReceiverLimited bool

	pacer                LinkPacer
	sample               LinkSample
	rate, unsent, queued float64
}

const maxQueueTime = 10 * time.Millisecond

// run returns the delivered bytes per second, and the share of duration in which the queue exceeded a millisecond.
func (m *linkModel) run(duration time.Duration) (rate, delayedShare float64) {
	const step = time.Millisecond
	start := m.sample
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		if elapsed%LinkSampleInterval == 0 {
			m.sample.HasUnsentBytes, m.sample.MinRoundTrip = m.unsent > 0, m.minRoundTrip
			m.sample.RoundTrip = m.minRoundTrip + time.Duration(m.queued/max(m.capacity, 1)*float64(time.Second))
			if m.getJitter != nil {
				m.sample.RoundTrip += m.getJitter()
			}
			m.rate = m.pacer.Update(m.sample)
		}
		m.unsent = min(m.unsent+m.demand*step.Seconds(), 64<<20)
		sent := max(min(m.unsent, m.rate*step.Seconds(), m.capacity*maxQueueTime.Seconds()-m.queued), 0)
		delivered := min(m.queued+sent, m.capacity*step.Seconds())
		m.unsent, m.queued = m.unsent-sent, m.queued+sent-delivered
		m.sample.Time, m.sample.DeliveredBytes = m.sample.Time.Add(step), m.sample.DeliveredBytes+uint64(delivered)
		m.sample.BusyTime += step
		if m.isReceiverLimited {
			m.sample.ReceiverLimitedTime += step
		}
		if m.queued > m.capacity*step.Seconds() {
			delayedShare += step.Seconds() / duration.Seconds()
		}
	}
	return m.sample.getRateSince(&start), delayedShare
}

func newLinkModel(capacity, demand float64) *linkModel {
	return &linkModel{capacity: capacity, demand: demand, minRoundTrip: 100 * time.Microsecond, sample: LinkSample{Time: time.Unix(1e9, 0)}}
}

func TestLinkPacerTakesAPartOfALinkAndRarelyQueues(t *testing.T) {
	for capacity, expectedShare := range map[float64]float64{8e6: minLinkShare, 20e6: minLinkShare, 125e6: maxLinkShare, 1.25e9: maxLinkShare} {
		for _, minRoundTrip := range []time.Duration{100 * time.Microsecond, 10 * time.Millisecond, 60 * time.Millisecond} {
			m := newLinkModel(capacity, math.Inf(1))
			m.minRoundTrip = minRoundTrip
			rate, delayedShare := m.run(10 * time.Minute)
			require.InDelta(t, expectedShare, rate/capacity, 0.05, "%v bytes per second, %v", capacity, minRoundTrip)
			require.Less(t, delayedShare, 0.01+minRoundTrip.Seconds()/5, "%v bytes per second, %v", capacity, minRoundTrip)
		}
	}
}

func TestLinkPacerFollowsChangesOfTheCapacity(t *testing.T) {
	m := newLinkModel(1e9, math.Inf(1))
	m.run(10 * time.Second)
	for _, m.capacity = range []float64{60e6, 500e6} {
		m.run(linkHold + 10*time.Second)
		rate, delayedShare := m.run(5 * time.Minute)
		require.InDelta(t, maxLinkShare, rate/m.capacity, 0.05)
		require.Less(t, delayedShare, 0.01)
	}
}

func TestLinkPacerSmoothsButDoesNotSlowACopyThatJitterAndStallsDelay(t *testing.T) {
	const demand = 10e6
	m, random := newLinkModel(0, demand), rand.New(rand.NewPCG(1, 2))
	m.getJitter = func() time.Duration { return time.Duration(random.IntN(5000)) * time.Microsecond }
	for range 20 {
		m.capacity, m.unsent = 400e6, 0
		m.run(3 * time.Second)
		rate, _ := m.run(5 * time.Second)
		require.GreaterOrEqual(t, rate, 0.99*demand)
		require.Less(t, m.rate, 3*demand)
		m.capacity = 0
		m.run(100 * time.Millisecond)
	}
}

func TestLinkPacerDoesNotHalveTheRateOfASlowReceiver(t *testing.T) {
	m := newLinkModel(25e6, math.Inf(1))
	m.isReceiverLimited = true
	rate, _ := m.run(time.Minute)
	require.Greater(t, rate, 0.98*m.capacity)
}

// Loopback and jumbo frames deliver two large segments at a time, and a busy receiver acknowledges them late.
func TestLinkPacerRaisesTheRateOfAConnectionWithLargeSegments(t *testing.T) {
	const segmentBytes, burstBytes = 65483, 2 * 65483
	var pacer LinkPacer
	sample := LinkSample{Time: time.Unix(1e9, 0), SegmentBytes: segmentBytes, HasUnsentBytes: true, RoundTrip: 5 * time.Millisecond}
	var rate, sentBytes float64
	for range 3 * time.Second / LinkSampleInterval {
		rate = pacer.Update(sample)
		sentBytes += min(rate, maxLinkRate) * LinkSampleInterval.Seconds()
		sample.Time, sample.BusyTime = sample.Time.Add(LinkSampleInterval), sample.BusyTime+LinkSampleInterval
		sample.DeliveredBytes = uint64(sentBytes) / burstBytes * burstBytes
		require.Zero(t, pacer.agreementCount)
	}
	require.Greater(t, rate, 1e9)
}
