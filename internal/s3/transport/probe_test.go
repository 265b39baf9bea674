package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/sigv4"
	"plenum/test/packetloss"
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

func checkJavaClientGetsOneContinue(t *testing.T, userAgent string) {
	const earlyText = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1"
	hasReadEarlyText := make(chan struct{})
	s := startTLSServerWithHandler(t, handlerFunc(func(request *Request) Response {
		isDisconnected := request.IsDisconnected(allowWait)
		_, _ = io.ReadAll(request.Body)
		for index := range 30 {
			if index == 3 {
				<-hasReadEarlyText
			}
			isDisconnected = request.IsDisconnected(allowWait) || isDisconnected
		}
		if isDisconnected {
			return Response{Status: http.StatusServiceUnavailable}
		}
		return Response{Status: http.StatusOK}
	}))
	client, err := tls.Dial("tcp", s.address, &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	defer client.Close()
	_, err = fmt.Fprintf(client, "PUT / HTTP/1.1\r\nHost: node\r\nConnection: close\r\nContent-Length: 1\r\n"+
		"Expect: 100-Continue\r\nUser-Agent: %s\r\n\r\nx", userAgent)
	require.NoError(t, err)
	start := make([]byte, len(earlyText))
	_, err = io.ReadFull(client, start)
	close(hasReadEarlyText)
	require.NoError(t, err)
	remainder, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Regexp(t, "^"+earlyText+".1 200 OK\r\n", string(start)+string(remainder))
}

func TestJavaClientGetsOneContinue(t *testing.T) {
	t.Parallel()
	checkJavaClientGetsOneContinue(t, "Java-http-client/17.0.15")
}

func TestJavaClientWithCustomUserAgentGetsOneContinue(t *testing.T) {
	t.Parallel()
	checkJavaClientGetsOneContinue(t, "uploader")
}

func TestUrgentProbeDetectsALostClose(t *testing.T) {
	t.Parallel()
	client, server := connectSockets(t)
	c := newHTTP1Call(server)
	c.request.Headers = sigv4.Fields{{Name: "expect", Value: "100-Continue"}}
	c.probeBytes = len(responseProtocol) - probeSegmentCount
	require.False(t, c.isClientDisconnected(allowWait))
	require.NoError(t, packetloss.DropIncomingPackets(server.tcp))
	client.Close()
	require.True(t, c.isClientDisconnected(allowWait))
}

func TestTruncatedStatusLineEndsWithAReset(t *testing.T) {
	t.Parallel()
	client, server := connectSockets(t)
	require.False(t, newHTTP1Call(server).isClientDisconnected(allowWait))
	server.Close() // The kernel does the same for a process that dies.
	_, err := io.ReadAll(client)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
