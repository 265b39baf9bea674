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

// failedChecks is true for each endpoint whose last health check has failed.
type failedChecks []atomic.Bool

// selectEndpoint takes the endpoints in turn, and divides the share of a failed one among the others, unless all have failed.
func (failed failedChecks) selectEndpoint(requestIndex int) int {
	ownIndex, otherCount := requestIndex%len(failed), len(failed)-1
	for attempt := 0; attempt < otherCount && failed[ownIndex].Load(); attempt++ {
		if index := (ownIndex + 1 + (requestIndex/len(failed)+attempt)%otherCount) % len(failed); !failed[index].Load() {
			return index
		}
	}
	return ownIndex
}

// runHealthChecks keeps hasFailed current until ctx ends.
func (run *run) runHealthChecks(ctx context.Context, endpoint client.Endpoint, hasFailed *atomic.Bool) {
	options := client.Options{Timeout: healthCheckTimeout, UseHTTP2: run.target.options.UseHTTP2}
	connection := client.NewConnections(endpoint, &options, 1)[0]
	defer connection.Close()
	request := client.Request{Method: http.MethodGet, Path: []byte(run.workload.healthPath), IsAnonymous: true}
	for isRunning := true; isRunning; isRunning = waitUntil(ctx, time.Now().Add(healthCheckInterval)) {
		hasFailed.Store(connection.SendRequest(&request) != nil || connection.ReadBody(func([]byte) {}) != nil || connection.GetStatus() != http.StatusOK)
	}
}
