package readqueue

import "time"

const (
	// Reads overlap, so only a series of them has a known time. A sample ends when the disk becomes
	// idle, and at the latest after maxSampleReads or maxSampleTime.
	maxSampleReads = 8
	maxSampleTime  = 250 * time.Millisecond
	// sampleWindow is the number of samples after which the weight of one has fallen to 1/e.
	sampleWindow = 32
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

// recordRead adds a read that has just ended. isIdle means that the disk has no other.
func (m *serviceModel) recordRead(bytes int64, now time.Time, isIdle bool) {
	m.sample.add(1, bytes)
	duration := now.Sub(m.sampleStart)
	if isIdle || m.sample.count >= maxSampleReads || duration >= maxSampleTime || m.weight == 0 {
		count := float64(m.sample.count)
		m.addSample(count, float64(m.sample.bytes)/(1<<20)/count, float64(duration)/count)
		m.sample, m.sampleStart = load{}, now
	}
}

func (m *serviceModel) addSample(weight, size, nanoseconds float64) {
	const decay = 1 - 1.0/sampleWindow
	m.weight = m.weight*decay + weight
	m.sizeSum = m.sizeSum*decay + weight*size
	m.timeSum = m.timeSum*decay + weight*nanoseconds
	m.squaredSizeSum = m.squaredSizeSum*decay + weight*size*size
	m.productSum = m.productSum*decay + weight*size*nanoseconds

	// Samples of nearly one size say nothing about the slope, which this term then keeps near zero.
	const minVariance = 1e-3
	variance := m.squaredSizeSum - m.sizeSum*m.sizeSum/m.weight + minVariance
	slope := max(0, (m.productSum-m.sizeSum*m.timeSum/m.weight)/variance)
	if slope*m.sizeSum > m.timeSum {
		slope = m.timeSum / m.sizeSum
	}
	m.timePerMiB, m.timePerRead = time.Duration(slope), time.Duration((m.timeSum-slope*m.sizeSum)/m.weight)
}

func (m *serviceModel) predict(reads load) time.Duration {
	return time.Duration(reads.count)*m.timePerRead + time.Duration(float64(reads.bytes)/(1<<20)*float64(m.timePerMiB))
}
