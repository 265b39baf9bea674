package readqueue

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// device serves channelCount transfers at a time, in the order of their arrival.
type device struct {
	channelCount                 int
	timePerOperation, timePerMiB time.Duration
}

func (d device) getTime(bytes int64) time.Duration {
	return d.timePerOperation + d.timePerMiB*time.Duration(bytes)>>20
}

// runBesideTiles runs eight background streams of 1 MiB chunks. It returns the share of the device's rate for such
// chunks that they reach, and the longest wait of a tile.
func (d device) runBesideTiles(t *testing.T) (share float64, longestWait time.Duration) {
	const tileBytes, tileCount, tilePeriod = 256 << 10, 60, 201 * time.Millisecond
	var q Queue
	channels := make(chan struct{}, d.channelCount)
	transfer := func(bytes int64) {
		channels <- struct{}{}
		time.Sleep(d.getTime(bytes))
		<-channels
	}
	q.MarkShared()
	ctx, cancel := context.WithCancel(t.Context())
	var chunkCount atomic.Int64
	var streams sync.WaitGroup
	for range 8 {
		streams.Go(func() {
			for ; ctx.Err() == nil; chunkCount.Add(1) {
				_ = q.RunInPieces(ctx, 0, 1<<20, func(start, end int64) error { transfer(end - start); return nil })
			}
		})
	}
	started := time.Now()
	for range tileCount {
		time.Sleep(tilePeriod)
		tileStarted := time.Now()
		assert.NoError(t, q.Run(ctx, tileBytes, false, func() { transfer(tileBytes) }))
		longestWait = max(longestWait, time.Since(tileStarted)-d.getTime(tileBytes))
	}
	busyTime := time.Duration(chunkCount.Load()) * d.getTime(1<<20)
	share = busyTime.Seconds() / time.Since(started).Seconds() / float64(d.channelCount)
	cancel()
	streams.Wait()
	return share, longestWait
}

func TestTileWaitsForAtMostTwoPiecesAndBackgroundWorkHasTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		device   device
		minShare float64
		maxWait  time.Duration
	}{
		"bandwidth":  {device{1, 0, 35 * time.Millisecond}, 0.85, 20 * time.Millisecond},
		"operations": {device{1, 10 * time.Millisecond, 0}, 0.65, 20 * time.Millisecond},
		"seeks":      {device{1, 8 * time.Millisecond, 5 * time.Millisecond}, 0.65, 26 * time.Millisecond},
		"array":      {device{4, 8 * time.Millisecond, 5 * time.Millisecond}, 0.6, 26 * time.Millisecond},
		"parallel":   {device{4, 100 * time.Microsecond, 900 * time.Microsecond}, 0.85, 3 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				share, longestWait := c.device.runBesideTiles(t)
				t.Log(share, longestWait)
				require.Greater(t, share, c.minShare)
				require.LessOrEqual(t, longestWait, c.maxWait)
			})
		})
	}
}

func TestBackgroundTransferEndsBesideAReadThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		release := make(chan struct{})
		defer close(release)
		go func() { assert.NoError(t, q.Run(t.Context(), 1<<20, false, func() { <-release })) }()
		synctest.Wait()
		started, expectedStart := time.Now(), int64(100)
		require.NoError(t, q.RunInPieces(t.Context(), expectedStart, 8<<20, func(start, end int64) error {
			require.Equal(t, expectedStart, start)
			expectedStart = end
			time.Sleep(time.Duration(end-start) * 30)
			return nil
		}))
		require.EqualValues(t, 8<<20, expectedStart)
		require.Less(t, time.Since(started), 5*time.Second)
	})
}

func TestPiecesThatHangDoNotBlockTiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		q.MarkShared()
		release := make(chan struct{})
		defer close(release)
		for range 2 * maxDepth {
			go func() {
				_ = q.RunInPieces(t.Context(), 0, 1, func(_, _ int64) error { <-release; return nil })
			}()
		}
		time.Sleep(time.Second)
		require.NoError(t, q.Run(t.Context(), 1, false, func() {}))
	})
}

// A disk with a long time per read gets large tiles undivided.
func TestWaitBehindAPieceIsNotTimePerRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		d, channel := device{1, 0, 35 * time.Millisecond}, make(chan struct{}, 1)
		transfer := func(bytes int64) {
			channel <- struct{}{}
			time.Sleep(d.getTime(bytes))
			<-channel
		}
		q.MarkShared()
		for index := range 60 {
			go func() {
				_ = q.RunInPieces(t.Context(), 0, minPieceBytes, func(_, end int64) error { transfer(end); return nil })
			}()
			time.Sleep(time.Millisecond)
			bytes := int64(16<<10) << (index % 6)
			require.NoError(t, q.Run(t.Context(), bytes, false, func() { transfer(bytes) }))
		}
		require.Less(t, q.GetEstimate().TimePerRead, time.Millisecond)
	})
}
