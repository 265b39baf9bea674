package quorum

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestElementsThatArriveDuringABatchFormTheNextWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batches, started := make(chan []int, 2), time.Now()
		b := &batcher[int]{pool: &workerPool{closed: t.Context().Done()}, run: func(batch []int) {
			time.Sleep(time.Microsecond)
			batches <- batch
		}}
		b.add(0)
		synctest.Wait()
		b.add(1)
		b.add(2)
		require.Equal(t, []int{0}, <-batches)
		require.Equal(t, []int{1, 2}, <-batches)
		require.Equal(t, 2*time.Microsecond, time.Since(started))
	})
}
