package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"plenum/internal/sigv4"
)

// blockResponses sends requests whose responses have no body, and more headers than the socket buffers hold.
func blockResponses(t *testing.T, transferTimeout time.Duration) *testServer {
	s := startTLSServerWithTimeout(t, handlerFunc(func(*Request) Response {
		return Response{Status: http.StatusOK, Headers: sigv4.Fields{{Name: "padding", Value: strings.Repeat("~", 200_000)}}}
	}), transferTimeout)
	c := s.connect(t)
	for range maxStreamsPerConnection {
		c.sendRequest()
	}
	c.receiveFrame(frameHeaders)
	return s
}

func (s *testServer) waitForClosedConnections(t *testing.T) {
	require.Eventually(t, func() bool { return s.http2.connectionCount.Load() == 0 }, 30*time.Second, time.Millisecond)
}

func TestUnreadResponsesWithoutABodyTimeOut(t *testing.T) {
	t.Parallel()
	s := blockResponses(t, 2*time.Second)
	s.waitForClosedConnections(t)
	require.Zero(t, s.http2.endingStreamCount.Load())
}

func TestTooManyUnreadResponsesCloseTheirConnection(t *testing.T) {
	t.Parallel()
	s := blockResponses(t, time.Hour)
	s.http2.endingStreamCount.Add(maxStreamCount)
	s.waitForClosedConnections(t)
}

func TestStreamsBeyondTheWaitingRefusalsAreReset(t *testing.T) {
	t.Parallel()
	s := startTLSServer(t)
	c := s.connect(t)
	c.beginRequest()
	s.http2.streamCount.Add(maxStreamCount + maxRefusedStreamCount)
	defer s.http2.streamCount.Add(-maxStreamCount - maxRefusedStreamCount)
	c.sendRequest()
	require.NoError(t, c.SetReadDeadline(time.Now().Add(30*time.Second)))
	require.EqualValues(t, http2.ErrCodeRefusedStream, binary.BigEndian.Uint32(c.receiveFrame(frameReset)))
}

// requestDownload sends a GET over HTTP/1.1. headers has whole lines.
func (s *testServer) requestDownload(t *testing.T, headers string) net.Conn {
	client, err := tls.Dial("tcp", s.address, &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	_, err = io.WriteString(client, "GET / HTTP/1.1\r\nHost: h\r\n"+headers+"\r\n")
	require.NoError(t, err)
	return client
}

func requireWholeResponse(t *testing.T, source io.Reader) {
	response, err := http.ReadResponse(bufio.NewReader(source), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
}

func TestProxyMayStallForLongerThanTransferTimeout(t *testing.T) {
	t.Parallel()
	const size, timeout = 32 << 20, 300 * time.Millisecond
	s := startTLSServerWithTimeout(t, handlerFunc(func(*Request) Response {
		return Response{Status: http.StatusOK, ContentLength: size, Chunk: make([]byte, size)}
	}), timeout)
	client := s.requestDownload(t, "X-Forwarded-For: 192.0.2.1\r\n")
	time.Sleep(6 * timeout)
	requireWholeResponse(t, client)
}

// slowReleaseHandler spends the time between the end of a body and the flush of its last bytes.
type slowReleaseHandler struct {
	handlerFunc
	release func()
}

func (h slowReleaseHandler) Release() { h.release() }

func TestLastBytesOfAnEncryptedBodyHaveNoFixedDeadline(t *testing.T) {
	t.Parallel()
	const size, timeout = SmallChunkBytes + 1000, time.Second
	isReleasing, mayFlush := make(chan struct{}), make(chan struct{})
	s := startTLSServerWithTimeout(t, slowReleaseHandler{func(request *Request) Response {
		_ = request.call.socket.tcp.SetReadBuffer(1 << 20)
		return Response{Status: http.StatusOK, ContentLength: size, Chunk: make([]byte, size)}
	}, sync.OnceFunc(func() { close(isReleasing); <-mayFlush })}, timeout)
	client := s.requestDownload(t, "")
	response := bufio.NewReaderSize(client, size)
	_, err := response.Peek(SmallChunkBytes)
	require.NoError(t, err)
	<-isReleasing
	// Pipelined requests are the traffic that counts as progress.
	const request = "HEAD / HTTP/1.1\r\nHost: h\r\n\r\n"
	for range 5 {
		_, _ = io.WriteString(client, strings.Repeat(request, downloadProgressBytes/len(request)+1))
		time.Sleep(timeout / 4)
	}
	close(mayFlush)
	requireWholeResponse(t, response)
}

func TestWindowUpdatesOfOneByteAreNoProgress(t *testing.T) {
	t.Parallel()
	c := startTLSServerWithTimeout(t, bodyHandler{body: make([]byte, 1<<20)}, 300*time.Millisecond).connect(t)
	c.send(formatSetting(http2.SettingInitialWindowSize, 0))
	c.sendRequest()
	go func() {
		for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
			_, err = c.Write(formatNumberFrame(frameWindowUpdate, c.streamID, 1))
		}
	}()
	require.NoError(t, c.SetReadDeadline(time.Now().Add(30*time.Second)))
	c.receiveFrame(frameReset)
}
