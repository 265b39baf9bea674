package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
)

const testTimeout = time.Minute

// fakeNode answers probes, and passes other requests to the script of its cluster.
type fakeNode struct {
	*httptest.Server
	isFrozen, isNotCurrent, isOldRelease atomic.Bool
}

// fakeAttempt is a request at a fakeNode. index counts the attempts of all nodes from 0.
type fakeAttempt struct {
	http.ResponseWriter
	*http.Request
	index int
	node  *fakeNode
	// stream is nil until hijack.
	stream     *bufio.Reader
	connection net.Conn
}

type fakeCluster struct {
	t            *testing.T
	nodes        []*fakeNode
	gateway      *Gateway
	address      string
	client       *http.Client
	attemptCount atomic.Int64
	log          lockedBuffer
}

type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// startCluster runs a gateway in front of nodeCount fake nodes. By default it leaves no node within testTimeout.
func startCluster(t *testing.T, nodeCount int, options Options, script func(*fakeAttempt)) *fakeCluster {
	c := &fakeCluster{t: t, client: &http.Client{Timeout: testTimeout, Transport: &http.Transport{ExpectContinueTimeout: testTimeout, MaxIdleConnsPerHost: 64}}}
	for range nodeCount {
		c.nodes = append(c.nodes, c.startNode(script))
		options.Nodes = append(options.Nodes, c.nodes[len(c.nodes)-1].URL)
	}
	options.IgnorePauses, options.Logger = true, slog.New(slog.NewJSONHandler(&c.log, nil))
	options.minSilenceLimit = cmp.Or(options.minSilenceLimit, testTimeout)
	var err error
	c.gateway, err = New(options)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	c.address = listener.Addr().String()
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(t, c.gateway.Serve(listener)) })
	t.Cleanup(func() {
		c.client.CloseIdleConnections()
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		_ = c.gateway.Shutdown(ctx)
		serving.Wait()
		assert.Zero(t, c.gateway.uploadMemory.usedBytes.Load(), "leaked upload memory")
		assert.Zero(t, c.gateway.downloadMemory.usedBytes.Load(), "leaked download memory")
		assert.Zero(t, c.gateway.reads.activeCount.Load(), "leaked reads in the window")
		for _, n := range c.gateway.getNodes() {
			assert.Zero(t, n.pendingCount.Load(), "leaked pending requests")
		}
		if t.Failed() {
			t.Log(c.log.String())
		}
	})
	c.waitForProbes()
	return c
}

func (c *fakeCluster) startNode(script func(*fakeAttempt)) *fakeNode {
	n := new(fakeNode)
	n.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for n.isFrozen.Load() && c.t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if request.URL.Path != gatewayprotocol.ProbePath {
			attempt := &fakeAttempt{ResponseWriter: writer, Request: request, index: int(c.attemptCount.Add(1) - 1), node: n}
			if script(attempt); attempt.connection != nil {
				attempt.connection.Close()
			}
			return
		}
		if !n.isOldRelease.Load() {
			writer.Header().Set(gatewayprotocol.VersionHeader, gatewayprotocol.Version)
		}
		if n.isNotCurrent.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	c.t.Cleanup(n.Close)
	return n
}

