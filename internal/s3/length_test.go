package s3_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
	"plenum/internal/sigv4"
)

func TestBodyWithoutLengthIsRefused(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("content"))
	uploadID := e.createUpload("scan", "", "")
	part, upload := e.uploadPart(uploadID, 1, []byte("part")), "/tiles/scan?uploadId="+*uploadID
	requestLines := []string{
		"PUT " + e.presignVersion4("PUT", "/tiles/key"),
		"PUT /tiles/key?" + signVersion2("PUT", "/tiles/key", time.Hour),
		"PUT " + e.presignVersion4("PUT", upload+"&partNumber=1"),
		"PUT " + e.presignVersion4("PUT", "/tiles/key?tagging"),
		"PUT " + e.presignVersion4("PUT", "/tiles?policy"),
		"PUT " + e.presignVersion4("PUT", "/tiles?cors"),
		"POST " + e.presignVersion4("POST", "/tiles?delete"),
		"POST " + e.presignVersion4("POST", upload),
	}
	host := "\r\nHost: " + e.address + "\r\n"
	for _, requestLine := range requestLines {
		for _, rest := range []string{
			" HTTP/1.1" + host + "\r\n",
			" HTTP/1.0" + host + "\r\nother",
			" HTTP/1.1" + host + "Expect: 100-continue\r\n\r\n",
			" HTTP/1.1" + host + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
			" HTTP/1.1" + host + "Transfer-Encoding: chunked\r\n\r\n5\r\nother\r\n0\r\n\r\n",
		} {
			raw := e.connect()
			raw.sendText(requestLine + rest)
			actual := raw.receiveResponse()
			if actual.status == http.StatusContinue {
				actual = raw.receiveResponse()
			}
			assert.Equal(t, "MissingContentLength", actual.code, "%s%q", requestLine, rest)
			raw.Close()
		}
	}
	for _, test := range []struct {
		expected int
		body     string
		headers  []string
	}{
		{411, "", nil},
		{400, "", []string{"x-amz-content-sha256", sigv4.StreamingUnsignedTrailer, "x-amz-decoded-content-length", "0"}},
		{411, "5\r\nother\r\n0\r\n\r\n", []string{"Content-Length", "0", "Transfer-Encoding", "chunked"}},
	} {
		raw := e.connect()
		raw.sendHeaders(rootCredentials, "PUT", "/tiles/key", test.headers...)
		raw.sendText(test.body)
		assert.Equal(t, test.expected, raw.receiveResponse().status, test)
		raw.Close()
	}
	e.requireContent("key", []byte("content"))
	_, err := e.completeUpload(uploadID, part)
	require.NoError(t, err)
	e.requireContent("scan", []byte("part"))
}

func TestOperationsWithoutBodyNeedNoLength(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	raw := e.connect()
	for _, test := range [][]string{
		{"PUT", "/other"},
		{"PUT", "/other/empty", "content-length", "0"},
		{"PUT", "/other/copy", "x-amz-copy-source", "other/empty"},
		{"POST", "/other/scan?uploads"},
		{"DELETE", "/other/copy"},
	} {
		raw.sendHeaders(rootCredentials, test[0], test[1], test[2:]...)
		require.Less(t, raw.receiveResponse().status, 300, test)
	}
}
