package s3_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
	"plenum/internal/s3"
)

// getResumeToken downloads the whole response to request.
func (e *endpoint) getResumeToken(request forwardedRequest) (token string, original response) {
	e.t.Helper()
	original = e.forwardRequest(request).receiveResponse()
	token = original.header.Get(gatewayprotocol.ResumeHeader)
	require.NotEmpty(e.t, token, "status %d", original.status)
	return token, original
}

func (e *endpoint) resumeDownload(request forwardedRequest, token string, skippedBytes int) response {
	e.t.Helper()
	return e.forwardRequest(request.withHeader(gatewayprotocol.ResumeHeader, gatewayprotocol.FormatResume(token, int64(skippedBytes)))).receiveResponse()
}

func TestDownloadResumesOnAnotherNode(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	other := e.startOtherServer(s3.Options{TokenSecrets: []string{"next secret", gatewayOptions.TokenSecrets[0]}})
	e.putBytes("tile", makeBody(300<<10))
	uploadID := e.createUpload("scan", "", "")
	_, err := e.completeUpload(uploadID, e.uploadPart(uploadID, 1, makeBody(5<<20)), e.uploadPart(uploadID, 2, makeBody(100<<10)))
	require.NoError(t, err)
	for _, fields := range [][]string{
		{"/tiles/tile"}, {"/tiles/tile", "Range", "bytes=1000-199999"}, {"/tiles/tile", "Range", "bytes=-70000"},
		{"/tiles/scan"}, {"/tiles/scan?partNumber=2"},
	} {
		request := e.newForwardedRequest(rootCredentials, "GET", fields[0], "", fields[1:]...)
		token, original := e.getResumeToken(request)
		for _, skippedBytes := range []int{0, 1, len(original.body) / 2, len(original.body) - 1} {
			actual := other.resumeDownload(request, token, skippedBytes)
			require.Equal(t, original.status, actual.status, fields)
			require.True(t, original.body[skippedBytes:] == actual.body, "%v from byte %d has other content", fields, skippedBytes)
		}
		require.Equal(t, "InvalidArgument", other.resumeDownload(request, token, len(original.body)).code)
	}
	require.Empty(t, e.sendSigned("GET", "/tiles/tile", "").header.Get(gatewayprotocol.ResumeHeader), "only a gateway gets a token")
}

func TestDownloadResumesAfterATagChange(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	e.putBytes("key", makeBody(300<<10))
	request := e.newForwardedRequest(rootCredentials, "GET", "/tiles/key", "")
	token, original := e.getResumeToken(request)
	const tagging = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
	for range 2 {
		require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles/key?tagging", tagging).status)
		require.True(t, original.body[1000:] == e.resumeDownload(request, token, 1000).body)
	}
}

func TestResumeNeverMixesVersions(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	e.putBytes("key", []byte("first"))
	request := e.newForwardedRequest(rootCredentials, "GET", "/tiles/key", "")
	token, _ := e.getResumeToken(request)
	etag := e.putBytes("key", []byte("other"))
	require.Equal(t, "PreconditionFailed", e.resumeDownload(request, token, 2).code)
	require.Equal(t, "PreconditionFailed", e.resumeDownload(request.withHeader("If-None-Match", etag), token, 2).code)
	require.Equal(t, http.StatusNoContent, e.sendSigned("DELETE", "/tiles/key", "").status)
	require.Equal(t, "PreconditionFailed", e.resumeDownload(request, token, 2).code)
}

