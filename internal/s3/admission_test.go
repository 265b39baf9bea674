package s3_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/s3"
	"plenum/internal/testcluster"
)

// With these limits each class admits one request, and no transfer times out.
var singleRequestLimits = s3.Limits{
	BufferBytes: 1, HeaderTimeout: time.Hour, TransferTimeout: time.Hour,
}

// getRequestsWithBody returns the method, target and body length of each operation that reads a body.
func (e *endpoint) getRequestsWithBody() [][3]string {
	upload := "/tiles/scan?uploadId=" + *e.createUpload("scan", "", "")
	return [][3]string{
		{"PUT", "/tiles/key", "8000000"}, {"PUT", "/tiles/key", "100000000"}, {"PUT", upload + "&partNumber=1", "1000"},
		{"POST", "/tiles?delete", "4194304"}, {"POST", upload, "4194304"}, {"PUT", "/tiles/key?tagging", "1000"},
		{"PUT", "/tiles?policy", "1000"}, {"PUT", "/tiles?cors", "1000"}, {"PUT", "/other", "1000"},
	}
}

// createUnauthorizedKeys returns a read-only key, and a revoked key that the node has accepted before.
func (e *endpoint) createUnauthorizedKeys() []aws.Credentials {
	revoked := e.createAccessKey(map[string]catalog.Right{"*": catalog.RightWrite})
	require.Equal(e.t, http.StatusOK, e.send(e.signRequest(e.newRequest("PUT", "/tiles/key", ""), revoked)).status)
	require.NoError(e.t, e.cluster.Nodes[2].GetCatalog().RevokeAccessKey(e.ctx, revoked.AccessKeyID))
	return []aws.Credentials{e.createAccessKey(map[string]catalog.Right{"tiles": catalog.RightRead}), revoked}
}

func TestUnauthorizedBodyIsNotRead(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Limits: singleRequestLimits})
	for _, request := range e.getRequestsWithBody() {
		for _, key := range e.createUnauthorizedKeys() {
			raw := e.connect()
			raw.sendHeaders(key, request[0], request[1], "Content-Length", request[2], "Expect", "100-continue")
			require.Equal(t, http.StatusForbidden, raw.receiveResponse().status, request)
			raw.Close()

			raw = e.connect()
			raw.sendHeaders(key, request[0], request[1], "Content-Length", request[2])
			raw.sendText("<")
			require.Equal(t, http.StatusForbidden, raw.receiveResponse().status, request)
			// The rest of the body is still outstanding.
			require.Equal(t, http.StatusOK, e.sendSigned("GET", "/tiles", "").status, request)
			require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles/key", "content").status, request)
			raw.Close()
		}
	}
}

// holdUpload returns once a PUT of size bytes waits for its peers to receive method. Only then does it occupy its
// class: an upload that waits for its client does not. Tests that hold messages are not parallel: beside the others,
// the race detector slows them beyond the timeout of those messages.
func (e *endpoint) holdUpload(method string, size int) (finish func()) {
	held := e.cluster.Hold(testcluster.Requests(method).From(0))
	upload := e.beginUpload("/tiles/held-"+method, size)
	go func() {
		_, _ = upload.Write(makeBody(size)) // The status reports a failure.
		upload.Close()
	}()
	e.cluster.WaitForMessages(held, 1)
	return func() {
		held.Release()
		require.Equal(e.t, http.StatusOK, <-upload.status)
	}
}

func TestUploadsAndCopiesReserveTheSizeOfTheirBodies(t *testing.T) {
	// Writes get 10 MiB.
	e := startEndpoint(t, s3.Options{Limits: s3.Limits{BufferBytes: 20 << 20}})
	tile := string(makeBody(6 << 20))
	require.Equal(t, "BadDigest", e.sendSigned("PUT", "/tiles/tile", tile, "x-amz-checksum-crc32", "AAAAAA==").code)
	require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles/tile", tile).status, "the failed upload releases its budget")
	e.cluster.WaitUntilConverged()
	finish := e.holdUpload("Apply", len(tile))
	require.Equal(t, "SlowDown", e.sendSigned("PUT", "/tiles/other", tile, "Expect", "100-continue").code)
	require.Equal(t, "SlowDown", e.sendSigned("PUT", "/tiles/other", "", "x-amz-copy-source", "tiles/tile").code)
	small := e.connect()
	defer small.Close()
	small.sendHeaders(rootCredentials, "PUT", "/tiles/small", "Content-Length", "1048576", "Expect", "100-continue")
	require.Equal(t, http.StatusContinue, small.receiveResponse().status)
	finish()
	require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles/other", "", "x-amz-copy-source", "tiles/tile").status)
}

func TestUncachedTileReservesItsWholeSize(t *testing.T) {
	// Tile downloads get 6 MiB.
	e := startEndpoint(t, s3.Options{Limits: s3.Limits{BufferBytes: 12 << 20}})
	tile := makeBody(4 << 20)
	e.putBytes("local", tile)
	e.putBytes("small", tile[:1<<20])
	e.putRemoteTile("remote", tile)
	held := e.cluster.Hold(testcluster.Requests("ReadBody").From(0))
	first := e.connect()
	defer first.Close()
	first.sendHeaders(rootCredentials, "GET", "/tiles/remote")
	e.cluster.WaitForMessages(held, 1)
	require.Equal(t, "SlowDown", e.sendSigned("GET", "/tiles/remote", "").code)
	require.Equal(t, "SlowDown", e.sendSigned("GET", "/tiles/local", "").code)
	e.requireContent("small", tile[:1<<20])
	held.Release()
	require.Len(t, first.receiveResponse().body, len(tile))
}

