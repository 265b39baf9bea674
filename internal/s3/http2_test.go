package s3_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/s3"
)

// isConnectionReused sends a health check, and reports whether it needed no new connection.
func (e *endpoint) isConnectionReused() (isReused bool) {
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }}
	live := e.send(e.newRequest("GET", "/-/live", "").WithContext(httptrace.WithClientTrace(e.ctx, trace)))
	require.Equal(e.t, http.StatusOK, live.status)
	return isReused
}

func TestHTTP2StreamsDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	e := startProtocolEndpoint(t, "h2", s3.Options{Limits: s3.Limits{MaxConnections: 1, TransferTimeout: time.Hour}})
	tile := makeBody(2 << 20)
	e.putBytes("tile", tile)
	var bodies []io.Reader
	for range 20 {
		raw, err := e.httpClient.Do(e.signRequest(e.newRequest("GET", "/tiles/tile", ""), rootCredentials))
		require.NoError(t, err)
		defer raw.Body.Close()
		bodies = append(bodies, raw.Body)
	}
	e.putBytes("other", tile)
	e.requireContent("other", tile)
	require.EqualValues(t, 1, e.listener.maxOpenCount.Load())

	second := e.connect()
	second.sendText(liveRequest)
	require.Equal(t, "SlowDown", second.receiveResponse().code, "a connection with an open stream is not evicted")
	second.Close()
	for _, body := range bodies {
		requireRemainder(t, tile, body)
	}
	e.cluster.WaitUntil("the idle connection is evicted", func() bool {
		replacement := e.connect()
		defer replacement.Close()
		replacement.sendText(liveRequest)
		return replacement.receiveResponse().status == http.StatusOK
	})
}

func TestHTTP2RefusalsKeepTheConnection(t *testing.T) {
	t.Parallel()
	e := startProtocolEndpoint(t, "h2", s3.Options{})
	e.putBytes("key", []byte("content"))
	oversized := e.newRequest("GET", "/tiles/key", "", "Padding", strings.Repeat("x", 17<<10))
	require.Equal(t, "RequestHeaderSectionTooLarge", e.send(oversized).code)

	unknownLength := e.newRequest("PUT", "/tiles/key", "other")
	unknownLength.ContentLength = -1
	require.Equal(t, "MissingContentLength", e.send(e.signRequest(unknownLength, rootCredentials)).code)
	// Together these exceed the connection's window.
	for range 10 {
		require.Equal(t, "AccessDenied", e.send(e.newRequest("PUT", "/tiles/key", string(makeBody(2<<20)))).code)
	}
	e.requireContent("key", []byte("content"))
	e.putBytes("key", makeBody(1<<20))
	require.EqualValues(t, 1, e.listener.maxOpenCount.Load())
}

func TestHTTP2DrainFinishesOpenStreams(t *testing.T) {
	t.Parallel()
	e := startProtocolEndpoint(t, "h2", s3.Options{})
	scan := makeBody(unbufferedBytes)
	e.putBytes("scan", scan)
	require.True(t, e.isConnectionReused())
	download, upload := e.beginDownload("/tiles/scan"), e.beginUpload("/tiles/key", 7, "Expect", "100-continue")
	upload.send(t, []byte("con"))

	e.server.BeginDrain()
	stopped := make(chan error)
	go func() { stopped <- e.server.Shutdown(e.ctx) }()
	e.cluster.WaitUntil("the node sends GOAWAY", func() bool {
		response, err := e.httpClient.Do(e.newRequest("GET", "/-/live", ""))
		return err != nil || response.Body.Close() != nil
	})
	require.Equal(t, http.StatusOK, upload.finish(t, []byte("tent")))
	requireRemainder(t, scan, download)
	require.NoError(t, <-stopped)
}

func TestHTTP2DrainFailsNoUploadInTransit(t *testing.T) {
	t.Parallel()
	const uploaderCount, uploadCount = 32, 10
	e := startProtocolEndpoint(t, "h2", s3.Options{})
	e.server.BeginDrain()
	var uploaders errgroup.Group
	for uploader := range uploaderCount {
		uploaders.Go(func() error {
			for range uploadCount {
				request := e.signRequest(e.newRequest("PUT", fmt.Sprint("/tiles/", uploader), "content"), rootCredentials)
				request.GetBody = nil // The client then cannot repeat a stream that a GOAWAY refuses.
				response, err := e.httpClient.Do(request)
				if err != nil {
					return err
				}
				response.Body.Close()
				assert.Equal(t, http.StatusOK, response.StatusCode)
			}
			return nil
		})
	}
	require.NoError(t, uploaders.Wait())
}

func TestHTTP2ShutdownAbortsStreamsWhenItsContextEnds(t *testing.T) {
	t.Parallel()
	e := startProtocolEndpoint(t, "h2", s3.Options{Limits: s3.Limits{TransferTimeout: time.Hour}})
	e.putBytes("scan", makeBody(unbufferedBytes))
	download := e.beginDownload("/tiles/scan")
	ctx, cancel := context.WithCancel(e.ctx)
	cancel()
	require.ErrorIs(t, e.server.Shutdown(ctx), context.Canceled)
	_, err := io.Copy(io.Discard, download)
	require.Error(t, err)
}

func TestHTTP2IdleConnectionIsClosed(t *testing.T) {
	t.Parallel()
	const timeout = 500 * time.Millisecond
	e := startProtocolEndpoint(t, "h2", s3.Options{Limits: s3.Limits{IdleTimeout: timeout}})
	e.isConnectionReused()
	e.cluster.WaitUntil("the node closes the connection", func() bool {
		time.Sleep(2 * timeout)
		return !e.isConnectionReused()
	})
}