// waitForProbes returns once the gateway knows the flags of each node that is not frozen.
func (c *fakeCluster) waitForProbes() {
	for index, n := range c.gateway.getNodes() {
		fake := c.nodes[index]
		expected := map[bool]nodeState{false: stateCurrent, true: stateNotCurrent}[fake.isNotCurrent.Load()]
		waitUntil(c.t, func() bool {
			n.requestProbe()
			return fake.isFrozen.Load() || n.getState() == expected && n.hasProtocol.Load() != fake.isOldRelease.Load()
		})
	}
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

// result is what a client gets. err is also that of a truncated body.
type result struct {
	status  int
	headers http.Header
	body    []byte
	err     error
}

// sendRequest takes alternating names and values of headers.
func (c *fakeCluster) sendRequest(method, target string, body io.Reader, headers ...string) result {
	request, err := http.NewRequestWithContext(c.t.Context(), method, "http://"+c.address+target, body)
	require.NoError(c.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := c.client.Do(request)
	if err != nil {
		return result{err: err}
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return result{response.StatusCode, response.Header, content, err}
}

func (c *fakeCluster) getTile() result { return c.sendRequest(http.MethodGet, "/tiles/a", nil) }

func (c *fakeCluster) putTile(body []byte) result {
	return c.sendRequest(http.MethodPut, "/tiles/a", bytes.NewReader(body))
}

// sendText sends raw bytes on a new connection.
func (c *fakeCluster) sendText(format string, arguments ...any) net.Conn {
	connection, err := net.Dial("tcp", c.address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	require.NoError(c.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = fmt.Fprintf(connection, format, arguments...)
	require.NoError(c.t, err)
	return connection
}

func readResult(t *testing.T, connection net.Conn) result {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return result{response.StatusCode, response.Header, content, err}
}

func (c *fakeCluster) emptyRetryBudget() { c.gateway.retryBudget.credit.Store(-1 << 40) }

func (c *fakeCluster) countFailovers(cause string) int {
	return int(testutil.ToFloat64(c.gateway.metrics.failovers.WithLabelValues(cause)))
}

func requireContent(t *testing.T, expected []byte, actual result) {
	t.Helper()
	require.NoError(t, actual.err)
	require.Equal(t, http.StatusOK, actual.status, "%.300s", actual.body)
	require.True(t, bytes.Equal(expected, actual.body), "expected %d bytes, got %d or other ones", len(expected), len(actual.body))
}

func requireError(t *testing.T, status int, code string, actual result) {
	t.Helper()
	require.NoError(t, actual.err)
	require.Equal(t, status, actual.status)
	require.Contains(t, string(actual.body), "<Code>"+code+"</Code>")
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

func (a *fakeAttempt) getHeader(name string) string { return a.Request.Header.Get(name) }

// sendText writes raw bytes. The connection then closes when the script returns.
func (a *fakeAttempt) sendText(format string, arguments ...any) {
	if a.connection == nil {
		connection, stream, err := http.NewResponseController(a.ResponseWriter).Hijack()
		if err != nil {
			panic(err)
		}
		a.connection, a.stream = connection, stream.Reader
	}
	_, _ = fmt.Fprintf(a.connection, format, arguments...)
}

func (a *fakeAttempt) closeConnection() { a.sendText("") }

// sendResponse takes whole header lines.
func (a *fakeAttempt) sendResponse(status int, body string, headerLines ...string) {
	a.sendText("HTTP/1.1 %d X\r\nConnection: close\r\nContent-Length: %d\r\n%s\r\n%s", status, len(body), strings.Join(append(headerLines, ""), "\r\n"), body)
}

// sendContent answers a read or its resume, and ends the body at endOffset of content.
func (a *fakeAttempt) sendContent(content []byte, token string, endOffset int) {
	_, offset, _ := gatewayprotocol.ParseResume(a.getHeader(gatewayprotocol.ResumeHeader))
	a.sendText("HTTP/1.1 200 OK\r\nConnection: close\r\n")
	if token != "" {
		a.sendText("%s: %s\r\n", gatewayprotocol.ResumeHeader, token)
	}
	a.sendText("Content-Length: %d\r\n\r\n%s", len(content)-int(offset), content[offset:min(endOffset, len(content))])
}

// requestRelease reads the body, sends offer, and reports whether the gateway has released it.
func (a *fakeAttempt) requestRelease(offer string) bool {
	if a.connection == nil {
		_, _ = io.Copy(io.Discard, a.Body)
	}
	a.sendText("HTTP/1.1 102 Processing\r\n%s: %s\r\n\r\n", gatewayprotocol.OfferHeader, offer)
	answer, _ := a.stream.ReadByte()
	return answer == gatewayprotocol.ReleaseByte
}

// waitForClose returns when the gateway has left the attempt.
func (a *fakeAttempt) waitForClose() {
	a.sendText("")
	_, _ = io.Copy(io.Discard, a.stream)
}

func (a *fakeAttempt) freezeNode() {
	a.node.isFrozen.Store(true)
	a.waitForClose()
}
