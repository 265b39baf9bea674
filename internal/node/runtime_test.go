package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageFollowsTheConnectionCountWithinItsShareOfTheMemoryLimit(t *testing.T) {
	const mebibyte, memoryLimit = 1 << 20, 3 << 30
	require.Equal(t, 75, computeGCPercent(250, 128*mebibyte, memoryLimit, 1), "a scan has few connections")
	require.Equal(t, 300, computeGCPercent(1280, 128*mebibyte, memoryLimit, 1))
	require.Equal(t, 400, computeGCPercent(1e6, 128*mebibyte, memoryLimit, 1))
	require.Equal(t, 300, computeGCPercent(1e6, 128*mebibyte, memoryLimit, 0.75))
	require.Equal(t, 75, computeGCPercent(1e6, 1024*mebibyte, memoryLimit, 1), "a large heap has enough garbage")
}
