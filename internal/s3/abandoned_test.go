package s3_test

import (
	"net"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

// sendAbandoned sends a request and a FIN before the server accepts the connection.
func (e *endpoint) sendAbandoned(method, target, body string, headers ...string) response {
	e.listener.acceptMutex.Lock()
	raw := e.connect()
	defer raw.Close()
	raw.sendHeaders(rootCredentials, method, target, append(headers, "Content-Length", strconv.Itoa(len(body)))...)
	raw.sendText(body)
	assert.NoError(e.t, raw.Conn.(*net.TCPConn).CloseWrite())
	e.listener.acceptMutex.Unlock()
	return raw.receiveResponse()
}

func TestNoWriteOfDisconnectedClientTakesEffect(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	etag := e.putBytes("key", []byte("content"))
	e.putBytes("source", []byte("source"))
	uploadID := e.createUpload("scan", "", "")
	part, upload := e.uploadPart(uploadID, 1, []byte("part")), "/tiles/scan?uploadId="+*uploadID
	completion := formatCompletion(*part.ETag)
	for _, request := range [][3]string{
		{"PUT", "/empty"}, {"PUT", "/tiles?policy", publicReadPolicy}, {"PUT", "/tiles?cors", viewerCORS},
		{"PUT", "/tiles/key?tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>1</Value></Tag></TagSet></Tagging>"},
	} {
		require.Less(t, e.sendSigned(request[0], request[1], request[2]).status, 300, request)
	}
	readState := func() (state []string) {
		for _, target := range []string{
			"/", "/tiles", "/tiles/key", "/tiles/key?tagging", "/tiles?policy", "/tiles?cors", "/tiles?uploads", upload,
		} {
			actual := e.sendSigned("GET", target, "")
			state = append(state, actual.header.Get("Cache-Control"), actual.body)
		}
		return state
	}
	expected := readState()

	const source = "x-amz-copy-source"
	// The fields are the method, target, body and headers.
	for _, request := range [][]string{
		{"PUT", "/tiles/key", "late"},
		{"PUT", "/tiles/key", "late", "If-Match", etag},
		{"PUT", "/tiles/new", "", "If-None-Match", "*"},
		{"PUT", "/tiles/key", "", source, "tiles/source"},
		{"PUT", "/tiles/key", "", source, "tiles/key", "x-amz-metadata-directive", "REPLACE", "Cache-Control", "late"},
		{"DELETE", "/tiles/key", ""},
		{"DELETE", "/tiles/key", "", "If-Match", etag},
		{"POST", "/tiles?delete", "<Delete><Object><Key>key</Key></Object></Delete>"},
		{"PUT", "/tiles/key?tagging", "<Tagging><TagSet/></Tagging>"},
		{"DELETE", "/tiles/key?tagging", ""},
		{"POST", "/tiles/new?uploads", ""},
		{"PUT", upload + "&partNumber=1", "late"},
		{"PUT", upload + "&partNumber=1", "", source, "tiles/source"},
		{"POST", upload, completion},
		{"DELETE", upload, ""},
		{"PUT", "/tiles?policy", " " + publicReadPolicy},
		{"DELETE", "/tiles?policy", ""},
		{"PUT", "/tiles?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>" +
			"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"},
		{"DELETE", "/tiles?cors", ""},
		{"PUT", "/new", ""},
		{"DELETE", "/empty", ""},
	} {
		actual := e.sendAbandoned(request[0], request[1], request[2], request[3:]...)
		assert.Equal(t, "ServiceUnavailable", actual.code, request)
		require.Equal(t, expected, readState(), request)
	}
	require.Equal(t, http.StatusOK, e.sendAbandoned("GET", "/tiles/key", "").status, "a read is answered")
}

// formatCompletion returns a CompleteMultipartUpload body with one part.
func formatCompletion(etag string) string {
	const prefix = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"
	return prefix + etag + "</ETag></Part></CompleteMultipartUpload>"
}
