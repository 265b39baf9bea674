package scheduler

import (
	"math"
	"time"
)

// Latencies are counted in buckets that are logarithmic in microseconds, with a resolution of 4%, up to 16 s.
const bucketsPerDoubling, bucketCount = 16, 24 * bucketsPerDoubling

func getBucket(latency time.Duration) int {
	return min(int(bucketsPerDoubling*math.Log2(float64(latency.Microseconds()+1))), bucketCount-1)
}

// histogram has the number of reads in each bucket.
type histogram [bucketCount]float64

func (h *histogram) countFrom(firstBucket int) (total float64) {
	for _, count := range h[firstBucket:] {
		total += count
	}
	return total
}

func (h *histogram) getP99() time.Duration {
	bucket := 0
	for remaining := (1 - slowShare) * h.countFrom(0); remaining > 0 && bucket < bucketCount; bucket++ {
		remaining -= h[bucket]
	}
	return time.Duration(math.Exp2(float64(bucket)/bucketsPerDoubling) * float64(time.Microsecond))
}
