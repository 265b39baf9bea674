package gateway

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
	"plenum/internal/sigv4"
)

// echoBody answers with the request's body, after its release.
func (a *fakeAttempt) echoBody() {
	if body, err := io.ReadAll(a.Body); err == nil && a.requestRelease("token") {
		a.sendResponse(http.StatusOK, string(body))
	}
}

func TestUnreleasedWriteIsResentWithItsWholeBody(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 1, maxEagerBodyBytes, maxEagerBodyBytes + 1, 2 * pieceBytes, 3<<20 + 1} {
		for _, mode := range []string{"length", "chunked", "expect"} {
			t.Run(fmt.Sprint(mode, size), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 4, Options{}, func(a *fakeAttempt) {
					assert.Empty(t, a.getHeader(gatewayprotocol.HandoffHeader))
					if a.index == 3 {
						a.echoBody()
						return
					}
					// The nodes fail before, within and after the body.
					_, _ = io.CopyN(io.Discard, a.Body, int64(a.index*size/2))
					a.closeConnection()
				})
				content := generateContent(size)
				var body io.Reader = bytes.NewReader(content)
				var headers []string
				switch mode {
				case "chunked":
					body = struct{ io.Reader }{body}
				case "expect":
					headers = []string{"Expect", "100-continue"}
				}
				requireContent(t, content, c.sendRequest(http.MethodPut, "/tiles/a", body, headers...))
			})
		}
	}
}

func TestUploadLeavesANodeThatFreezesWithinItsBody(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, detectsSilence, func(a *fakeAttempt) {
		if a.index > 0 {
			a.echoBody()
			return
		}
		_, _ = io.CopyN(io.Discard, a.Body, 1000)
		a.node.isFrozen.Store(true)
		<-t.Context().Done()
	})
	content := generateContent(32 << 20)
	requireContent(t, content, c.putTile(content))
	require.Equal(t, 1, c.countFailovers("silent"))
}

func TestReleasedWriteIsHandedOffWithItsLastToken(t *testing.T) {
	t.Parallel()
	handoffs := make(chan string, 4)
	c := startCluster(t, 4, detectsSilence, func(a *fakeAttempt) {
		handoffs <- a.getHeader(gatewayprotocol.HandoffHeader)
		switch a.index {
		case 0:
			assert.True(t, a.requestRelease("first") && a.requestRelease("second"))
			a.freezeNode()
		case 1:
			a.closeConnection()
		case 2:
			assert.True(t, a.requestRelease("third"))
		default:
			a.echoBody()
		}
	})
	requireContent(t, []byte("tile"), c.putTile([]byte("tile")))
	require.Equal(t, []string{"", "second", "second", "third"}, []string{<-handoffs, <-handoffs, <-handoffs, <-handoffs})
}

func TestClientErrorAfterAHandoffBecomesUnavailable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Options{}, func(a *fakeAttempt) {
		if a.index == 0 {
			a.requestRelease("token")
		} else {
			a.sendResponse(http.StatusForbidden, "")
		}
	})
	requireError(t, http.StatusServiceUnavailable, "ServiceUnavailable", c.putTile([]byte("tile")))
	require.Equal(t, http.StatusForbidden, c.putTile([]byte("tile")).status)
}

func TestFinalWriteIsNeverResentAfterItsRelease(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*fakeAttempt){
		"closed":    (*fakeAttempt).closeConnection,
		"frozen":    (*fakeAttempt).freezeNode,
		"refused":   func(a *fakeAttempt) { a.sendResponse(http.StatusServiceUnavailable, "<Code>ServiceUnavailable</Code>") },
		"truncated": func(a *fakeAttempt) { a.sendContent([]byte("<DeleteResult/>"), "", 3) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, detectsSilence, func(a *fakeAttempt) {
				assert.True(t, a.requestRelease("token") && a.requestRelease(gatewayprotocol.FinalOffer))
				fail(a)
			})
			requireError(t, http.StatusServiceUnavailable, "ServiceUnavailable", c.putTile([]byte("tile")))
			require.EqualValues(t, 1, c.attemptCount.Load())
		})
	}
}

func TestWriteOfADisconnectedClientIsNotReleased(t *testing.T) {
	t.Parallel()
	arrived, disconnected, releases := make(chan struct{}), make(chan struct{}), make(chan bool, 1)
	c := startCluster(t, 2, Options{}, func(a *fakeAttempt) {
		close(arrived)
		<-disconnected
		releases <- a.requestRelease("token")
	})
	connection := c.sendText("PUT /tiles/a HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\ntile")
	<-arrived
	connection.Close()
	close(disconnected)
	require.False(t, <-releases)
}

func TestLargeBodyIsReadOnlyAfterANodeHasAuthorizedIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Options{}, func(a *fakeAttempt) { a.sendResponse(http.StatusForbidden, "<Code>AccessDenied</Code>") })
	for _, remainder := range []string{
		"Content-Length: 8000000\r\n\r\nfirst bytes", "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n", "Content-Length: 4\r\nExpect: 100-continue\r\n\r\n",
	} {
		requireError(t, http.StatusForbidden, "AccessDenied", readResult(t, c.sendText("PUT /tiles/a HTTP/1.1\r\nHost: a\r\n%s", remainder)))
	}
}

func TestRefusalWithinTheBodyReachesTheClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Options{}, func(a *fakeAttempt) {
		_, _ = io.CopyN(io.Discard, a.Body, 1000)
		a.sendResponse(http.StatusInsufficientStorage, "<Code>InsufficientStorage</Code>")
	})
	const size = 64 << 20
	connection := c.sendText("PUT /tiles/a HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", size)
	go func() { _, _ = connection.Write(make([]byte, size)) }()
	requireError(t, http.StatusInsufficientStorage, "InsufficientStorage", readResult(t, connection))
	require.EqualValues(t, 1, c.attemptCount.Load())
}

func TestUploadBeyondTheBudgetStreamsAndIsNeverResentInPart(t *testing.T) {
	t.Parallel()
	content := generateContent(4 << 20)
	c := startCluster(t, 3, Options{BufferBytes: 1 << 20}, func(a *fakeAttempt) {
		if a.index == 1 {
			_, _ = io.Copy(io.Discard, a.Body)
			a.closeConnection()
		} else {
			a.echoBody()
		}
	})
	requireContent(t, content, c.putTile(content))
	requireError(t, http.StatusServiceUnavailable, "ServiceUnavailable", c.putTile(content))
	require.EqualValues(t, 2, c.attemptCount.Load())
}

func TestUnauthorizedBodiesLeaveMemoryForOtherWrites(t *testing.T) {
	t.Parallel()
	const uploadBytes = 16 * pieceBytes
	c := startCluster(t, 2, Options{BufferBytes: 2 * uploadBytes}, func(a *fakeAttempt) {
		switch {
		case a.URL.Path == "/tiles/denied":
			a.sendResponse(http.StatusForbidden, "")
		case a.getHeader(gatewayprotocol.HandoffHeader) == "":
			a.requestRelease("token")
		default:
			a.echoBody()
		}
	})
	for index := range int64(32) {
		c.sendText("PUT /tiles/denied HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\nx", pieceBytes)
		waitUntil(t, func() bool { return c.gateway.uploadMemory.usedBytes.Load()/pieceBytes+c.attemptCount.Load() > index })
	}
	content := generateContent(uploadBytes * 3 / 4)
	requireContent(t, content, c.putTile(content))
}

func TestIncompleteAndStalledBodiesAreRefusedAndNotCompleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Options{TransferTimeout: 200 * time.Millisecond}, func(a *fakeAttempt) {
		_, err := io.Copy(io.Discard, a.Body)
		assert.Error(t, err)
	})
	for _, remainder := range []string{"Content-Length: 9\r\n\r\ntile", "Content-Length: 900000\r\n\r\ntile", "Transfer-Encoding: chunked\r\n\r\n9\r\ntile"} {
		requireError(t, http.StatusBadRequest, "RequestTimeout", readResult(t, c.sendText("PUT /tiles/a HTTP/1.1\r\nHost: a\r\n%s", remainder)))
	}
	c = startCluster(t, 2, Options{}, func(a *fakeAttempt) {
		_, err := io.Copy(io.Discard, a.Body)
		assert.Error(t, err)
	})
	for _, remainder := range []string{"Content-Length: 9\r\n\r\ntile", "Content-Length: 900000\r\n\r\ntile", "Transfer-Encoding: chunked\r\n\r\n4\r\ntile\r\n"} {
		connection := c.sendText("PUT /tiles/a HTTP/1.1\r\nHost: a\r\n%s", remainder)
		require.NoError(t, connection.(interface{ CloseWrite() error }).CloseWrite())
		requireError(t, http.StatusBadRequest, "IncompleteBody", readResult(t, connection))
	}
}

func TestSlowCopyGetsAnEarlyResponse(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusOK, http.StatusInternalServerError} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			t.Parallel()
			const document = xml.Header + "<CopyObjectResult/>"
			hasHeaders := make(chan struct{})
			c := startCluster(t, 2, Options{}, func(a *fakeAttempt) {
				a.sendText("HTTP/1.1 102 Processing\r\n")
				for _, header := range gatewayprotocol.FormatEarlyResponse(sigv4.Fields{{Name: requestIDHeader, Value: "early"}}, []byte(xml.Header)) {
					a.sendText("%s: %s\r\n", header.Name, header.Value)
				}
				a.sendText("\r\n")
				<-hasHeaders
				assert.True(t, a.requestRelease(gatewayprotocol.FinalOffer))
				a.sendResponse(status, document)
			})
			response, err := c.client.Post("http://"+c.address+"/tiles/a?uploadId=1", "", nil)
			close(hasHeaders)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, "early", response.Header.Get(requestIDHeader))
			body, err := io.ReadAll(response.Body)
			if status == http.StatusOK {
				require.NoError(t, err)
				require.Equal(t, strings.Fields(document), strings.Fields(string(body)))
			} else {
				require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			}
		})
	}
}

func TestNodeLearnsHowLongTheGatewayHasHeldAWrite(t *testing.T) {
	t.Parallel()
	const delay = 200 * time.Millisecond
	c := startCluster(t, 2, Options{}, func(a *fakeAttempt) {
		if a.index == 0 {
			time.Sleep(delay)
			a.closeConnection()
		} else {
			a.sendResponse(http.StatusOK, a.getHeader(gatewayprotocol.AgeHeader))
		}
	})
	age, err := time.ParseDuration(string(c.putTile([]byte("tile")).body) + "ms")
	require.NoError(t, err)
	require.GreaterOrEqual(t, age, delay)
}
