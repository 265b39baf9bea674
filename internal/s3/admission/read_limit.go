package admission

import (
	"math"
	"time"
)

const (
	// The limit allows minReadLimit reads, and readsPerListing more for each request of ClassOther in progress.
	minReadLimit, readsPerListing = 16, 4
	sampleInterval                = 5 * time.Millisecond
	// A sample is congested if a ready socket waits for over maxSchedulingDelay. With less than minBusyCPUTime the delay is
	// due to other processes, and fewer reads would not shorten it.
	maxSchedulingDelay, minBusyCPUTime = 25 * time.Millisecond, 5 * time.Millisecond
	// An adjacent sample must exceed maxRepeatedDelay too, because a thread that loses its CPU delays only one.
	maxRepeatedDelay = 5 * time.Millisecond
	// maxCPUTimePerRead guarantees the reads a minimum rate if other work saturates the CPUs.
	maxCPUTimePerRead = 3 * time.Millisecond

	// The limit changes by a factor of e in limitTimeConstant at the fastest, and by at most a factor of 2 for one sample.
	limitTimeConstant = 100 * time.Millisecond
	// Its growth reaches that rate accelerationTime after a congestion. A read uses most of its CPU time a round trip after its
	// admission, so immediate growth would overshoot.
	accelerationTime = time.Second
	// guaranteedGrowth is the share of that rate while the reads are below their minimum rate.
	guaranteedGrowth = 0.1
)

// readLimit bounds the concurrent reads while they saturate the CPUs. Go serves goroutines and sockets in order of
// arrival, so each step of a write, of a peer's query and of a refusal would otherwise wait behind the whole window of reads.
type readLimit struct {
	// The other fields are valid while isSampling.
	isSampling bool
	maxCount   float64
	// finishedCount has the reads since the last sample.
	finishedCount int
	// excessCount is the recently finished reads beyond the minimum rate.
	excessCount    decayingSum
	congestionTime time.Time
}

// countActiveReads and isBelowReadLimit require the mutex.
func (b *Budget) countActiveReads() int64 { return b.reads.activeBytes / requestWorkBytes }

func (b *Budget) isBelowReadLimit() bool {
	limit, count := &b.readLimit, b.countActiveReads()
	if count < minReadLimit+readsPerListing*b.usedBytes[ClassOther]/classes[ClassOther].minBytes || b.Sampler == nil {
		return true
	}
	if !limit.isSampling {
		*limit = readLimit{isSampling: true, maxCount: math.Inf(1)}
		go b.sampleLoad()
	}
	return float64(count) < limit.maxCount
}

// sampleLoad returns when the reads are below minReadLimit, and none is queued.
func (b *Budget) sampleLoad() {
	previousDelay := maxSchedulingDelay // The first sample counts alone, so that a sudden overload is limited at once.
	for isSampling := true; isSampling; {
		startTime, startCPUTime := time.Now(), b.Sampler.GetCPUTime()
		time.Sleep(sampleInterval)
		delay := b.Sampler.MeasureSchedulingDelay()
		isDelayed := max(delay, previousDelay) > maxSchedulingDelay && min(delay, previousDelay) > maxRepeatedDelay
		previousDelay = delay
		cpuTime := b.Sampler.GetCPUTime() - startCPUTime

		b.mutex.Lock()
		count := b.countActiveReads()
		// A few reads are no overload, unless writes queue because of them.
		isOverloaded := float64(count) >= min(b.readLimit.maxCount, minWindowBytes/requestWorkBytes) || b.queues[classNewWrite].Len() > 0
		isCongested := isDelayed && cpuTime >= minBusyCPUTime && isOverloaded && !b.hasManyWrites()
		b.readLimit.addSample(time.Since(startTime), cpuTime, count, isCongested)
		isSampling = count >= minReadLimit || b.queues[classNewRead].Len() > 0
		b.readLimit.isSampling = isSampling
		b.unlock()
	}
}

func (l *readLimit) addSample(duration, cpuTime time.Duration, activeCount int64, isCongested bool) {
	excessCount := l.excessCount.add(float64(l.finishedCount) - float64(cpuTime)/float64(maxCPUTimePerRead))
	l.finishedCount = 0
	exponent := float64(duration) / float64(limitTimeConstant)
	switch {
	case !isCongested:
		exponent *= min(float64(time.Since(l.congestionTime))/float64(accelerationTime), 1)
	case excessCount < 0:
		exponent, l.congestionTime = exponent*guaranteedGrowth, time.Now()
	default:
		l.maxCount = min(l.maxCount, float64(activeCount))
		exponent, l.congestionTime = -exponent, time.Now()
	}
	l.maxCount = max(l.maxCount*math.Exp(min(max(exponent, -math.Ln2), math.Ln2)), minReadLimit)
}
