package readqueue

import "time"

const (
	// Reads overlap, so only a series of them has a known time. A sample ends when the disk becomes idle, or
	// as canEndSample says.
	minSampleReads, minSampleFactor = 8, 4
	minSampleTime, maxSampleTime    = 250 * time.Millisecond, time.Second
	// A sample that takes minSlowdown times as long as expected scales the whole model. As a mere sample of small
	// reads it would flatten the slope, and the slow disk would attract the largest reads.
	minSlowdown = 4
	// sampleWindow is the number of samples after which the weight of one has fallen to 1/e.
	sampleWindow = 32
	// A sample whose mean read exceeds fullWeightMiB has only as much influence on the slope as one of that size.
	fullWeightMiB = 0.25
)

// serviceModel fits time = count * timePerRead + size * timePerMiB to the latest reads, by least squares. The first
// term dominates on a disk that is limited by operations, and the second on one that is limited by bandwidth.
type serviceModel struct {
	timePerRead, timePerMiB time.Duration
	// sample has the reads that have ended since sampleStart.
	sample      load
	sampleStart time.Time
	// These are weighted sums over the mean read of each sample, in MiB and nanoseconds.
	weight, sizeSum, timeSum, squaredSizeSum, productSum float64
}

// recordRead adds a read that has just ended. running has the others.
func (m *serviceModel) recordRead(bytes int64, now time.Time, running load) {
	m.sample.add(1, bytes)
	duration := now.Sub(m.sampleStart)
	if expected := m.predict(m.sample) + m.predict(running); expected > 0 && duration > max(minSampleTime, minSlowdown*expected) {
		m.scale(float64(duration) / float64(expected))
	}
	if running.count == 0 || m.weight == 0 || m.canEndSample(duration, running) {
		count := float64(m.sample.count)
		m.addSample(count, float64(m.sample.bytes)/(1<<20)/count, float64(duration)/count)
		m.sample, m.sampleStart = load{}, now
	}
}

// canEndSample reports whether a sample of duration can end on a busy disk. The time that the running reads have had
// counts for this sample, and their bytes for the next, so they must be few. A model that is far too optimistic
// cannot wait for that, since it attracts more reads.
func (m *serviceModel) canEndSample(duration time.Duration, running load) bool {
	if m.sample.count < minSampleReads && duration < minSampleTime {
		return false
	}
	return m.sample.bytes >= minSampleFactor*running.bytes || duration >= maxSampleTime ||
		duration > 2*(m.predict(m.sample)+m.predict(running))
}

func (m *serviceModel) addSample(weight, size, nanoseconds float64) {
	const decay = 1 - 1.0/sampleWindow
	// One large read would otherwise decide the slope, although most of its pages may have been cached.
	weight /= max(1, size*size/(fullWeightMiB*fullWeightMiB))
	m.weight = m.weight*decay + weight
	m.sizeSum = m.sizeSum*decay + weight*size
	m.timeSum = m.timeSum*decay + weight*nanoseconds
	m.squaredSizeSum = m.squaredSizeSum*decay + weight*size*size
	m.productSum = m.productSum*decay + weight*size*nanoseconds

	// Samples of nearly one size say nothing about the slope, which this term then keeps near its last value.
	const minVariance = 1e-3
	variance := m.squaredSizeSum - m.sizeSum*m.sizeSum/m.weight + minVariance
	slope := max(0, (m.productSum-m.sizeSum*m.timeSum/m.weight+minVariance*float64(m.timePerMiB))/variance)
	if slope*m.sizeSum > m.timeSum {
		slope = m.timeSum / m.sizeSum
	}
	m.timePerMiB, m.timePerRead = time.Duration(slope), time.Duration((m.timeSum-slope*m.sizeSum)/m.weight)
}

func (m *serviceModel) scale(factor float64) {
	m.timeSum, m.productSum = m.timeSum*factor, m.productSum*factor
	m.timePerRead, m.timePerMiB = time.Duration(float64(m.timePerRead)*factor), time.Duration(float64(m.timePerMiB)*factor)
}

func (m *serviceModel) predict(reads load) time.Duration {
	return time.Duration(reads.count)*m.timePerRead + time.Duration(float64(reads.bytes)/(1<<20)*float64(m.timePerMiB))
}