func TestResumeTokenGrantsNoOtherBytes(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	e.putBytes("key", []byte("content"))
	e.putBytes("other", []byte("content"))
	whole := e.newForwardedRequest(rootCredentials, "GET", "/tiles/key", "")
	request := whole.withHeader("Range", "bytes=2-4")
	token, _ := e.getResumeToken(request)
	require.Equal(t, "te", e.resumeDownload(request, token, 1).body)

	require.Equal(t, "PreconditionFailed", e.resumeDownload(whole, token, 1).code)
	reader := e.createAccessKey(map[string]catalog.Right{"tiles": catalog.RightRead})
	for name, misuse := range map[string]forwardedRequest{
		"another key":       e.newForwardedRequest(rootCredentials, "GET", "/tiles/other", "").withHeader("Range", "bytes=2-4"),
		"another signature": e.newForwardedRequest(reader, "GET", "/tiles/key", "").withHeader("Range", "bytes=2-4"),
		"another method":    e.newForwardedRequest(rootCredentials, "DELETE", "/tiles/key", ""),
	} {
		require.Equal(t, "AccessDenied", e.resumeDownload(misuse, token, 1).code, name)
	}
	for index := range len(token) - 1 { // The last character has unused bits.
		replacement := map[bool]string{true: "B", false: "A"}[token[index] == 'A']
		require.Equal(t, "AccessDenied", e.resumeDownload(request, token[:index]+replacement+token[index+1:], 1).code, index)
	}
	foreign := e.startOtherServer(s3.Options{TokenSecrets: []string{"secret of another cluster"}})
	require.Equal(t, "AccessDenied", foreign.resumeDownload(request, token, 1).code)
	for _, value := range []string{token, token + " -1", token + " 1 1", " 1"} {
		actual := e.forwardRequest(request.withHeader(gatewayprotocol.ResumeHeader, value)).receiveResponse()
		require.Equal(t, "InvalidArgument", actual.code, value)
	}
	direct := request.withHeader(gatewayprotocol.ResumeHeader, gatewayprotocol.FormatResume(token, 1))
	direct.head = strings.Replace(direct.head, http.CanonicalHeaderKey(gatewayprotocol.ClientHeader), "Other", 1)
	require.Equal(t, "NotImplemented", e.forwardRequest(direct).receiveResponse().code)
}

func TestResumeOutlivesTheSignatureButNotTheRight(t *testing.T) {
	t.Parallel()
	const lifetime = 4 * time.Second
	e := startEndpoint(t, gatewayOptions)
	e.putBytes("key", []byte("content"))
	require.Equal(t, http.StatusNoContent, e.sendSigned("PUT", "/tiles?policy", publicReadPolicy).status)
	template := catalog.AccessKey{Name: "test", Rights: map[string]catalog.Right{"tiles": catalog.RightRead}}
	revoked := e.createAccessKey(template.Rights)
	template.Expires = time.Now().Add(lifetime).Truncate(time.Second)
	expiring, err := e.cluster.Nodes[1].GetCatalog().CreateAccessKey(e.ctx, template)
	require.NoError(t, err)

	requests := map[string]forwardedRequest{
		"presigned": e.convertToForwarded(e.presignRequest(e.newRequest("GET", "/tiles/key?X-Amz-Expires=4", ""), rootCredentials), ""),
		"revoked":   e.newForwardedRequest(revoked, "GET", "/tiles/key", ""),
		"expired":   e.newForwardedRequest(aws.Credentials{AccessKeyID: expiring.ID, SecretAccessKey: expiring.Secret}, "GET", "/tiles/key", ""),
		"public":    e.convertToForwarded(e.newRequest("GET", "/tiles/key", ""), ""),
	}
	tokens := map[string]string{}
	for name, request := range requests {
		tokens[name], _ = e.getResumeToken(request)
	}
	require.NoError(t, e.cluster.Nodes[1].GetCatalog().RevokeAccessKey(e.ctx, revoked.AccessKeyID))
	require.Equal(t, http.StatusNoContent, e.sendSigned("DELETE", "/tiles?policy", "").status)
	time.Sleep(lifetime)

	for name, request := range requests {
		require.Equal(t, http.StatusForbidden, e.forwardRequest(request).receiveResponse().status, name)
		if actual := e.resumeDownload(request, tokens[name], 3); name == "presigned" {
			require.Equal(t, "tent", actual.body)
		} else {
			require.Equal(t, http.StatusForbidden, actual.status, name)
		}
	}
}
