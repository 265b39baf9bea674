package bench

import (
	"iter"
	"math/rand/v2"
	"time"
)

// generateArrivals yields the index and the send time of Poisson arrivals at rate per second. Times are relative to
// the end of the warm-up.
func (workload *workload) generateArrivals(rate float64) iter.Seq2[int, time.Duration] {
	return func(yield func(int, time.Duration) bool) {
		random := rand.New(rand.NewPCG(0, workload.scheduleSeed))
		scheduled := -workload.warmup
		for index := 0; scheduled < workload.duration && yield(index, scheduled); index++ {
			gap := random.ExpFloat64() / rate * float64(time.Second)
			scheduled += time.Duration(min(gap, float64(workload.duration-scheduled)))
		}
	}
}

// requestRandom selects the operation and the key of a request.
type requestRandom struct {
	*rand.Rand
	source *rand.PCG
}

func newRequestRandom() requestRandom {
	source := rand.NewPCG(rand.Uint64(), rand.Uint64())
	return requestRandom{rand.New(source), source}
}

// seedRequest makes the next choices depend only on its arguments, and not on which worker sends the request.
func (random requestRandom) seedRequest(scheduleSeed uint64, scheduled time.Duration) {
	random.source.Seed(scheduleSeed, uint64(scheduled))
}
