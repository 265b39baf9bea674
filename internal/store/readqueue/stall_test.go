package readqueue

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEstimateForgetsAStallOnceReadsAreFastAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, readTime, stallTime = 600, time.Millisecond, 500 * time.Millisecond
		var queue Queue
		var readers sync.WaitGroup
		device, endedCount := make(chan struct{}, 1), 0
		for range readCount {
			readers.Go(func() {
				assert.NoError(t, queue.Run(t.Context(), 64<<10, false, func() {
					device <- struct{}{}
					if endedCount++; endedCount == 200 {
						time.Sleep(stallTime)
					}
					time.Sleep(readTime)
					<-device
				}))
			})
		}
		time.Sleep(stallTime + 250*readTime)
		assert.Less(t, queue.GetEstimate().Wait, readCount*readTime)
		readers.Wait()
	})
}
