package s3_test

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
	"plenum/internal/sigv4"
)

// signVersion2 returns the authentication parameters for a string to sign that
// ends in canonicalText, which is the x-amz- headers and the resource.
func signVersion2(method, canonicalText string, lifetime time.Duration) string {
	expiry := time.Now().Add(lifetime).Unix()
	mac := hmac.New(sha1.New, []byte(rootCredentials.SecretAccessKey))
	fmt.Fprintf(mac, "%s\n\n\n%d\n%s", method, expiry, canonicalText)
	signature := url.QueryEscape(base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	return fmt.Sprintf("AWSAccessKeyId=%s&Signature=%s&Expires=%d", rootCredentials.AccessKeyID, signature, expiry)
}

// presignVersion4 returns target with a signature that also covers headers.
func (e *endpoint) presignVersion4(method, target string, headers ...string) string {
	request := e.newRequest(method, target, "", headers...)
	request.URL.RawQuery += "&X-Amz-Expires=3600"
	signed, _, err := v4.NewSigner().PresignHTTP(
		e.ctx, rootCredentials, request, sigv4.UnsignedPayload, "s3", region, time.Now())
	require.NoError(e.t, err)
	return strings.TrimPrefix(signed, e.url)
}

func TestVersion2PresignedURLs(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		const path = "/tiles/d%20e%2Bf"
		target := path + "?x-amz-meta-a=1&" + signVersion2("PUT", "x-amz-meta-a:1\n"+path, time.Hour)
		require.Equal(t, http.StatusOK, e.send(e.newRequest("PUT", target, "version 2", "x-amz-meta-a", "1")).status)
		target = path + "?response-content-type=image%2Fpng&" +
			signVersion2("GET", path+"?response-content-type=image/png", sigv4.MaxPresignLifetime)
		repeated := e.send(e.newRequest("GET", target+"&response-content-type=text%2Fhtml", ""))
		require.Equal(t, "InvalidArgument", repeated.code, "only the first value is signed")
		actual := e.send(e.newRequest("GET", target, ""))
		require.Equal(t, []string{"version 2", "1", "image/png"},
			[]string{actual.body, actual.header.Get("x-amz-meta-a"), actual.header.Get("Content-Type")})
		target = "/tiles?" + signVersion2("HEAD", "/tiles/", time.Hour)
		require.Equal(t, http.StatusOK, e.send(e.newRequest("HEAD", target, "")).status)
	})
}

func TestVersion2PresignedURLHasMaximumLifetime(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", nil)
	target := "/tiles/key?" + signVersion2("GET", "/tiles/key", sigv4.MaxPresignLifetime+time.Hour)
	require.Equal(t, "AuthorizationQueryParametersError", e.send(e.newRequest("GET", target, "")).code)
}

func TestVersion2PresignedListingsAreRefused(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	upload := "/tiles/scan?uploadId=" + *e.createUpload("scan", "", "")
	for target, resource := range map[string]string{
		"/tiles?": "/tiles/", "/tiles?prefix=a&": "/tiles/", "/tiles?list-type=2&": "/tiles/", "/?": "/",
		"/tiles?versions&": "/tiles/?versions", "/tiles?uploads&": "/tiles/?uploads", upload + "&": upload,
	} {
		actual := e.send(e.newRequest("GET", target+signVersion2("GET", resource, time.Hour), ""))
		assert.Equal(t, "AccessDenied", actual.code, target)
		assert.Contains(t, actual.body, "s3v4", target)
	}
	target := e.presignVersion4("GET", "/tiles?prefix=a")
	require.Equal(t, http.StatusOK, e.send(e.newRequest("GET", target, "")).status)
	target = strings.Replace(target, "prefix=a", "prefix=", 1)
	require.Equal(t, "SignatureDoesNotMatch", e.send(e.newRequest("GET", target, "")).code)
}

func TestPresignedFieldsCannotBeSplitOrJoined(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("a", []byte("private"))
	const source, override = "x-amz-copy-source", "response-content-disposition=inline&response-content-type=a/b"
	copySignature := signVersion2("PUT", source+":tiles/a,b\n/tiles/copy", time.Hour)
	metadataSignature := signVersion2("PUT", "x-amz-api-version:1\nx-amz-meta-owner:a\n/tiles/copy", time.Hour)
	for _, request := range []*http.Request{
		e.newRequest("PUT", "/tiles/copy?"+source+"=tiles/a&"+source+"=b&"+copySignature, ""),
		e.newRequest("PUT", "/tiles/copy?"+source+"=b&"+copySignature, "", source, "tiles/a"),
		e.newRequest("PUT", "/tiles/copy?x-amz-api-version=1%0Ax-amz-meta-owner:a&"+metadataSignature, ""),
		e.newRequest("GET", "/tiles/a?"+strings.Replace(override, "&", "%26", 1)+"&"+
			signVersion2("GET", "/tiles/a?"+override, time.Hour), ""),
	} {
		assert.Equal(t, "AuthorizationQueryParametersError", e.send(request).code, request.URL)
	}
	repeated := e.newRequest("PUT", "/tiles/copy", "", source, "tiles/a", source, "b")
	assert.Equal(t, "InvalidArgument", e.send(e.signRequest(repeated, rootCredentials)).code)
	e.requireAbsent("copy")
}

func TestPresignedURLMustSignAvailableMode(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", nil)
	const name = "x-plenum-consistency"
	version2Target := "/tiles/key?" + signVersion2("GET", "/tiles/key", time.Hour)
	for _, test := range []struct {
		expected int
		target   string
		headers  []string
	}{
		{403, version2Target + "&" + name + "=available", nil},
		{403, version2Target, []string{name, "available"}},
		{403, e.presignVersion4("GET", "/tiles/key?"+name+"=quorum"), []string{name, "available"}},
		{200, version2Target, []string{name, "quorum"}},
		{200, e.presignVersion4("GET", "/tiles/key?"+name+"=available"), nil},
		{200, e.presignVersion4("GET", "/tiles/key", name, "available"), []string{name, "available"}},
	} {
		assert.Equal(t, test.expected, e.send(e.newRequest("GET", test.target, "", test.headers...)).status, test)
	}
}
