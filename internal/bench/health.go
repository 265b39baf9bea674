package bench

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"plenum/internal/bench/client"
)

const (
	healthCheckInterval = 250 * time.Millisecond
	healthCheckTimeout  = time.Second
)

// endpointHealth counts the changes of a health check's outcome, of which the first is a failure.
type endpointHealth struct{ changeCount atomic.Uint64 }

func (h *endpointHealth) hasFailed() bool { return h.changeCount.Load()%2 == 1 }

// selectEndpoint takes the endpoints in turn, and divides the share of a failed one among the others, unless all have failed.
func selectEndpoint(health []endpointHealth, requestIndex int) int {
	ownIndex, otherCount := requestIndex%len(health), len(health)-1
	for attempt := 0; attempt < otherCount && health[ownIndex].hasFailed(); attempt++ {
		if index := (ownIndex + 1 + (requestIndex/len(health)+attempt)%otherCount) % len(health); !health[index].hasFailed() {
			return index
		}
	}
	return ownIndex
}

// runHealthChecks keeps health current until ctx ends.
func (run *run) runHealthChecks(ctx context.Context, endpoint client.Endpoint, health *endpointHealth) {
	options := client.Options{Timeout: healthCheckTimeout, UseHTTP2: run.target.options.UseHTTP2}
	connection := client.NewConnections(endpoint, &options, 1)[0]
	defer connection.Close()
	request := client.Request{Method: http.MethodGet, Path: []byte(run.workload.healthPath), IsAnonymous: true}
	for isRunning := true; isRunning; isRunning = waitUntil(ctx, time.Now().Add(healthCheckInterval)) {
		hasFailed := connection.SendRequest(&request) != nil || connection.ReadBody(func([]byte) {}) != nil || connection.GetStatus() != http.StatusOK
		if hasFailed != health.hasFailed() {
			health.changeCount.Add(1)
		}
	}
}
