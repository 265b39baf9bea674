package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
)

// detectsSilence leaves a silent node soon, and yet no node that a busy machine delays.
var detectsSilence = Options{minSilenceLimit: 400 * time.Millisecond}

func TestRequestAndResponsePassUnchanged(t *testing.T) {
	t.Parallel()
	requests := make(chan *http.Request, 1)
	longValue := strings.Repeat("v", 3*readBufferBytes)
	c := startCluster(t, 1, Options{}, func(a *fakeAttempt) {
		requests <- a.Request
		a.sendResponse(http.StatusPartialContent, "tile", "x-amz-meta-Case: "+longValue, "x-amz-meta-empty: ", "x-plenum-resume: secret")
	})
	const target = "/tiles/a//../%2Fb%20c+d?z=1&a=%2f"
	connection := c.sendText("GET %s HTTP/1.1\r\nHost: lab:8080\r\nRange: bytes=0-3\r\nX-A: 1\r\nX-A: 2\r\nConnection: close\r\n\r\n", target)
	text, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Regexp(t, `(?s)^HTTP/1.1 206 .*\r\nx-amz-meta-Case: v+\r\nx-amz-meta-empty: \r\n.*\r\ntile$`, string(text))
	require.Contains(t, string(text), longValue)
	require.NotContains(t, string(text), "secret")

	request := <-requests
	require.Equal(t, target, request.RequestURI)
	require.Equal(t, "lab:8080", request.Host)
	require.Equal(t, http.Header{"Range": {"bytes=0-3"}, "X-A": {"1", "2"}, "X-Plenum-Client": {connection.LocalAddr().String()}}, request.Header)
}

func TestSignedConnectionHeaderIsForwarded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Options{}, func(a *fakeAttempt) { a.sendResponse(http.StatusOK, a.getHeader("Connection")) })
	requireContent(t, []byte("keep-alive"), c.sendRequest(http.MethodGet, "/tiles/a", nil,
		"Connection", "keep-alive", "Authorization", "AWS4-HMAC-SHA256 SignedHeaders=connection;host"))
}

func TestClientCannotSendTheHeadersOfAGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Options{}, func(*fakeAttempt) {})
	for _, name := range []string{gatewayprotocol.ClientHeader, gatewayprotocol.HandoffHeader, gatewayprotocol.ResumeHeader} {
		requireError(t, http.StatusNotImplemented, "NotImplemented", c.sendRequest(http.MethodDelete, "/tiles/a", nil, name, "x"))
	}
	require.Zero(t, c.attemptCount.Load())
}

func TestResponsesWithoutABodyKeepTheirConnection(t *testing.T) {
	t.Parallel()
	var addresses sync.Map
	c := startCluster(t, 1, Options{}, func(a *fakeAttempt) {
		addresses.Store(a.RemoteAddr, true)
		a.ResponseWriter.Header().Set("Content-Length", "12345")
		a.WriteHeader(map[string]int{http.MethodHead: 200, http.MethodGet: 304, http.MethodDelete: 204}[a.Method])
	})
	require.Equal(t, "12345", c.sendRequest(http.MethodHead, "/tiles/a", nil).headers.Get("Content-Length"))
	require.Equal(t, http.StatusNotModified, c.getTile().status)
	require.Equal(t, http.StatusNoContent, c.sendRequest(http.MethodDelete, "/tiles/a", nil).status)
	connectionCount := 0
	for range addresses.Range {
		connectionCount++
	}
	require.Equal(t, 1, connectionCount)
}

