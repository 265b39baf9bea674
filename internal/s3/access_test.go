package s3_test

import (
	"net/http"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

const (
	publicReadPolicy = `{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::tiles/*"}]}`
	viewerOrigin     = "https://viewer.lab.test"
	viewerCORS       = `<CORSConfiguration><CORSRule><AllowedOrigin>https://*.lab.test</AllowedOrigin><AllowedMethod>GET</AllowedMethod>
		<AllowedHeader>range</AllowedHeader><ExposeHeader>ETag</ExposeHeader><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>`
)

func TestPresignedURLs(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		presigner := sdk.NewPresignClient(e.Client, sdk.WithPresignClientFromClientOptions(func(options *sdk.Options) { options.Region = "any-region-1" }))
		put, err := presigner.PresignPutObject(e.ctx, &sdk.PutObjectInput{Bucket: bucket, Key: new("a b+c")})
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, e.send(e.newRequest("PUT", strings.TrimPrefix(put.URL, e.url), "content")).status)
		get, err := presigner.PresignGetObject(e.ctx, &sdk.GetObjectInput{Bucket: bucket, Key: new("a b+c"), ResponseContentType: new("image/png")})
		require.NoError(t, err)
		target := strings.TrimPrefix(get.URL, e.url)
		actual := e.send(e.newRequest("GET", target, ""))
		require.Equal(t, "content", actual.body)
		require.Equal(t, "image/png", actual.header.Get("Content-Type"))
		require.Equal(t, "SignatureDoesNotMatch", e.send(e.newRequest("DELETE", target, "")).code)
		require.Equal(t, "SignatureDoesNotMatch", e.send(e.newRequest("GET", target+"&tagging", "")).code)
	})
}

func TestPublicReadPolicy(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("content"))
	getStatuses := func() (statuses []int) {
		for _, request := range [][2]string{{"GET", "/tiles/key"}, {"GET", "/tiles/absent"}, {"GET", "/tiles"}, {"DELETE", "/tiles/key"}} {
			statuses = append(statuses, e.send(e.newRequest(request[0], request[1], "")).status)
		}
		return statuses
	}
	require.Equal(t, "NoSuchBucketPolicy", e.sendSigned("GET", "/tiles?policy", "").code)
	for _, test := range [][3]string{
		{"NotImplemented", `"Allow"`, `"Deny"`},
		{"NotImplemented", `"*",`, `{"AWS":"arn:aws:iam::1:root"},`},
		{"NotImplemented", "s3:GetObject", "s3:*"},
		{"NotImplemented", "tiles/*", "tiles/*/public/*"},
		{"NotImplemented", "tiles/*", "tiles/public"},
		{"NotImplemented", `"Effect"`, `"Condition":{"IpAddress":{}},"Effect"`},
		{"MalformedPolicy", "tiles/*", "tiles"},
		{"MalformedPolicy", `"Principal":"*",`, ""},
		{"MalformedPolicy", "]}", ""},
	} {
		require.Equal(t, test[0], e.sendSigned("PUT", "/tiles?policy", strings.Replace(publicReadPolicy, test[1], test[2], 1)).code, test)
	}
	require.Equal(t, []int{403, 403, 403, 403}, getStatuses())

	_, err := e.PutBucketPolicy(e.ctx, &sdk.PutBucketPolicyInput{Bucket: bucket, Policy: new(publicReadPolicy)})
	require.NoError(t, err)
	require.Equal(t, []int{200, 404, 403, 403}, getStatuses())
	require.Equal(t, "InvalidRequest", e.send(e.newRequest("GET", "/tiles/key?response-content-type=text/html", "")).code)
	policy, err := e.GetBucketPolicy(e.ctx, &sdk.GetBucketPolicyInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, publicReadPolicy, *policy.Policy)

	e.sendSigned("PUT", "/tiles?policy", `{"Statement": {"Effect": "Allow", "Principal": {"AWS": ["*"]},
		"Action": ["s3:GetObject", "s3:ListBucket", "s3:GetBucketLocation"], "Resource": ["arn:aws:s3:::tiles", "arn:aws:s3:::tiles/*"]}}`)
	require.Equal(t, []int{200, 404, 200, 403}, getStatuses())
	_, err = e.DeleteBucketPolicy(e.ctx, &sdk.DeleteBucketPolicyInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, []int{403, 403, 403, 403}, getStatuses())
}

func requireCORSHeaders(t *testing.T, expectedStatus int, actual response) {
	t.Helper()
	require.Equal(t, expectedStatus, actual.status, actual.body)
	require.Equal(t, viewerOrigin, actual.header.Get("Access-Control-Allow-Origin"))
	require.Equal(t, "ETag, x-plenum-consistency", actual.header.Get("Access-Control-Expose-Headers"))
	require.Contains(t, actual.header.Get("Vary"), "Origin")
}

