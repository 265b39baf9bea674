package timeslice

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// hasYielded reports whether call yields in a process that has not done so recently.
func hasYielded(call func()) bool {
	nextYield.Store(0)
	call()
	return nextYield.Load() != 0
}

func TestOnlyLongLoopsBesideTileReadsYield(t *testing.T) {
	Enable(0)
	require.False(t, hasYielded(Yield))
	Enable(time.Hour)
	require.True(t, hasYielded(Yield))
	require.False(t, hasYielded(func() {
		for index := range firstYieldIndex {
			YieldInLoop(index)
		}
	}))
	require.True(t, hasYielded(func() { YieldInLoop(firstYieldIndex) }))
}

func TestYieldWaitsForTheEndOfTheSlice(t *testing.T) {
	Enable(2 * time.Hour)
	nextYield.Store(int64(time.Hour))
	Yield()
	require.Equal(t, int64(time.Hour), nextYield.Load())
}

func TestSlowYieldsTakeAThirdOfTheTimeAndOneLengthensNoSlice(t *testing.T) {
	const pauseDuration, pauseCount, started = 5 * time.Millisecond, 1000, time.Second
	pausesPaidAt.Store(0)
	recordYield(started, started+pauseDuration)
	require.Equal(t, int64(started+pauseDuration+minSliceDuration), nextYield.Load())
	for range pauseCount {
		now := time.Duration(nextYield.Load())
		recordYield(now, now+pauseDuration)
	}
	require.InEpsilon(t, 3*pauseCount*pauseDuration, time.Duration(nextYield.Load())-started, 0.01)
}

func TestSplitReturnsAllBytesInOrder(t *testing.T) {
	data := bytes.Repeat([]byte("abc"), maxPieceBytes)[1:]
	pieces := slices.Collect(Split(data))
	require.Len(t, pieces, 3)
	require.Equal(t, data, slices.Concat(pieces...))
}

// The simulation's order of goroutines must not depend on the state of the process.
func TestNothingYieldsInVirtualTime(t *testing.T) {
	Enable(time.Hour)
	synctest.Test(t, func(t *testing.T) {
		require.False(t, hasYielded(Yield))
		Enable(time.Hour)
		require.False(t, hasYielded(Yield))
	})
}