func TestSaturatedClassesDoNotStarveTileReads(t *testing.T) {
	e := startEndpoint(t, s3.Options{Limits: singleRequestLimits})
	tile := makeBody(256 << 10)
	e.putBytes("tile", tile)
	e.putBytes("scan", makeBody(unbufferedBytes))
	e.putBytes("large-tile", makeBody(8<<20))
	e.allowViewer()
	e.cluster.WaitUntilConverged()

	defer e.startStalledDownload("scan").Close()
	defer e.startStalledDownload("large-tile").Close()
	held := e.holdObjectListings()
	listing := e.connect()
	defer listing.Close()
	listing.sendHeaders(rootCredentials, "GET", "/tiles")
	e.cluster.WaitForMessages(held, 1)
	refused := e.sendSigned("GET", "/tiles", "", "Origin", viewerOrigin)
	require.Equal(t, "SlowDown", refused.code)
	requireCORSHeaders(t, 503, refused)
	e.requireContent("tile", tile)
	// A held message delays the others of its lane, so the uploads cannot be held at the same time.
	held.Release()

	finishScan, finishTile := e.holdUpload("WriteBlob", 9<<20), e.holdUpload("Apply", 100)
	require.Equal(t, "SlowDown", e.sendSigned("PUT", "/tiles/c", "content").code)
	e.requireContent("tile", tile)
	finishTile()
	finishScan()
	e.cluster.WaitUntil("the requests release their budgets", func() bool {
		return e.sendSigned("PUT", "/tiles/c", "").status == 200 && e.sendSigned("GET", "/tiles", "").status == 200 &&
			e.sendSigned("GET", "/tiles/scan", "").status == 200
	})
}

func TestUnauthorizedUploadDoesNotWaitForBudget(t *testing.T) {
	limits := singleRequestLimits
	// The two held uploads leave no room for another of their size.
	limits.BufferBytes = 26 << 20
	e := startEndpoint(t, s3.Options{Limits: limits})
	uploads, keys := e.getRequestsWithBody()[:3], e.createUnauthorizedKeys()
	e.cluster.WaitUntilConverged()
	defer e.holdUpload("WriteBlob", 9<<20)()
	defer e.holdUpload("Apply", 8_000_000)()
	for _, request := range uploads {
		for _, key := range keys {
			raw := e.connect()
			raw.sendHeaders(key, request[0], request[1], "Content-Length", request[2], "Expect", "100-continue")
			require.Equal(t, http.StatusForbidden, raw.receiveResponse().status, request)
			raw.Close()
		}
	}
}

func TestSlowBodyDoesNotStarveListings(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Limits: singleRequestLimits})
	for _, request := range e.getRequestsWithBody() {
		raw := e.connect()
		raw.sendHeaders(rootCredentials, request[0], request[1], "Content-Length", request[2], "Expect", "100-continue")
		require.Equal(t, http.StatusContinue, raw.receiveResponse().status, request)
		raw.sendText("<")
		assert.Equal(t, http.StatusOK, e.sendSigned("GET", "/tiles", "").status, request)
		raw.Close()
	}

	// The node ignores the body of a listing, whether its response is small or large.
	for _, prepare := range []func(){func() {}, e.putLongKeys} {
		prepare()
		raw := e.connect()
		raw.sendHeaders(rootCredentials, "GET", "/tiles", "Content-Length", "100")
		raw.sendText("<")
		require.Equal(t, http.StatusOK, raw.receiveResponse().status)
		assert.Equal(t, http.StatusOK, e.sendSigned("GET", "/tiles", "").status)
		raw.Close()
	}
}

func TestRefusedBodyIsNotReceived(t *testing.T) {
	e := startEndpoint(t, s3.Options{Limits: singleRequestLimits})
	e.cluster.WaitUntilConverged()
	defer e.holdUpload("Apply", 100)()
	raw := e.connect()
	raw.sendHeaders(rootCredentials, "PUT", "/tiles/refused", "Content-Length", "33554432")
	_, err := raw.Write(make([]byte, 32<<20))
	require.Error(t, err, "the node received the whole body")
	require.Equal(t, "SlowDown", raw.receiveResponse().code)
}

func TestRefusalsAreCountedByLimit(t *testing.T) {
	limits := make(chan string, 10)
	e := startEndpoint(t, s3.Options{ObserveRefusal: func(limit string) { limits <- limit }})
	e.cluster.WaitUntilConverged()
	defer e.holdUpload("Apply", 8<<20)()
	e.requireAbsent("refused")
	require.Equal(t, "SlowDown", e.sendSigned("PUT", "/tiles/refused", "content").code)
	require.Len(t, limits, 1)
	require.Equal(t, "queue_delay", <-limits)
}
