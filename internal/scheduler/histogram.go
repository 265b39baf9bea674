package scheduler

import (
	"math"
	"sync/atomic"
	"time"
)

// bucketsPerDoubling gives a resolution of 4%.
const bucketsPerDoubling = 16

// histogram counts latencies in buckets that are logarithmic in microseconds, up to 16 s.
type histogram [24 * bucketsPerDoubling]atomic.Uint32

func (h *histogram) observe(latency time.Duration) {
	index := int(bucketsPerDoubling * math.Log2(float64(latency.Microseconds()+1)))
	h[min(index, len(h)-1)].Add(1)
}

// drain empties h, and returns the count and the 99th percentile of its samples.
func (h *histogram) drain() (sampleCount int, percentile time.Duration) {
	var counts [len(h)]int
	for index := range counts {
		if h[index].Load() > 0 {
			counts[index] = int(h[index].Swap(0))
			sampleCount += counts[index]
		}
	}
	index := 0
	for remaining := sampleCount - sampleCount/100; remaining > 0; index++ {
		remaining -= counts[index]
	}
	return sampleCount, time.Duration(math.Exp2(float64(index)/bucketsPerDoubling) * float64(time.Microsecond))
}
