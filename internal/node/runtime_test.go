package node

import (
	"context"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/config"
)

func TestGarbageFollowsTheConnectionCountWithinItsShareOfTheMemoryLimit(t *testing.T) {
	const mebibyte, memoryLimit = 1 << 20, 3 << 30
	require.Equal(t, 75, computeGCPercent(250, 128*mebibyte, memoryLimit), "a scan has few connections")
	require.Equal(t, 400, computeGCPercent(896, 128*mebibyte, memoryLimit))
	require.Equal(t, 800, computeGCPercent(1e6, 128*mebibyte, memoryLimit))
	require.Equal(t, 100, computeGCPercent(1e6, 768*mebibyte, memoryLimit), "the heap ends at half of the limit")
	require.Equal(t, 75, computeGCPercent(1e6, 1536*mebibyte, memoryLimit), "a large heap has enough garbage")
}

func TestEnvironmentTakesPrecedenceOverTheCollectorSettings(t *testing.T) {
	t.Setenv("GOGC", "200")
	t.Setenv("GOMEMLIMIT", "8GiB")
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(8 << 30))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	TuneGarbageCollector(ctx, &config.Config{MemoryLimit: config.Size{Bytes: 3 << 30}})
	require.Equal(t, 200, debug.SetGCPercent(200))
	require.EqualValues(t, 8<<30, debug.SetMemoryLimit(-1))
}
