package s3_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

const connectionLimit = 8

func TestIdleConnectionsDoNotLockOutClients(t *testing.T) {
	for name, text := range map[string]string{
		"silent":         "",
		"partial header": "GET /tiles/key HTTP/1.1\r\nHo",
		"idle":           liveRequest,
		"withheld body":  "PUT /tiles/key HTTP/1.1\r\nHost: test\r\nContent-Length: 100\r\n\r\nx",
	} {
		for scheme, options := range map[string]s3.Options{"http": {}, "https": writeCertificate(t, t.TempDir(), 1)} {
			t.Run(name+" "+scheme, func(t *testing.T) {
				t.Parallel()
				options.Limits = s3.Limits{
					MaxConnections: connectionLimit, HeaderTimeout: time.Hour, IdleTimeout: time.Hour,
					TransferTimeout: time.Hour,
				}
				e := startEndpoint(t, options)

				uploading := e.connect()
				uploading.sendHeaders(rootCredentials, "PUT", "/tiles/slow",
					"Content-Length", "1", "Expect", "100-continue")
				require.Equal(t, http.StatusContinue, uploading.receiveResponse().status)
				for range 2 * (connectionLimit + s3.ConnectionMargin) {
					raw := e.connect()
					defer raw.Close()
					if text != "" {
						raw.sendText(text)
					}
					if strings.Contains(text, "\r\n\r\n") {
						require.NotEqual(t, "SlowDown", raw.receiveResponse().code)
					}
				}
				require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles/key", "content").status)
				uploading.sendText("x")
				require.Equal(t, http.StatusOK, uploading.receiveResponse().status)
				require.LessOrEqual(t, int(e.listener.maxOpenCount.Load()), connectionLimit+s3.ConnectionMargin)
			})
		}
	}
}

func TestConnectionLimit(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Limits: s3.Limits{MaxConnections: connectionLimit, TransferTimeout: time.Hour}})
	var busy []*connection
	for range connectionLimit {
		raw := e.connect()
		raw.sendHeaders(rootCredentials, "PUT", "/tiles/key", "Content-Length", "1", "Expect", "100-continue")
		require.Equal(t, http.StatusContinue, raw.receiveResponse().status)
		busy = append(busy, raw)
	}
	excess := e.connect()
	excess.sendText(liveRequest)
	require.Equal(t, "SlowDown", excess.receiveResponse().code)
	excess.waitUntilClosed()

	busy[0].sendText("x")
	require.Equal(t, http.StatusOK, busy[0].receiveResponse().status)
	replacement := e.connect()
	replacement.sendText(liveRequest)
	require.Equal(t, http.StatusOK, replacement.receiveResponse().status)
	require.Empty(t, busy[0].waitUntilClosed(), "the idle connection is evicted")
	for _, raw := range busy[1:] {
		raw.sendText("x")
		require.Equal(t, http.StatusOK, raw.receiveResponse().status)
	}
}
