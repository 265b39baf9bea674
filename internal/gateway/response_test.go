package gateway

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMalformedResponsesAreRefused(t *testing.T) {
	for _, text := range []string{
		"\r\n", "SSH-2.0-OpenSSH\r\n\r\n", "HTTP/1.1 20\r\n\r\n", "HTTP/1.1 2000\r\n\r\n", "HTTP/1.1 999 X\r\n\r\n",
		"HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", "HTTP/1.1 200 OK\r\nA: b\nC: d\r\n\r\n", "HTTP/1.1 200 OK\r\nno colon\r\n\r\n",
		"HTTP/1.1 200 OK\r\nA: " + strings.Repeat("b", maxResponseHeaderBytes),
	} {
		require.ErrorIs(t, new(responseHead).read(bufio.NewReader(strings.NewReader(text))), errMalformedResponse, "%.80q", text)
	}
}

func FuzzResponseHead(f *testing.F) {
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: 4\r\nETag: \"a\"\r\nConnection: close\r\n\r\ntile")
	f.Fuzz(func(t *testing.T, text string) {
		var head responseHead
		if head.read(bufio.NewReaderSize(strings.NewReader(text), 16)) != nil {
			return
		}
		require.True(t, head.status >= http.StatusContinue && head.status < 600 && head.contentLength >= -1)
		for _, header := range head.headers {
			require.False(t, hasLineBreak(header.Name+header.Value) || strings.ToLower(header.Name) == "content-length")
		}
	})
}
