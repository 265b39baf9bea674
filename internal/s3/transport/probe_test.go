package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/test/xfail"
)

// sendProbedRequest returns all bytes that answer a PUT with 30 probes. Each line of headers ends with CRLF.
func sendProbedRequest(t *testing.T, protocol, headers string) string {
	s := startTLSServerWithHandler(t, handlerFunc(func(request *Request) Response {
		_, _ = io.ReadAll(request.Body)
		for range 30 {
			if request.IsDisconnected(allowWait) {
				return Response{Status: http.StatusServiceUnavailable}
			}
		}
		return Response{Status: http.StatusOK}
	}))
	client, err := tls.Dial("tcp", s.address, &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	defer client.Close()
	_, err = fmt.Fprintf(client, "PUT / %s\r\nHost: node\r\nConnection: close\r\nContent-Length: 1\r\n%s\r\nx", protocol, headers)
	require.NoError(t, err)
	response, err := io.ReadAll(client)
	require.NoError(t, err)
	return string(response)
}

func TestHTTP10RequestSucceedsAfterManyProbes(t *testing.T) {
	t.Parallel()
	require.Regexp(t, `^HTTP/1.1 +200 OK\r\n`, sendProbedRequest(t, "HTTP/1.0", ""))
}

func TestJavaClientGetsOneContinue(t *testing.T) {
	t.Parallel()
	response := sendProbedRequest(t, "HTTP/1.1", "Expect: 100-Continue\r\nUser-Agent: Java-http-client/17.0.15\r\n")
	require.Regexp(t, `^HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 (200|503) `, response)
	xfail.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, response, "200 OK") })
}

func TestJavaClientWithCustomUserAgentGetsOneContinue(t *testing.T) {
	t.Parallel()
	response := sendProbedRequest(t, "HTTP/1.1", "Expect: 100-Continue\r\nUser-Agent: uploader\r\n")
	require.Contains(t, response, "HTTP/1.1 200 OK\r\n")
	xfail.ExpectFailure(t, func(t require.TestingT) { require.NotRegexp(t, `(?s)100 Continue.*100 Continue`, response) })
}
