package recycle

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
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

func TestIdleLargeBuffersAreReusedUntilAGarbageCollection(t *testing.T) {
	var s stack
	older, newer := new(make([]byte, 1)), new(make([]byte, 2))
	s.push(older)
	s.push(newer)
	require.Same(t, newer, s.pop())
	runtime.KeepAlive(older)
	runtime.GC()
	require.Nil(t, s.pop())
	require.Empty(t, s.buffers)
}
