package quorum

import (
	"math"
	"sync/atomic"
	"time"
)

// bucketsPerDoubling gives a resolution of 9%.
const bucketsPerDoubling = 8

// latencyWindow yields the 99th percentile of the samples between two rotations.
type latencyWindow struct {
	// buckets are logarithmic in microseconds, up to 16 s.
	buckets    [24 * bucketsPerDoubling]atomic.Uint32
	percentile atomic.Int64
}

func (w *latencyWindow) observe(latency time.Duration) {
	index := int(bucketsPerDoubling * math.Log2(float64(latency.Microseconds()+1)))
	w.buckets[min(index, len(w.buckets)-1)].Add(1)
}

func (w *latencyWindow) getPercentile() time.Duration { return time.Duration(w.percentile.Load()) }

func (w *latencyWindow) rotate() {
	var counts [len(w.buckets)]int
	total := 0
	for index := range counts {
		counts[index] = int(w.buckets[index].Swap(0))
		total += counts[index]
	}
	var percentile float64
	for index, remaining := 0, total-total/100; remaining > 0; index++ {
		remaining -= counts[index]
		percentile = math.Exp2(float64(index+1)/bucketsPerDoubling) * float64(time.Microsecond)
	}
	w.percentile.Store(int64(percentile))
}
