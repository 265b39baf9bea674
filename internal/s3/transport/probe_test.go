package transport

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/sigv4"
	"plenum/test/packetloss"
	"plenum/test/xfail"
)

// sendProbedRequest returns all bytes that answer a PUT with 30 probes. Each line of headers ends with CRLF.
func sendProbedRequest(t *testing.T, protocol, headers string) string {
	return sendProbedText(t, fmt.Sprintf("PUT / %s\r\nHost: node\r\nConnection: close\r\nContent-Length: 1\r\n%s\r\nx", protocol, headers))
}

func sendProbedText(t *testing.T, requestText string) string {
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
	_, err = io.WriteString(client, requestText)
	require.NoError(t, err)
	response, err := io.ReadAll(client)
	require.NoError(t, err)
	return string(response)
}

func TestHTTP10RequestSucceedsAfterManyProbes(t *testing.T) {
	t.Parallel()
	require.Regexp(t, `^HTTP/1.1 +200 OK\r\n`, sendProbedRequest(t, "HTTP/1.0", ""))
}

// libcurl fails on urgent data, so all 60 bytes of the probes must be in the stream.
func TestGuzzleGetsNoUrgentData(t *testing.T) {
	t.Parallel()
	require.Regexp(t, `^HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 100 Continue {39}\r\n\r\nHTTP/1.1 200 OK\r\n`,
		sendProbedRequest(t, "HTTP/1.1", "Expect: 100-Continue\r\n"))
}

// prefixRecorder has in prefixes the whole output up to the end of each Write.
type prefixRecorder struct {
	net.Conn
	prefixes []string
	text     string
}

func (c *prefixRecorder) Write(data []byte) (int, error) {
	c.text += string(data)
	c.prefixes = append(c.prefixes, c.text)
	return c.Conn.Write(data)
}

// Chromium reports 200 if the stream ends in a status line without a code, or in or after a 100 Continue.
func TestBrowserProbesNeverEndLikeASuccess(t *testing.T) {
	t.Parallel()
	_, server := connectSockets(t)
	c, connection := newHTTP1Call(server), &prefixRecorder{Conn: server}
	c.startsWithHost = true
	c.connection, c.request.Headers = connection, sigv4.Fields{{Name: "user-agent", Value: "Mozilla/5.0"}, {Name: "origin", Value: "null"}}
	for range 10 {
		require.True(t, c.sendProbe())
	}
	c.finishProbes()
	require.Len(t, connection.prefixes, 10*probeSegmentCount+1)
	for _, prefix := range connection.prefixes {
		require.Regexp(t, `^(HTTP/1.1 100 Continue\r\n\r\n)*(HTTP/1.1 10?|H)$`, prefix)
	}
	require.Regexp(t, `^(HTTP/1.1 100 Continue\r\n\r\n){30}HTTP/1.1 200 OK\r\n`, sendProbedRequest(t, "HTTP/1.1", "User-Agent: Mozilla/5.0\r\nOrigin: null\r\n"))
}

func TestMozillaUserAgentWithoutOriginGetsTheDefaultProbes(t *testing.T) {
	t.Parallel()
	require.Regexp(t, `^HTTP/1.1 100 Continue {39}\r\n\r\nHTTP/1.1 200 OK\r\n`, sendProbedRequest(t, "HTTP/1.1", "User-Agent: Mozilla/5.0\r\n"))
}

func TestUndiciGetsNoStatus100(t *testing.T) {
	t.Parallel()
	for _, headers := range []string{"", "user-agent: Mozilla/5.0\r\norigin: null\r\n"} {
		require.Regexp(t, `^HTTP/1.1 102 Processing {37}\r\n\r\nHTTP/1.1 200 OK\r\n`,
			sendProbedText(t, "PUT / HTTP/1.1\r\nhost: node\r\nconnection: close\r\ncontent-length: 1\r\n"+headers+"\r\nx"))
	}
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
	_, err = fmt.Fprintf(client, "PUT / HTTP/1.1\r\nConnection: close\r\nContent-Length: 1\r\n"+
		"Expect: 100-Continue\r\nHost: node\r\nUser-Agent: %s\r\n\r\nx", userAgent)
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

func TestJavaClientWithBrowserHeadersGetsOneContinue(t *testing.T) {
	t.Parallel()
	checkJavaClientGetsOneContinue(t, "Mozilla/5.0\r\nOrigin: null")
}

// Java's HttpClient fails on the ninth interim response.
func TestJavaClientWithBrowserHeadersAndNoExpectGetsTheDefaultProbes(t *testing.T) {
	t.Parallel()
	require.Regexp(t, `^HTTP/1.1 100 Continue {39}\r\n\r\nHTTP/1.1 200 OK\r\n`, sendProbedText(t,
		"PUT / HTTP/1.1\r\nConnection: close\r\nContent-Length: 1\r\nHost: node\r\nOrigin: null\r\nUser-Agent: Mozilla/5.0\r\n\r\nx"))
}

// The client's kernel omits an urgent byte only if the client has read up to it when the next one arrives.
func TestJavaClientThatReadsLateGetsAValidStatusLine(t *testing.T) {
	t.Parallel()
	client, server := connectSockets(t)
	c := newHTTP1Call(server)
	c.connection, c.isJavaExpectingContinue = server, true
	for range 6 {
		require.False(t, c.isClientDisconnected(allowWait))
	}
	require.True(t, c.sendAhead(c.finishProbes()+" 200 OK\r\n"))
	statusLine, err := bufio.NewReader(client).ReadString('\n')
	require.NoError(t, err)
	xfail.ExpectFailure(t, ".1 200 OK", func(t require.TestingT) { require.Equal(t, "HTTP/1.1 200 OK\r\n", statusLine) })
}

func TestUrgentProbeDetectsALostClose(t *testing.T) {
	t.Parallel()
	client, server := connectSockets(t)
	c := newHTTP1Call(server)
	c.isJavaExpectingContinue = true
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