func TestCORS(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("content"))
	sendPreflight := func(origin, method, headers string) response {
		return e.send(e.newRequest("OPTIONS", "/tiles/key?any", "", "Origin", origin, "Access-Control-Request-Method", method, "Access-Control-Request-Headers", headers))
	}
	require.Equal(t, "NoSuchCORSConfiguration", e.sendSigned("GET", "/tiles?cors", "").code)
	require.Equal(t, http.StatusForbidden, sendPreflight(viewerOrigin, "GET", "").status)
	for _, change := range [][2]string{{">GET<", ">PATCH<"}, {"*.lab", "*.*"}, {">ETag<", ">a&#10;b<"}, {">60<", ">-1<"}} {
		require.Equal(t, http.StatusBadRequest, e.sendSigned("PUT", "/tiles?cors", strings.Replace(viewerCORS, change[0], change[1], 1)).status, change)
	}
	require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles?cors", viewerCORS).status)
	configuration, err := e.GetBucketCors(e.ctx, &sdk.GetBucketCorsInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, []types.CORSRule{{
		AllowedOrigins: []string{"https://*.lab.test"}, AllowedMethods: []string{"GET"}, AllowedHeaders: []string{"range"},
		ExposeHeaders: []string{"ETag"}, MaxAgeSeconds: new(int32(60)),
	}}, configuration.CORSRules)

	e.cluster.WaitUntil("the rules apply", func() bool { return sendPreflight(viewerOrigin, "GET", "").status == http.StatusOK })
	preflight := sendPreflight(viewerOrigin, "GET", "Range,x-plenum-consistency")
	requireCORSHeaders(t, 200, preflight)
	require.Equal(t, "Range, x-plenum-consistency", preflight.header.Get("Access-Control-Allow-Headers"))
	require.Equal(t, "60", preflight.header.Get("Access-Control-Max-Age"))
	for _, refused := range [][3]string{{"https://lab.test.example", "GET", ""}, {viewerOrigin, "PUT", ""}, {viewerOrigin, "GET", "range, authorization"}} {
		actual := sendPreflight(refused[0], refused[1], refused[2])
		require.Equal(t, http.StatusForbidden, actual.status, refused)
		require.Empty(t, actual.header.Get("Access-Control-Allow-Origin"))
	}
	requireCORSHeaders(t, 200, e.sendSigned("GET", "/tiles/key", "", "Origin", viewerOrigin))
	requireCORSHeaders(t, 404, e.sendSigned("GET", "/tiles/absent", "", "Origin", viewerOrigin))
	requireCORSHeaders(t, 416, e.sendSigned("GET", "/tiles/key", "", "Origin", viewerOrigin, "Range", "bytes=99-"))
	requireCORSHeaders(t, 403, e.send(e.newRequest("GET", "/tiles/key", "", "Origin", viewerOrigin)))
	require.Empty(t, e.sendSigned("GET", "/tiles/key", "", "Origin", "https://other.test").header.Get("Access-Control-Allow-Origin"))
}

// allowViewer makes the bucket public with CORS, on every node.
func (e *endpoint) allowViewer() {
	e.sendSigned("PUT", "/tiles?cors", viewerCORS)
	e.sendSigned("PUT", "/tiles?policy", publicReadPolicy)
	e.cluster.WaitUntilConverged()
}

func TestConsistencyWithoutMajority(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.sendSigned("PUT", "/tiles/key", "content", "Cache-Control", "max-age=60")
	e.allowViewer()
	reads := [][2]string{{"GET", "/tiles/key?v=1"}, {"HEAD", "/tiles/key?v=1"}, {"GET", "/tiles/absent?v=1"}, {"GET", "/tiles?list-type=2"}}
	for _, read := range reads {
		require.Equal(t, "quorum", e.sendSigned(read[0], read[1], "").header.Get("x-plenum-consistency"), read)
	}
	require.Equal(t, "InvalidArgument", e.sendSigned("GET", "/tiles/key", "", "x-plenum-consistency", "eventual").code)

	e.cluster.WaitUntilConverged() // The two peers alone may have acknowledged the PUT.
	e.cluster.Nodes[1].Kill()
	e.cluster.Nodes[2].Kill()
	refused := e.send(e.newRequest("GET", "/tiles/key", "", "Origin", viewerOrigin))
	requireCORSHeaders(t, 503, refused)
	require.Equal(t, "ServiceUnavailable", refused.code)
	require.Equal(t, "ServiceUnavailable", e.sendSigned("PUT", "/tiles/key", "", "x-plenum-consistency", "available").code)
	for index, read := range reads {
		for _, actual := range []response{
			e.sendSigned(read[0], read[1], "", "x-plenum-consistency", "available"), e.sendSigned(read[0], read[1]+"&x-plenum-consistency=available", ""),
		} {
			require.Equal(t, []int{200, 200, 404, 200}[index], actual.status, read)
			require.Equal(t, "possibly-stale", actual.header.Get("x-plenum-consistency"), read)
			require.Equal(t, []string{"no-store"}, actual.header["Cache-Control"], read)
		}
	}
}
