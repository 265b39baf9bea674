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

// histogram has, for each bucket, the number of reads in it and in all higher ones.
type histogram [bucketCount + 1]float64

func (h *histogram) countAbove(latency time.Duration) float64 { return h[getBucket(latency)+1] }

func (h *histogram) getP99() time.Duration {
	bucket := 0
	for h[bucket] > h[0]*slowShare {
		bucket++
	}
	return time.Duration(math.Exp2(float64(bucket)/bucketsPerDoubling) * float64(time.Microsecond))
}