func TestReadOutlastsFailedNodes(t *testing.T) {
	t.Parallel()
	content := generateContent(3 * chunkBytes)
	for name, fault := range map[string]struct {
		cause string
		fail  func(*fakeAttempt)
	}{
		"closed":    {"connection", (*fakeAttempt).closeConnection},
		"malformed": {"connection", func(a *fakeAttempt) { a.sendText("HTTP/1.1 200 OK\r\n\r\n") }},
		"frozen":    {"silent", (*fakeAttempt).freezeNode},
		"cut off": {"refused", func(a *fakeAttempt) {
			a.node.isNotCurrent.Store(true)
			a.sendResponse(http.StatusServiceUnavailable, "")
		}},
		"hung and not current": {"overdue", func(a *fakeAttempt) {
			a.node.isNotCurrent.Store(true)
			a.waitForClose()
		}},
		// The whole read is repeated, so a replaced object does no harm.
		"within the first chunk":     {"connection", func(a *fakeAttempt) { a.sendContent(make([]byte, len(content)), "old", chunkBytes-1) }},
		"late in a body of no token": {"connection", func(a *fakeAttempt) { a.sendContent(make([]byte, len(content)), "", len(content)-1) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 5, detectsSilence, func(a *fakeAttempt) {
				if assert.Empty(t, a.getHeader(gatewayprotocol.ResumeHeader)); a.index < 2 {
					fault.fail(a)
				} else {
					a.sendContent(content, "token", len(content))
				}
			})
			c.emptyRetryBudget()
			requireContent(t, content, c.getTile())
			require.Equal(t, 2, c.countFailovers(fault.cause))
		})
	}
}

func TestDownloadResumesAfterEachFailure(t *testing.T) {
	t.Parallel()
	// There are more failures than one request has attempts without progress.
	content := generateContent(12*chunkBytes + 5)
	c := startCluster(t, 3, detectsSilence, func(a *fakeAttempt) {
		token, _, _ := gatewayprotocol.ParseResume(a.getHeader(gatewayprotocol.ResumeHeader))
		assert.Equal(t, a.index > 0, token == "token")
		if a.sendContent(content, "token", (a.index+1)*(chunkBytes+1001)); a.index == 1 {
			a.freezeNode()
		}
	})
	requireContent(t, content, c.getTile())
	require.Equal(t, 1, c.countFailovers("silent"))
	require.EqualValues(t, 12, c.attemptCount.Load())
}

func TestDownloadThatCannotContinueEndsShort(t *testing.T) {
	t.Parallel()
	content := generateContent(maxWholeBodyBytes + 1)
	for name, answerResume := range map[string]func(*fakeAttempt){
		"replaced":     func(a *fakeAttempt) { a.sendResponse(http.StatusPreconditionFailed, "<Error/>") },
		"wrong length": func(a *fakeAttempt) { a.sendResponse(http.StatusOK, string(content)) },
		"no token":     nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, Options{}, func(a *fakeAttempt) {
				switch {
				case answerResume == nil:
					a.sendContent(content, "", 2*chunkBytes)
				case a.index == 0:
					a.sendContent(content, "token", 2*chunkBytes)
				default:
					answerResume(a)
				}
			})
			actual := c.getTile()
			require.ErrorIs(t, actual.err, io.ErrUnexpectedEOF)
			require.Equal(t, content[:len(actual.body)], actual.body)
			require.LessOrEqual(t, c.attemptCount.Load(), int64(2))
			require.Contains(t, c.log.String(), "download aborted")
			require.Equal(t, name == "replaced", strings.Contains(c.log.String(), "the object has been replaced"), "scripts/failover.sh counts this text")
		})
	}
}

func TestSlowReadMovesOnceAndOnlyWithinTheBudget(t *testing.T) {
	t.Parallel()
	// No node answers any request for a while, as when all disks are cold.
	const requestCount = 400
	var isStalled atomic.Bool
	isStalled.Store(true)
	c := startCluster(t, 3, Options{minSilenceLimit: time.Second}, func(a *fakeAttempt) {
		for isStalled.Load() {
			time.Sleep(20 * time.Millisecond)
		}
		a.sendResponse(http.StatusOK, "tile")
	})
	startTick := c.gateway.GetTickCount()
	var clients sync.WaitGroup
	for index := range requestCount {
		clients.Go(func() {
			assert.Equal(t, "tile", string(c.sendRequest(http.MethodGet, fmt.Sprint("/tiles/", index), nil).body))
		})
	}
	waitUntil(t, func() bool { return c.countFailovers("overdue") >= maxRetryCredit/retryCost })
	time.Sleep(time.Second)
	isStalled.Store(false)
	clients.Wait()
	credit := maxRetryCredit + requestCount*creditPerRequest + (c.gateway.GetTickCount()-startTick)*creditPerTick
	require.LessOrEqual(t, c.attemptCount.Load(), requestCount+credit/retryCost)
}

