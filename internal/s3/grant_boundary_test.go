package s3_test

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/s3"
)

func TestPresignedRangeGivesOnlyThatRange(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("public, private"))
	sendWithHeader := func(name, value string) response {
		request := e.presignRequest(e.newRequest("GET", "/tiles/key?X-Amz-Expires=600", "", "Range", "bytes=0-5"), rootCredentials)
		request.Header.Set(name, value)
		return e.send(request)
	}
	require.Equal(t, "public", sendWithHeader("Range", "bytes=0-5").body)
	require.Equal(t, 403, sendWithHeader("If-Range", `"other"`).status)
	require.Equal(t, 403, sendWithHeader("Range", "\u00a0bytes=0-5").status)
}

func TestVersion2URLRefusesASecondContentType(t *testing.T) {
	t.Parallel()
	e := startProtocolEndpoint(t, "h2", s3.Options{})
	expiry, mac := time.Now().Add(time.Hour).Unix(), hmac.New(sha1.New, []byte(rootCredentials.SecretAccessKey))
	fmt.Fprintf(mac, "PUT\n\nimage/png\n%d\n/tiles/key", expiry)
	target := fmt.Sprintf("/tiles/key?AWSAccessKeyId=%s&Expires=%d&Signature=%s",
		rootCredentials.AccessKeyID, expiry, url.QueryEscape(base64.StdEncoding.EncodeToString(mac.Sum(nil))))
	require.Equal(t, 400, e.send(e.newRequest("PUT", target, "page", "Content-Type", "image/png", "Content-Type", "text/html")).status)
	e.requireAbsent("key")
	require.Equal(t, 200, e.send(e.newRequest("PUT", target, "tile", "Content-Type", "image/png")).status)
	require.Equal(t, 400, e.sendSigned("PUT", "/tiles/key", "", "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg==", "Content-MD5", "other").status)
}

func TestKeyWithoutRightsSeesNoTagCountOfAPublicObject(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.sendSigned("PUT", "/tiles?policy", publicReadPolicy)
	e.sendSigned("PUT", "/tiles/key", "", "x-amz-tagging", "a=b")
	result := e.send(e.signRequest(e.newRequest("GET", "/tiles/key", ""), e.createAccessKey(map[string]catalog.Right{"other": catalog.RightRead})))
	require.Equal(t, 200, result.status)
	require.Empty(t, result.header.Get("x-amz-tagging-count"))
	require.Equal(t, "1", e.sendSigned("GET", "/tiles/key", "").header.Get("x-amz-tagging-count"))
}

func TestHeadOfAParentOfAGrantedPrefixIsNotFoundWhateverItHolds(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	key := e.createAccessKey(map[string]catalog.Right{"tiles/rigs/rig-3/": catalog.RightWrite})
	getStatus := func(method, path string) int {
		return e.send(e.signRequest(e.newRequest(method, "/tiles/"+path, ""), key)).status
	}
	for path, expected := range map[string]int{"rigs/rig-3": 404, "rigs": 404, "rigs/rig-": 403, "rigs/rig-4": 403} {
		require.Equal(t, expected, getStatus("HEAD", path), path)
		e.putBytes(path, []byte("private"))
		require.Equal(t, expected, getStatus("HEAD", path), path)
		require.Equal(t, 403, getStatus("GET", path), path)
	}
	require.NoError(t, e.cluster.Nodes[1].GetCatalog().RevokeAccessKey(e.ctx, key.AccessKeyID))
	require.Equal(t, 403, getStatus("HEAD", "rigs/rig-3"))
}
