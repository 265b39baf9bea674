package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogHasSlowAndFailedRequestsWithoutCredentials(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Options{}, func(a *fakeAttempt) {
		if a.URL.Path == "/tiles/slow" {
			time.Sleep(slowRequestDuration)
			a.sendResponse(http.StatusOK, "", requestIDHeader+": slow-id")
		} else {
			a.sendResponse(http.StatusInternalServerError, "", requestIDHeader+": failed-id")
		}
	})
	c.sendRequest(http.MethodGet, "/tiles/slow?X-Amz-Signature=SECRET", nil, "Authorization", "SECRET")
	require.Contains(t, c.log.String(), `"msg":"slow request","request_id":"slow-id","method":"GET","path":"/tiles/slow"`)
	for _, target := range []string{
		"/-/share/SECRET/0/1", "/-/share/SECRET", "/%2D/shar%65/SECRET/a", "/-/share%2FSECRET/a", "//-/share//SECRET/a", "http://a/-/share/SECRET/a",
		"/-/share/SECRET/%zz", "/tiles/-/share/SECRET/a", "/-/share/SECRET/-/share/SECRET/a",
		"/share/SECRETAAAAAAAAAAAAAAAAAAAAAAAA27/a",
	} {
		readResult(t, c.sendText("GET %s HTTP/1.1\r\nHost: a\r\nReferer: http://a/-/share/SECRET/\r\n\r\n", target))
	}
	require.Contains(t, c.log.String(), `"msg":"request failed","request_id":"failed-id","method":"GET","path":"/-/share/REDACTED/0/1"`)
	require.NotContains(t, c.log.String(), "SECRET")
}

func TestLogOfAnOutageIsBounded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Options{}, func(a *fakeAttempt) { a.WriteHeader(http.StatusInternalServerError) })
	start := time.Now()
	for !strings.Contains(c.log.String(), "omitted_count") {
		for range logBurstCount {
			c.getTile()
		}
		require.Less(t, time.Since(start), testTimeout)
	}
	require.LessOrEqual(t, float64(strings.Count(c.log.String(), "request failed")), logBurstCount+logLinesPerSecond*time.Since(start).Seconds())
}
