package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/config"
)

func TestGarbageFollowsTheConnectionCountWithinItsShareOfTheMemoryLimit(t *testing.T) {
	const mebibyte, memoryLimit = 1 << 20, 3 << 30
	require.Equal(t, 75, computeGCPercent(250, 128*mebibyte, memoryLimit), "a scan has few connections")
	require.Equal(t, 300, computeGCPercent(896, 128*mebibyte, memoryLimit))
	require.Equal(t, 600, computeGCPercent(1e6, 128*mebibyte, memoryLimit))
	require.Equal(t, 75, computeGCPercent(1e6, 1024*mebibyte, memoryLimit), "a large heap has enough garbage")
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

func TestProcessorCountIsRaisedUnlessTheEnvironmentOrAQuotaSetsIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	raiseFrom := func(count int, variable string) int {
		t.Setenv("GOMAXPROCS", variable)
		runtime.GOMAXPROCS(count)
		RaiseProcessorCount()
		return runtime.GOMAXPROCS(0)
	}
	cpuCount := runtime.NumCPU()
	require.Equal(t, max(cpuCount, minProcessorCount), raiseFrom(cpuCount, ""))
	require.Equal(t, cpuCount, raiseFrom(cpuCount, strconv.Itoa(cpuCount)))
	if cpuCount > 1 {
		require.Equal(t, 1, raiseFrom(1, ""))
	}
}
