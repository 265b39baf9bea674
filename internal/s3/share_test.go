package s3_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/s3"
)

// createShare returns the ID, the token and the path of a share in the bucket tiles.
func (e *endpoint) createShare(prefix string) (id, token, path string) {
	key, token, err := e.cluster.Nodes[1].GetCatalog().CreateShare(e.ctx, "test", catalog.Share{Bucket: *bucket, Prefix: prefix}, time.Now().Add(time.Hour))
	require.NoError(e.t, err)
	return key.ID, token, s3.SharePathPrefix + token + "/"
}

// sendUnsigned sends target without any normalization.
func (e *endpoint) sendUnsigned(method, target string, headers ...string) response {
	request := e.newRequest(method, "/", "", headers...)
	request.URL.Opaque = "//" + e.address + target
	return e.send(request)
}

func TestShareReadsItsPrefix(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		e.sendSigned("PUT", "/tiles/run-1/a%20b/%C2%B5%2B0", "content", "x-amz-tagging", "a=1", "Content-Type", "image/png")
		_, _, path := e.createShare("run-1/")
		target := path + "a%20b/%C2%B5+0"
		whole := e.sendUnsigned("GET", target+"?v=2", "Authorization", "Basic YTpi")
		require.Equal(t, "content", whole.body)
		require.Equal(t, "image/png", whole.header.Get("Content-Type"))
		require.Equal(t, "quorum", whole.header.Get("x-plenum-consistency"))
		require.Empty(t, whole.header.Get("x-amz-tagging-count"))
		require.Equal(t, "7", e.sendUnsigned("HEAD", target).header.Get("Content-Length"))
		require.Equal(t, "ent", e.sendUnsigned("GET", target, "Range", "bytes=-3").body)
		require.Equal(t, http.StatusNotModified, e.sendUnsigned("GET", target, "If-None-Match", whole.header.Get("ETag")).status)

		_, _, bucketPath := e.createShare("")
		require.Equal(t, "content", e.sendUnsigned("GET", bucketPath+"run-1/a%20b/%C2%B5+0").body)
		require.Equal(t, "NoSuchKey", e.sendUnsigned("GET", bucketPath).code)
	})
}

func TestShareAllowsNothingElse(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	for _, key := range []string{"private", "run-1", "run-10/private", "run-2/private"} {
		e.putBytes(key, []byte("secret"))
	}
	e.sendSigned("PUT", "/tiles/run-1/tile", "content", "x-amz-tagging", "a=secret")
	uploadID := *e.createUpload("run-1/scan", "", "")
	id, token, path := e.createShare("run-1/")
	_, _, bucketPath := e.createShare("")
	readState := func() string {
		return e.sendSigned("GET", "/tiles", "").body + e.sendSigned("GET", "/tiles?uploads", "").body
	}
	before := readState()

	for _, remainder := range []string{
		"", "../private", "..%2Fprivate", "%2E%2E/run-2/private", "%252E%252E/private", "/private", "./../run-1", "..\\private", "%00/../private", "../../tiles/private",
	} {
		actual := e.sendUnsigned("GET", path+remainder)
		assert.Equal(t, "NoSuchKey", actual.code, remainder)
		assert.NotRegexp(t, "tiles|run-1|"+token, actual.body)
	}
	assert.Equal(t, "NoSuchKey", e.sendUnsigned("GET", strings.TrimSuffix(path, "/")).code)
	for _, fields := range [][]string{
		{"GET", path + "tile?tagging"}, {"GET", path + "tile?acl"}, {"GET", path + "tile?attributes", "x-amz-object-attributes", "ETag"},
		{"GET", path + "scan?uploadId=" + uploadID}, {"GET", path + "tile?versionId=null"}, {"GET", path + "tile?response-content-type=text/html"},
		{"GET", path + "tile?x-plenum-consistency=available"},
		{"PUT", path + "tile"}, {"PUT", path + "copy", "x-amz-copy-source", "tiles/private"}, {"DELETE", path + "tile"},
		{"POST", path + "tile?uploads"}, {"POST", path + "?delete"}, {"DELETE", path + "scan?uploadId=" + uploadID},
		{"GET", strings.TrimSuffix(path, "/") + "0/private"}, {"GET", s3.SharePathPrefix + id + "/tile"}, {"GET", s3.SharePathPrefix + "/tile"},
		{"GET", s3.SharePathPrefix + strings.ToLower(token) + "/tile"},
	} {
		assert.Equal(t, "AccessDenied", e.sendUnsigned(fields[0], fields[1], fields[2:]...).code, fields)
	}
	for _, target := range []string{path + "?list-type=2", bucketPath + "?list-type=2", bucketPath + "?prefix=run"} {
		assert.GreaterOrEqual(t, e.sendUnsigned("GET", target).status, 400, target)
	}
	assert.Equal(t, before, readState())

	hash := sha256.Sum256([]byte(token))
	for _, key := range []aws.Credentials{
		{AccessKeyID: id, SecretAccessKey: token}, {AccessKeyID: token, SecretAccessKey: token},
		{AccessKeyID: id, SecretAccessKey: base32.StdEncoding.EncodeToString(hash[:])},
	} {
		assert.Equal(t, "InvalidAccessKeyId", e.send(e.signRequest(e.newRequest("GET", "/tiles/run-1/tile", ""), key)).code)
	}
}

