package members

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const batchDuration = 500 * time.Microsecond

// newWriteBatcher returns a batcher with the pacing of writes. It closes each element at the end of its batch.
func newWriteBatcher(t *testing.T, batchCount *int) *Batcher[chan struct{}] {
	return &Batcher[chan struct{}]{
		pool: &WorkerPool{closed: t.Context().Done()}, busyPeriod: writePeriod, extraPacedCount: extraPacedWrites,
		run: func(batch []chan struct{}) {
			*batchCount++
			time.Sleep(batchDuration)
			for _, finished := range batch {
				close(finished)
			}
		},
	}
}

func TestWritesAtTheLabRateShareBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount, meanInterval = 6000, time.Second / 600
		var batchCount int
		b, random := newWriteBatcher(t, &batchCount), rand.New(rand.NewPCG(1, 2))
		for range writeCount {
			b.Add(make(chan struct{}))
			time.Sleep(time.Duration(random.ExpFloat64() * float64(meanInterval)))
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.Less(t, batchCount, writeCount/2)
	})
}

func TestLoneWriterIsNotPacedForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newWriteBatcher(t, new(int))
		timeWrites := func(count int) time.Duration {
			started := time.Now()
			for range count {
				finished := make(chan struct{})
				b.Add(finished)
				<-finished
			}
			return time.Since(started)
		}
		require.Equal(t, 100*batchDuration, timeWrites(100))
		for range 3 {
			b.Add(make(chan struct{}))
		}
		timeWrites(extraPacedWrites + 2)
		require.Equal(t, 100*batchDuration, timeWrites(100))
	})
}

func TestEfficientBatchEndsThePeriod(t *testing.T) {
	// The elements arrive during the first batch, or during its period.
	for _, arrival := range []time.Duration{batchDuration / 2, 2 * batchDuration} {
		for count, expectedStart := range map[int]time.Duration{EfficientBatchSize - 1: writePeriod, EfficientBatchSize: max(arrival, batchDuration)} {
			synctest.Test(t, func(t *testing.T) {
				b, started := newWriteBatcher(t, new(int)), time.Now()
				b.remainingPacedCount = extraPacedWrites
				b.Add(make(chan struct{}))
				time.Sleep(arrival)
				var finished chan struct{}
				for range count {
					finished = make(chan struct{})
					b.Add(finished)
				}
				<-finished
				require.Equal(t, expectedStart+batchDuration, time.Since(started), "%d elements at %v", count, arrival)
			})
		}
	}
}

func TestManyBytesWaitNeitherForTheRunningBatchNorForItsPeriod(t *testing.T) {
	const writeBytes = MaxBatchedWriteBytes / 4
	for count, expectedStart := range map[int]time.Duration{4: writePeriod, 5: batchDuration / 2} {
		synctest.Test(t, func(t *testing.T) {
			var batchCount atomic.Int32
			b, started := newWriteBatcher(t, nil), time.Now()
			b.getBytes, b.remainingPacedCount = func(chan struct{}) int { return writeBytes }, extraPacedWrites
			b.run = func(batch []chan struct{}) {
				batchCount.Add(1)
				time.Sleep(batchDuration)
				for _, finished := range batch {
					close(finished)
				}
			}
			b.Add(make(chan struct{}))
			time.Sleep(batchDuration / 2)
			var finished chan struct{}
			for range count {
				finished = make(chan struct{})
				b.Add(finished)
			}
			<-finished
			require.Equal(t, expectedStart+batchDuration, time.Since(started), "%d writes", count)
			time.Sleep(time.Second)
			require.EqualValues(t, 2, batchCount.Load())
		})
	}
}
