package node

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
)

func TestStatusNamesTheGatewayWhileTheOldProxyChecksANode(t *testing.T) {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	findCondition := func(status *admin.Status) int {
		return slices.IndexFunc(status.Conditions, func(condition admin.Condition) bool { return condition.Code == "old_proxy" })
	}
	sendCheck := func(header, value string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+nodes[1].settings.S3.Listen+"/-/current", nil)
		require.NoError(t, err)
		request.Header.Set(header, value)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	sendCheck("User-Agent", "another load balancer")
	require.Negative(t, findCondition(nodes[0].waitForStatus(func(*admin.Status) bool { return true })))

	sendCheck("X-Proxy-Clock", "1 1700000000000")
	status := nodes[0].waitForStatus(func(status *admin.Status) bool { return findCondition(status) >= 0 })
	require.Contains(t, status.Conditions[findCondition(status)].Action, "plenum gateway")
}
