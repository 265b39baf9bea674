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

func TestUnauthorizedUploadDoesNotWaitForBudget(t *testing.T) {
	t.Parallel()
	limits := singleRequestLimits
	// Writes get 10 MiB, and large uploads one slot.
	limits.BufferBytes = 24 << 20
	e := startEndpoint(t, s3.Options{Limits: limits})
	uploads, keys := e.getRequestsWithBody()[:3], e.createUnauthorizedKeys()
	for _, request := range uploads[:2] {
		raw := e.connect()
		defer raw.Close()
		raw.sendHeaders(rootCredentials, request[0], request[1], "Content-Length", request[2], "Expect", "100-continue")
		require.Equal(t, http.StatusContinue, raw.receiveResponse().status)
	}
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
