package clients_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/config"
	"plenum/test/harness"
)

// The health checks are rare here, so that all requests precede the detection of the failure.
func TestProxyRetriesReachAHealthyNodeWhileAMinorityFails(t *testing.T) {
	for _, failure := range []string{"refused", "503"} {
		for _, failedCount := range []int{1, 2, 3} {
			t.Run(fmt.Sprint(failure, "/", failedCount), func(t *testing.T) {
				var nodes []*harness.Node
				var servers []*httptest.Server
				var isFailing atomic.Bool
				for index := range 7 {
					server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
						if isFailing.Load() && index < failedCount && !strings.HasPrefix(request.URL.Path, "/-/") {
							writer.WriteHeader(http.StatusServiceUnavailable)
						}
					}))
					defer server.Close()
					servers = append(servers, server)
					nodes = append(nodes, &harness.Node{Config: &config.Config{S3: config.S3{Listen: server.Listener.Addr().String()}}})
				}
				d := newDeploymentOfSize(t, "http", 1)
				proxy := d.StartProxy(nodes, "fall 2", "fall 100000")
				isFailing.Store(true)
				targets := []string{"GET /tiles/%d", "GET /tiles%d?list-type=2"}
				if failure == "refused" {
					for _, server := range servers[:failedCount] {
						server.Close()
					}
					targets = append(targets, "PUT /tiles/%d")
				}
				failureCounts := map[string]int{}
				for _, target := range targets {
					for index := range 300 {
						method, path, _ := strings.Cut(fmt.Sprintf(target, index), " ")
						request, err := http.NewRequest(method, proxy.GetEndpoint()+path, nil)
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

// The proxy here acts as if no node were ready, and its checks do not find the dead nodes.
func TestProxyRetriesReachALiveNodeWhileAMajorityIsDead(t *testing.T) {
	var nodes []*harness.Node
	var servers []*httptest.Server
	for range 7 {
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		defer server.Close()
		servers = append(servers, server)
		nodes = append(nodes, &harness.Node{Config: &config.Config{S3: config.S3{Listen: server.Listener.Addr().String()}}})
	}
	d := newDeploymentOfSize(t, "http", 1)
	proxy := d.StartProxy(nodes, "fall 2", "fall 100000", "nbsrv(ready_nodes) eq 0", "nbsrv(ready_nodes) ge 0", "timeout connect 200ms", "timeout connect 1m")
	for _, server := range servers[:4] {
		server.Close()
	}
	for index := range 30 {
		response, err := d.HTTPClient.Get(fmt.Sprint(proxy.GetEndpoint(), "/tiles/", index))
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode, "read %d", index)
	}
}