func TestRefusalOfACurrentNodeIsRetriedOnlyWithinTheBudget(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7, Options{minSilenceLimit: time.Second}, func(a *fakeAttempt) {
		a.sendResponse(http.StatusServiceUnavailable, "<Code>SlowDown</Code>")
	})
	requireError(t, http.StatusServiceUnavailable, "SlowDown", c.getTile())
	attemptCount := c.attemptCount.Load()
	require.True(t, attemptCount > 1 && attemptCount <= 1+maxRefusalRetryCount, "%d attempts", attemptCount)
	c.emptyRetryBudget()
	requireError(t, http.StatusServiceUnavailable, "SlowDown", c.getTile())
	require.Equal(t, attemptCount+1, c.attemptCount.Load())
}

func TestWithoutAMajorityEachRequestGetsOneNodesAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Options{}, func(a *fakeAttempt) { a.sendResponse(http.StatusServiceUnavailable, "<Code>FromTheNode</Code>") })
	for _, n := range c.nodes {
		n.isNotCurrent.Store(true)
	}
	c.waitForProbes()
	requireError(t, http.StatusServiceUnavailable, "FromTheNode", c.getTile())
	require.EqualValues(t, 1, c.attemptCount.Load())
}

func TestOnlyNodeMayPauseBriefly(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Options{minSilenceLimit: tickInterval}, func(a *fakeAttempt) { a.sendResponse(http.StatusOK, "tile") })
	c.nodes[0].isFrozen.Store(true)
	defer time.AfterFunc(300*time.Millisecond, func() { c.nodes[0].isFrozen.Store(false) }).Stop()
	requireContent(t, []byte("tile"), c.getTile())
	require.EqualValues(t, 1, c.attemptCount.Load())
}

func TestWithoutANodeRequestsGetAnErrorThatABrowserCanRead(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*fakeNode){"dead": (*fakeNode).Close, "frozen": func(n *fakeNode) { n.isFrozen.Store(true) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, Options{minSilenceLimit: tickInterval}, func(*fakeAttempt) {})
			for _, n := range c.nodes {
				fail(n)
			}
			for _, actual := range []result{c.getTile(), c.putTile([]byte("tile"))} {
				requireError(t, http.StatusServiceUnavailable, "ServiceUnavailable", actual)
				require.NotContains(t, string(actual.body), "127.0.0.1")
				require.Equal(t, "*", actual.headers.Get("Access-Control-Allow-Origin"))
				require.Contains(t, c.log.String(), `"request_id":"`+actual.headers.Get(requestIDHeader))
			}
			require.Equal(t, http.StatusServiceUnavailable, c.sendRequest(http.MethodGet, "/-/ready", nil).status)
			waitUntil(t, func() bool { return c.sendRequest(http.MethodGet, "/-/live", nil).status == http.StatusOK })
		})
	}
}

func TestIdleConnectionThatTheOnlyNodeHasClosedFailsNoRequest(t *testing.T) {
	t.Parallel()
	const connectionCount = 8
	var arrivals sync.WaitGroup
	arrivals.Add(connectionCount)
	c := startCluster(t, 1, Options{}, func(a *fakeAttempt) {
		if a.index < connectionCount {
			arrivals.Done()
			arrivals.Wait()
		}
	})
	var clients sync.WaitGroup
	for range connectionCount {
		clients.Go(func() { c.getTile() })
	}
	clients.Wait()
	c.nodes[0].CloseClientConnections()
	requireContent(t, nil, c.putTile([]byte("tile")))
}

