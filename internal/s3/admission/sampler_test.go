package admission

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSampleIncludesTheRunnableGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	sampler, err := NewProcessSampler()
	require.NoError(t, err)
	defer sampler.Close()
	const goroutineCount, cost = 50, time.Millisecond
	// The monitor thread of the runtime sometimes lets an event overtake them.
	var maxDelay time.Duration
	for range 10 {
		var group sync.WaitGroup
		for range goroutineCount {
			group.Go(func() {
				for start := sampler.GetCPUTime(); sampler.GetCPUTime()-start < cost; {
				}
			})
		}
		maxDelay = max(maxDelay, sampler.MeasureSchedulingDelay())
		group.Wait()
	}
	require.Greater(t, maxDelay, 5*cost)
}
