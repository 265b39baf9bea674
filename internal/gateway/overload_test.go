package gateway

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
	"plenum/internal/s3/admission"
)

func TestOverloadedGatewayRefusesReadsButNoWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Options{}, func(a *fakeAttempt) { a.sendResponse(http.StatusOK, a.Method) })
	for range 257 { // This fills the window for one node.
		reservation := c.gateway.readWindow.NewReservation(0)
		require.NoError(t, reservation.Admit(t.Context(), admission.ClassRead, 0))
	}
	actual := c.getTile()
	require.Equal(t, http.StatusServiceUnavailable, actual.status)
	require.Contains(t, string(actual.body), "<Code>SlowDown</Code>")
	require.Zero(t, c.attemptCount.Load())
	for path, method := range map[string]string{"/tiles/key": http.MethodDelete, "/-/ready": http.MethodGet} {
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+c.address+path, nil)
		require.NoError(t, err)
		response, err := c.client.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode, path)
	}
}

func TestNodeLearnsHowLongAReadHasWaited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Options{}, func(a *fakeAttempt) {
		if a.index == 0 {
			time.Sleep(2 * minReportedAge)
			a.sendResponse(http.StatusServiceUnavailable, "")
			return
		}
		a.sendResponse(http.StatusOK, a.getHeader(gatewayprotocol.AgeHeader))
	})
	milliseconds, err := strconv.ParseInt(string(c.getTile().body), 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, milliseconds, 2*minReportedAge.Milliseconds())
}
