package clients_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The nodes that answer 503 still pass their health checks.
func TestGatewayRetriesReachAHealthyNodeWhileAMinorityFails(t *testing.T) {
	for _, failure := range []string{"refused", "503"} {
		for _, failedCount := range []int{1, 2, 3} {
			t.Run(fmt.Sprint(failure, "/", failedCount), func(t *testing.T) {
				var endpoints []string
				var servers []*httptest.Server
				var isFailing atomic.Bool
				for index := range 7 {
					server := startMockNode(t, nil, func(writer http.ResponseWriter, _ *http.Request) {
						if isFailing.Load() && index < failedCount {
							writer.WriteHeader(http.StatusServiceUnavailable)
						}
					})
					servers, endpoints = append(servers, server), append(endpoints, server.URL)
				}
				d := newDeploymentOfSize(t, "http", 1)
				gateway := d.startGateway(endpoints)
				gateway.WaitUntilCurrent(len(endpoints))
				isFailing.Store(true)
				targets := []string{"GET /tiles/%d", "GET /tiles%d?list-type=2", "PUT /tiles/%d"}
				if failure == "refused" {
					for _, server := range servers[:failedCount] {
						server.Close()
					}
				}
				failureCounts := map[string]int{}
				for _, target := range targets {
					for index := range 300 {
						method, path, _ := strings.Cut(fmt.Sprintf(target, index), " ")
						request, err := http.NewRequest(method, gateway.GetEndpoint()+path, nil)
						require.NoError(t, err)
						response, err := d.HTTPClient.Do(request)
						require.NoError(t, err)
						response.Body.Close()
						if response.StatusCode != http.StatusOK {
							failureCounts[target]++
						}
					}
				}
				require.Empty(t, failureCounts, "failed requests of 300")
			})
		}
	}
}

func TestGatewayRetriesReachALiveNodeWhileAMajorityIsDead(t *testing.T) {
	var endpoints []string
	var servers []*httptest.Server
	for range 7 {
		server := startServer(t, nil, func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/-/") {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		servers, endpoints = append(servers, server), append(endpoints, server.URL)
	}
	d := newDeploymentOfSize(t, "http", 1)
	gateway := d.startGateway(endpoints)
	for _, server := range servers[:4] {
		server.Close()
	}
	for index := range 30 {
		response, err := d.HTTPClient.Get(fmt.Sprint(gateway.GetEndpoint(), "/tiles/", index))
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode, "read %d", index)
	}
}