func TestDisconnectOfTheClientEndsItsAttempt(t *testing.T) {
	t.Parallel()
	arrived, closed := make(chan struct{}), make(chan struct{})
	c := startCluster(t, 1, Options{}, func(a *fakeAttempt) {
		close(arrived)
		a.waitForClose()
		close(closed)
	})
	connection := c.sendText("GET /tiles/a HTTP/1.1\r\nHost: a\r\n\r\n")
	<-arrived
	connection.Close()
	select {
	case <-closed:
	case <-time.After(readTimeout / 2):
		t.Fatal("the attempt is still open")
	}
}

func TestNodesOfAnOldReleaseGetOnlyPlainReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, Options{}, func(a *fakeAttempt) {
		if a.node.isOldRelease.Load() {
			assert.Equal(t, http.MethodGet, a.Method)
			assert.Empty(t, a.getHeader(gatewayprotocol.ClientHeader))
			assert.Equal(t, "127.0.0.1", a.getHeader("X-Forwarded-For"))
		}
	})
	c.nodes[0].isOldRelease.Store(true)
	c.nodes[1].isOldRelease.Store(true)
	c.waitForProbes()
	for index := range 30 {
		requireContent(t, nil, c.sendRequest(http.MethodGet, fmt.Sprint("/tiles/", index), nil))
		requireContent(t, nil, c.sendRequest(http.MethodDelete, fmt.Sprint("/tiles/", index), nil))
	}
	c.nodes[2].isOldRelease.Store(true)
	c.waitForProbes()
	requireContent(t, nil, c.getTile())
	refusal := c.putTile(nil)
	requireError(t, http.StatusServiceUnavailable, "ServiceUnavailable", refusal)
	require.Contains(t, string(refusal.body), "upgrade")
}

func TestUnreadDownloadsStayWithinTheBudgetAndDelayNoOther(t *testing.T) {
	t.Parallel()
	const bufferBytes, clientCount = 8 * chunkBytes, 16
	content := generateContent(16 << 20)
	c := startCluster(t, 2, Options{BufferBytes: bufferBytes}, func(a *fakeAttempt) {
		a.ResponseWriter.Header().Set("Content-Length", fmt.Sprint(len(content)))
		_, _ = a.ResponseWriter.Write(content)
	})
	first := c.sendText("GET /tiles/a HTTP/1.1\r\nHost: a\r\n\r\n")
	for range clientCount - 1 {
		c.sendText("GET /tiles/a HTTP/1.1\r\nHost: a\r\n\r\n")
	}
	waitUntil(t, func() bool { return c.attemptCount.Load() == clientCount })
	requireContent(t, content, c.getTile())
	require.LessOrEqual(t, c.gateway.downloadMemory.usedBytes.Load(), int64(bufferBytes/2))
	requireContent(t, content, readResult(t, first))
}

func TestDateIsNotBeforeThatOfTheNode(t *testing.T) {
	t.Parallel()
	date := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
	c := startCluster(t, 1, Options{}, func(a *fakeAttempt) { a.sendResponse(http.StatusOK, "tile", "Date: "+date) })
	require.Equal(t, []string{date}, c.getTile().headers.Values("Date"))
}

func TestResumeRepeatsTheBodyOfItsRequest(t *testing.T) {
	t.Parallel()
	content := generateContent(3 * chunkBytes)
	c := startCluster(t, 2, Options{}, func(a *fakeAttempt) {
		_ = http.NewResponseController(a.ResponseWriter).SetReadDeadline(time.Now().Add(testTimeout / 6))
		body, _ := io.ReadAll(a.Body)
		assert.Equal(t, "ignored", string(body))
		a.sendContent(content, "token", (a.index+2)*chunkBytes)
	})
	requireContent(t, content, c.sendRequest(http.MethodGet, "/tiles/a", strings.NewReader("ignored")))
}
