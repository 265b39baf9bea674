package bench

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShareOfAFailedEndpointIsDividedUnlessAllHaveFailed(t *testing.T) {
	health := make([]endpointHealth, 3)
	for failedCount, expected := range [][]int{{4, 4, 4}, {0, 6, 6}, {0, 0, 12}, {4, 4, 4}} {
		counts := make([]int, len(health))
		for requestIndex := range 12 {
			counts[selectEndpoint(health, requestIndex)]++
		}
		require.Equal(t, expected, counts)
		health[failedCount%len(health)].changeCount.Add(1)
	}
}

func TestEndpointGetsNewConnectionsAfterAFailedHealthCheck(t *testing.T) {
	var checkCount, lateRequestCount atomic.Int64
	var earlyAddresses sync.Map
	server := newTestServer()
	run := createRun(t, "16", startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/-/ready":
			if checkCount.Add(1) == 2 {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			return
		case checkCount.Load() < 2:
			earlyAddresses.Store(request.RemoteAddr, true)
		default:
			if _, isEarly := earlyAddresses.Load(request.RemoteAddr); !isEarly {
				lateRequestCount.Add(1)
			}
		}
		server.ServeHTTP(writer, request)
	})))
	run.workload.healthPath, run.workload.rate, run.workload.connectionCount = "/-/ready", 500, 1
	figures := measureUntil(t, run, func() bool { return lateRequestCount.Load() > 0 })
	require.Empty(t, figures.GetTotal().Errors)
}