// lockedBuffer is a log that a test reads while the server runs.
type lockedBuffer struct {
	sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.buffer.Write(data)
}

func TestEveryResponseOfAShareHasCORSHeadersAndLogsNoToken(t *testing.T) {
	t.Parallel()
	var log lockedBuffer
	e := startEndpoint(t, s3.Options{Logger: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))})
	e.putBytes("run-1/tile", []byte("content"))
	_, token, path := e.createShare("run-1/")
	requireStatus := func(expected int, method, target string, headers ...string) response {
		actual := e.sendUnsigned(method, target, append(headers, "Origin", "https://viewer.example")...)
		require.Equal(t, expected, actual.status, "%s %s", method, target)
		require.Equal(t, []string{"*"}, actual.header.Values("Access-Control-Allow-Origin"), "%s %s", method, target)
		return actual
	}
	require.Contains(t, requireStatus(200, "GET", path+"tile").header.Get("Access-Control-Expose-Headers"), "Content-Range")
	require.Equal(t, "*", requireStatus(200, "OPTIONS", path+"tile", "Access-Control-Request-Method", "GET").header.Get("Access-Control-Allow-Headers"))
	requireStatus(404, "GET", path+"absent")
	requireStatus(416, "GET", path+"tile", "Range", "bytes=9-")
	requireStatus(403, "GET", s3.SharePathPrefix+"UNKNOWN/tile")
	e.cluster.Nodes[1].Kill()
	e.cluster.Nodes[2].Kill()
	requireStatus(503, "GET", path+"tile")
	time.Sleep(time.Second) // At most one 503 is logged in a second.
	require.Equal(t, http.StatusServiceUnavailable, e.sendUnsigned("GET", "/tiles"+path+"tile").status)
	c := e.connect()
	c.sendText("GET " + path + "tile HTTP/1.1\r\nmalformed\r\n\r\n")
	c.waitUntilClosed()

	log.Lock()
	defer log.Unlock()
	require.Contains(t, log.buffer.String(), "run-1/tile")
	require.NotContains(t, log.buffer.String(), token)
}

func TestRevocationOfAShareEndsTheResumptionOfItsDownload(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	body := makeBody(300 << 10)
	e.putBytes("run-1/tile", body)
	id, _, path := e.createShare("run-1/")
	request := e.convertToForwarded(e.newRequest("GET", path+"tile", ""), "")
	token, _ := e.getResumeToken(request)
	require.Equal(t, string(body[len(body)-9:]), e.resumeDownload(request, token, len(body)-9).body)
	require.NoError(t, e.cluster.Nodes[2].GetCatalog().RevokeAccessKey(e.ctx, id))
	require.Equal(t, http.StatusForbidden, e.resumeDownload(request, token, 1).status)
}

func TestBrowserRevalidatesOnlyWholeObjectsWithoutALifetime(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	etag := e.putBytes("tile", []byte("content"))
	e.sendSigned("PUT", "/tiles/expires", "content", "Expires", "Fri, 01 Jan 2100 00:00:00 GMT")
	e.sendSigned("PUT", "/tiles/immutable", "content", "Cache-Control", "max-age=60")
	// The fields are the expected Cache-Control, the target and the headers.
	for _, fields := range [][]string{
		{"no-cache", "/tiles/tile"}, {"no-cache", "/tiles/tile", "If-None-Match", etag},
		{"no-store", "/tiles/tile", "Range", "bytes=0-1"}, {"no-store", "/tiles/tile", "Range", "bytes=0-1", "If-Range", `"other"`},
		{"", "/tiles/expires"}, {"", "/tiles/tile?response-expires=0"}, {"max-age=60", "/tiles/immutable", "Range", "bytes=0-1"},
	} {
		header := e.sendSigned("GET", fields[1], "", append(fields[2:], "User-Agent", "Mozilla/5.0")...).header
		assert.Equal(t, fields[0], strings.Join(header.Values("Cache-Control"), ","), fields)
		assert.Equal(t, fields[0] == "no-cache", strings.Contains(strings.Join(header.Values("Vary"), ","), "Range"), fields)
	}
}
