package clients_test

import (
	"encoding/xml"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/s3/transport"
)

// A proxy ends the first copy as a node does after an early response, which a real one sends to mc only after 50 s.
func TestNoClientTakesACopyThatFailsLateForASuccess(t *testing.T) {
	t.Parallel()
	d := newDeploymentOfSize(t, "http", 3)
	for _, client := range programs {
		t.Run(client.name, func(t *testing.T) {
			t.Parallel()
			requireClient(t, client.name)
			var hasFailed atomic.Bool
			next := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.Nodes[0].Config.S3.Listen})
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Header.Get("x-amz-copy-source") == "" || hasFailed.Swap(true) {
					next.ServeHTTP(writer, request)
					return
				}
				_, _ = io.WriteString(writer, xml.Header+"  "+transport.LateFailureMarker)
				_ = http.NewResponseController(writer).Flush()
				panic(http.ErrAbortHandler)
			}))
			defer proxy.Close()
			s, content := d.newSession(t, client, client.name+"-copy"), generateContent(9, 1000)
			s.prelude = "AWS_ENDPOINT_URL=" + proxy.URL + "\n" + s.prelude
			require.NoError(t, s.bucket.Put(t.Context(), "source", content))
			_, err := s.tryScript(s.copy, s.getRemotePath("source"), s.getRemotePath("copy"))
			require.True(t, hasFailed.Load())
			if client.name == "mc" { // It retries no response with the status 200.
				require.ErrorContains(t, err, "unexpected EOF")
				return
			}
			require.NoError(t, err)
			requireObject(t, s.bucket, "copy", content)
		})
	}
}
