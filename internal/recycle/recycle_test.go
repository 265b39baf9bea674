package recycle

import (
	"math"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestBuffersHaveTheRequestedSizeAfterAnyReplacement(t *testing.T) {
	for size := range 5000 {
		buffer := GetBuffer(size)
		require.Len(t, *buffer, size)
		*buffer = make([]byte, cap(*buffer)+size)
		PutBuffer(buffer)
	}
}

func TestBuffersAreAtMostAQuarterLargerThanRequested(t *testing.T) {
	for size := 2 * slack; size < 32<<20; size += size / 9 {
		class := getClass(size)
		require.LessOrEqual(t, getClassSize(class), size)
		require.Greater(t, getClassSize(class+1), size)
		require.LessOrEqual(t, getClassSize(class+1), size+size/4)
		buffer := GetBuffer(size)
		require.GreaterOrEqual(t, cap(*buffer), size)
		PutBuffer(buffer)
	}
}

func TestIdleLargeBuffersSurviveOneGarbageCollection(t *testing.T) {
	var s stack
	older, newer := new(make([]byte, 1)), new(make([]byte, 2))
	s.push(new(make([]byte, 3)))
	s.push(older)
	s.push(newer)
	require.Same(t, newer, s.pop())
	runtime.GC()
	s.ageBuffers()
	require.Same(t, older, s.pop())
	require.Len(t, s.older, 1)
	runtime.GC()
	require.Nil(t, s.pop())
	require.Empty(t, s.older)
}

func TestFirstGarbageCollectionFreesMostBuffersOfABurst(t *testing.T) {
	var s stack
	for range 16 {
		s.push(new(make([]byte, maxRecentBytes/4)))
	}
	runtime.GC()
	for range 4 {
		require.NotNil(t, s.pop())
	}
	require.Nil(t, s.pop())
}

func TestGarbageCollectionsFreeIdleLargeBuffers(t *testing.T) {
	buffer := GetBuffer(5 << 20)
	pointer := weak.Make(buffer)
	PutBuffer(buffer)
	require.Eventually(t, func() bool {
		runtime.GC()
		return pointer.Value() == nil
	}, time.Minute, time.Millisecond)
}

func TestArenaBuffersNeverOverlapAndFreeRangesMerge(t *testing.T) {
	const size = 64 * HugeBufferAlignment
	a := newArena(size)
	rapid.Check(t, func(t *rapid.T) {
		var buffers [][]byte
		var isUsed [size / HugeBufferAlignment]bool
		mark := func(buffer []byte, value bool) {
			first := int(getAddress(buffer)-getAddress(a.memory)) / HugeBufferAlignment
			for index := range cap(buffer) / HugeBufferAlignment {
				require.NotEqual(t, value, isUsed[first+index])
				isUsed[first+index] = value
			}
		}
		release := func(index int) {
			mark(buffers[index], false)
			require.True(t, a.tryRelease(buffers[index]))
			buffers = slices.Delete(buffers, index, index+1)
		}
		defer func() {
			for len(buffers) > 0 {
				release(0)
			}
			require.Equal(t, []span{{0, size}}, a.free)
		}()
		for _, length := range rapid.SliceOfN(rapid.IntRange(0, size/4), 1, 100).Draw(t, "lengths") {
			if buffer := a.allocate(length); buffer != nil {
				require.Len(t, buffer, length)
				require.Zero(t, (getAddress(buffer)|uintptr(cap(buffer)))%HugeBufferAlignment)
				mark(buffer, true)
				buffers = append(buffers, buffer)
			}
			if rapid.Bool().Draw(t, "releases") {
				release(rapid.IntRange(0, len(buffers)-1).Draw(t, "index"))
			}
		}
	})
}

func TestArenaRefusesForeignAndFreeBuffers(t *testing.T) {
	a := newArena(hugePageSize)
	require.False(t, a.tryRelease(make([]byte, 1)))
	require.Nil(t, a.allocate(hugePageSize+1))
	buffer := a.allocate(1)
	require.True(t, a.tryRelease(buffer))
	require.Panics(t, func() { a.tryRelease(buffer) })
}

func TestLimitedArenasAllocateAtMostTheirShare(t *testing.T) {
	const maxBytes = 20 << 20
	defer LimitArenas(math.MaxInt64)
	require.EqualValues(t, maxBytes, LimitArenas(maxBytes))
	allocatedBytes := 0
	for _, a := range arenas {
		for buffer := a.allocate(1 << 20); buffer != nil; buffer = a.allocate(1 << 20) {
			allocatedBytes += len(buffer)
			defer a.tryRelease(buffer)
		}
	}
	require.Equal(t, maxBytes, allocatedBytes)
}
