package readqueue

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

// runReaders keeps readerCount reads of mixed sizes at a device with channelCount channels, and returns their rate.
func runReaders(t *testing.T, q *Queue, readerCount, channelCount int, timePerRead, timePerMiB time.Duration) float64 {
	const readCount = 2000
	channels, started := make(chan struct{}, channelCount), time.Now()
	var readers sync.WaitGroup
	for reader := range readerCount {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(reader), 0))
			for range readCount / readerCount {
				bytes := int64(16<<10) << random.IntN(8)
				assert.NoError(t, q.Run(t.Context(), bytes, false, func() {
					channels <- struct{}{}
					time.Sleep(timePerRead + timePerMiB*time.Duration(bytes)>>20)
					<-channels
				}))
			}
		})
	}
	readers.Wait()
	return readCount / time.Since(started).Seconds()
}

func TestEstimateSeparatesOperationsFromBytes(t *testing.T) {
	for _, speed := range [][2]time.Duration{{0, 35}, {10, 0}, {8, 7}} {
		synctest.Test(t, func(t *testing.T) {
			var q Queue
			runReaders(t, &q, 10, 1, speed[0]*time.Millisecond, speed[1]*time.Millisecond)
			estimate := q.GetEstimate()
			require.Equal(t, speed[0]*time.Millisecond, estimate.TimePerRead.Round(time.Millisecond))
			require.Equal(t, speed[1]*time.Millisecond, estimate.TimePerMiB.Round(time.Millisecond))
			require.Zero(t, estimate.Wait)
		})
	}
}

// A disk whose time per MiB is underestimated would attract the largest tiles of all members, undivided.
func TestOverlappingAndCachedReadsDoNotMakeBytesSeemFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timePerMiB, requestBytes, meanInterval = 35 * time.Millisecond, 256 << 10, 15 * time.Millisecond
		var q Queue
		var readers sync.WaitGroup
		defer readers.Wait()
		device, random := make(chan struct{}, 1), rand.New(rand.NewPCG(1, 2))
		for index := range 5000 {
			bytes := int64(16_000 * math.Pow(1-0.9619*random.Float64(), -1/0.5257)) // From 16 KB to 8 MB.
			readers.Go(func() {
				assert.NoError(t, q.Run(t.Context(), bytes, false, func() {
					for remaining := bytes; remaining > 0; remaining -= requestBytes {
						device <- struct{}{}
						time.Sleep(timePerMiB * time.Duration(min(remaining, requestBytes)) >> 20)
						<-device
					}
				}))
			})
			if index%500 == 499 {
				readers.Wait()
				require.NoError(t, q.Run(t.Context(), 8e6, false, func() {})) // All but one page was cached.
			}
			time.Sleep(time.Duration(random.ExpFloat64() * float64(meanInterval)))
			if index > 200 {
				require.InEpsilon(t, timePerMiB, q.GetEstimate().TimePerMiB, 0.25)
			}
		}
	})
}

func TestSlowSmallReadDoesNotMakeBytesSeemFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timePerMiB, slowdown = 35 * time.Millisecond, 300
		var q Queue
		runReaders(t, &q, 10, 1, 0, timePerMiB)
		require.NoError(t, q.Run(t.Context(), 32<<10, false, func() { time.Sleep(slowdown * timePerMiB / 32) }))
		require.InEpsilon(t, slowdown*timePerMiB, q.GetEstimate().TimePerMiB, 0.5)
	})
}

func TestIdleDiskKeepsItsTimePerMiB(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		runReaders(t, &q, 1, 1, 0, 32*time.Millisecond)
		time.Sleep(time.Minute)
		require.NoError(t, q.Run(t.Context(), 32<<10, false, func() { time.Sleep(time.Millisecond) }))
		require.Equal(t, 32*time.Millisecond, q.GetEstimate().TimePerMiB.Round(time.Millisecond))
	})
}

func TestWritesAreDividedOnlyWhileClientsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		runReaders(t, &q, 1, 1, 0, 48*time.Millisecond)
		require.EqualValues(t, 1<<20, q.GetWritePieceBytes())
		require.NoError(t, q.Run(t.Context(), 1<<20, true, func() { time.Sleep(time.Second) }))
		require.Zero(t, q.GetWritePieceBytes())
	})
}

func TestParallelDeviceGetsADeepQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Greater(t, runReaders(t, new(Queue), 100, 20, 10*time.Millisecond, 0), 1900.0)
	})
}

func TestWaitingReadsStartByDeadlineAndCanBeDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		runReaders(t, &q, 1, 1, 0, 100*time.Millisecond)
		started, release := make(chan string, 10), make(chan struct{})
		enqueue := func(ctx context.Context, name string, bytes int64, isBackground bool) {
			go func() {
				err := q.Run(ctx, bytes, isBackground, func() { started <- name; <-release })
				assert.Equal(t, name == "dropped", err != nil)
			}()
			synctest.Wait()
		}
		enqueue(t.Context(), "first", 8<<20, false)
		enqueue(t.Context(), "second", 8<<20, false)
		enqueue(t.Context(), "old copy", 1<<20, true)
		time.Sleep(replica.MaxBackgroundReadDelay + time.Millisecond)
		enqueue(t.Context(), "copy", 1<<20, true)
		enqueue(t.Context(), "large", 4<<20, false)
		ctx, cancel := context.WithCancel(t.Context())
		enqueue(ctx, "dropped", 1<<20, false)
		enqueue(t.Context(), "small", 1<<20, false)
		cancel()
		synctest.Wait()
		require.InDelta(t, (16+5)*0.1-0.5, q.GetEstimate().Wait.Seconds(), 0.01)
		for _, expected := range []string{"first", "second", "old copy", "small", "large", "copy"} {
			require.Equal(t, expected, <-started)
			time.Sleep(100 * time.Millisecond)
			release <- struct{}{}
			synctest.Wait()
		}
	})
}

func TestHungDiskIsReportedAndHoldsBoundedReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		started, release := make(chan struct{}, 2*maxDepth), make(chan struct{})
		for range 2 * maxDepth {
			go func() { assert.NoError(t, q.Run(t.Context(), 1, false, func() { started <- struct{}{}; <-release })) }()
			time.Sleep(100 * time.Millisecond)
		}
		require.True(t, q.GetEstimate().HasStalled)
		require.Len(t, started, maxDepth)
		close(release)
		time.Sleep(time.Second)
		require.True(t, q.GetEstimate().IsOutdated)
		require.NoError(t, q.Run(t.Context(), 1, false, func() {}))
		require.Equal(t, replica.ReadEstimate{HasBody: true}, q.GetEstimate(), "one read shows the recovery")
	})
}
