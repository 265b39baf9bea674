package bench

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShareOfAFailedEndpointIsDividedUnlessAllHaveFailed(t *testing.T) {
	failed := make(failedChecks, 3)
	for failedCount, expected := range [][]int{{4, 4, 4}, {0, 6, 6}, {0, 0, 12}, {4, 4, 4}} {
		counts := make([]int, len(failed))
		for requestIndex := range 12 {
			counts[failed.selectEndpoint(requestIndex)]++
		}
		require.Equal(t, expected, counts)
		failed[failedCount%len(failed)].Store(true)
	}
}

func TestHealthCheckFollowsTheStatusOfItsPath(t *testing.T) {
	var isReady, hasFailed atomic.Bool
	server := newTestServer()
	run := createRun(t, "16", startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/-/ready" {
			server.ServeHTTP(writer, request)
		} else if !isReady.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})))
	run.workload.healthPath = "/-/ready"
	var checks sync.WaitGroup
	defer checks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	checks.Go(func() { run.runHealthChecks(ctx, run.target.endpoints[0], &hasFailed) })
	require.Eventually(t, hasFailed.Load, time.Minute, time.Millisecond)
	isReady.Store(true)
	require.Eventually(t, func() bool { return !hasFailed.Load() }, time.Minute, time.Millisecond)
}
