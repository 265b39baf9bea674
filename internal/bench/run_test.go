package bench

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/bench/floor"
	"plenum/internal/bench/report"
)

func startFloor(t testing.TB, maxBytes int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() { _ = floor.NewServer(floor.NewStore(maxBytes).HandleRequest).Serve(listener) }()
	return "http://" + listener.Addr().String()
}

// measureUntil runs the load until isDone, and reports it.
func measureUntil(t *testing.T, run *run, isDone func() bool) *report.Report {
	run.workload.duration = time.Minute
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	run.injectFault = func(ctx context.Context) error {
		defer cancel()
		for time.Since(run.start) < run.workload.duration && !isDone() {
			waitUntil(ctx, time.Now().Add(10*time.Millisecond))
		}
		return nil
	}
	result, err := run.measureLoad(ctx)
	require.NoError(t, err)
	require.Less(t, result.Seconds, run.workload.duration.Seconds(), "the condition never held")
	figures, err := report.NewReport(result, report.Selection{})
	require.NoError(t, err)
	return figures
}

func TestStalledEndpointDelaysOnlyItsOwnRequests(t *testing.T) {
	server := newTestServer()
	var isStalled atomic.Bool
	var healthyCount atomic.Int64
	resume := make(chan struct{})
	stalledURL := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isStalled.Load() {
			<-resume
		}
		server.ServeHTTP(writer, request)
	}))
	healthyURL := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isStalled.Load() {
			healthyCount.Add(1)
		}
		server.ServeHTTP(writer, request)
	}))
	run := createRun(t, "16", stalledURL, healthyURL)
	run.workload.rate = 1000
	isStalled.Store(true)
	figures := measureUntil(t, run, func() bool {
		if healthyCount.Load() < 300 {
			return false
		}
		close(resume)
		return true
	})
	// Only two requests were in flight during the stall, but all waited since their scheduled time: 300 arrivals
	// at 500 per second take about 600 ms.
	stalledRows := figures.PerEndpoint[stalledURL]
	stalled := stalledRows[len(stalledRows)-1]
	require.GreaterOrEqual(t, stalled.Count, int64(300))
	require.Greater(t, stalled.P50, 100.0)
	require.Empty(t, figures.GetTotal().Errors)
}

func TestOpenLoopUsesEveryConnection(t *testing.T) {
	server := newTestServer()
	run := createRun(t, "16", startServer(t, server))
	run.workload.rate, run.workload.connectionCount = 500, 200
	server.mutex.Lock()
	clear(server.remoteAddresses)
	server.mutex.Unlock()
	figures := measureUntil(t, run, func() bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		return len(server.remoteAddresses) == 200
	})
	require.NoError(t, figures.CheckAnswers())
}

func TestOpenLoopOffersTheRateEvenIfRequestsTimeOut(t *testing.T) {
	server := newTestServer()
	run := createRun(t, "16", startServer(t, server))
	run.workload.rate, run.workload.duration, run.target.options.Timeout = 10_000, 500*time.Millisecond, 500*time.Millisecond
	server.mutex.Lock()
	defer server.mutex.Unlock()
	result, err := run.measureLoad(t.Context())
	require.NoError(t, err)
	figures, err := report.NewReport(result, report.Selection{})
	require.NoError(t, err)
	total := figures.GetTotal()
	require.InEpsilon(t, 5000, total.Count, 0.1)
	require.Equal(t, map[string]int64{report.KindTimeout: total.Count}, total.Errors)
	require.GreaterOrEqual(t, total.P50, 500.0)
	require.ErrorContains(t, figures.CheckAnswers(), "no request succeeded")
}

func TestPrefillLimitLeavesAContiguousRangeOfKeys(t *testing.T) {
	server := newTestServer()
	run := createRun(t, "16", startServer(t, server))
	server.mutex.Lock()
	clear(server.objects)
	server.mutex.Unlock()
	run.model.keyCount = 1_000_000_000
	require.NoError(t, run.prefillKeys(t.Context(), 50*time.Millisecond))
	keys := slices.Sorted(maps.Keys(server.getObjects()))
	require.Len(t, keys, int(run.model.keyCount))
	require.Equal(t, run.model.dataset.GetKey(run.model.keyCount-1), keys[len(keys)-1])
}

func TestFloorAnswersCorrectlyUntilItIsFull(t *testing.T) {
	worker := createWorker(t, createRun(t, "4KiB", startFloor(t, 1<<20)))
	require.NoError(t, worker.createBucket())
	worker.model.keyCount = 1
	require.NoError(t, performOperations(worker, "get overwrite get range head not-found put get-new delete not-found"))
	require.Equal(t, "501 NotImplemented", classifyError(performOperations(worker, "list")))
	var err error
	for err == nil {
		err = performOperations(worker, "put")
	}
	require.Equal(t, "507 InsufficientStorage", classifyError(err))
	require.NoError(t, performOperations(worker, "delete put"))
}

func TestPopularityFollowsTheSkew(t *testing.T) {
	const keyCount, drawCount = 1000, 200_000
	// For skew 1 the share of the most popular key is ln 2 / ln 1001.
	for skew, expectedShare := range map[float64]float64{0: 0.0012, 0.99: 0.097, 1: 0.1} {
		counts := make([]int, keyCount)
		for range drawCount {
			counts[selectPopularIndex(newRequestRandom().Rand, keyCount, skew)]++
		}
		require.Positive(t, slices.Min(counts), "skew %g", skew)
		require.InEpsilon(t, expectedShare, float64(slices.Max(counts))/drawCount, 0.35, "skew %g", skew)
	}
}

// BenchmarkOperation includes the floor's share of time and allocations.
func BenchmarkOperation(b *testing.B) {
	worker := createWorker(b, createRun(b, "4KiB", startFloor(b, 1<<30)))
	for _, name := range []string{"get", "range", "head", "not-found", "overwrite"} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := performOperations(worker, name); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
