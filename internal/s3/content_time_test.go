package s3_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
)

func TestOnlyAGatewayLearnsTheTimeForLoadingContent(t *testing.T) {
	t.Parallel()
	const operationTime = 20 * time.Millisecond
	e := startEndpoint(t, gatewayOptions)
	e.putBytes("direct", makeBody(100<<10))
	e.putBytes("forwarded", makeBody(100<<10))
	e.cluster.WaitUntilConverged()
	for _, node := range e.cluster.Nodes {
		node.SlowDisk(operationTime)
		defer node.HealDisk()
	}
	require.Empty(t, e.sendSigned(http.MethodGet, "/tiles/direct", "").header.Get(gatewayprotocol.ContentTimeHeader))

	start := time.Now()
	answer := e.forwardRequest(e.newForwardedRequest(rootCredentials, http.MethodGet, "/tiles/forwarded", "")).receiveResponse()
	microseconds, err := strconv.ParseInt(answer.header.Get(gatewayprotocol.ContentTimeHeader), 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, microseconds, operationTime.Microseconds())
	require.LessOrEqual(t, microseconds, time.Since(start).Microseconds())
}
