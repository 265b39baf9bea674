package s3_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/s3"
)

const (
	liveRequest = "GET /-/live HTTP/1.1\r\nHost: test\r\n\r\n"
	// unbufferedBytes exceeds the socket buffers, so a client that does not read blocks the server.
	unbufferedBytes = 24 << 20
)

func TestContinueIsSentOnlyAfterAuthorization(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		readOnly := e.createAccessKey(map[string]catalog.Right{"tiles": catalog.RightRead})
		raw := e.connect()
		raw.sendHeaders(readOnly, "PUT", "/tiles/key", "Content-Length", "7", "Expect", "100-continue")
		require.Equal(t, "AccessDenied", raw.receiveResponse().code)
		raw.Close()
		for _, test := range [][3]string{{"NoSuchBucket", "/absent/key", "7"}, {"EntityTooLarge", "/tiles/key", "5368709121"}} {
			raw = e.connect()
			raw.sendHeaders(rootCredentials, "PUT", test[1], "Content-Length", test[2], "Expect", "100-continue")
			require.Equal(t, test[0], raw.receiveResponse().code)
			raw.Close()
		}

		raw = e.connect()
		for _, body := range []string{"content", "", "more content"} {
			raw.sendHeaders(rootCredentials, "PUT", "/tiles/key", "Content-Length", strconv.Itoa(len(body)), "Expect", "100-continue")
			require.Equal(t, http.StatusContinue, raw.receiveResponse().status)
			raw.sendText(body)
			require.Equal(t, http.StatusOK, raw.receiveResponse().status)
			e.requireContent("key", []byte(body))
		}

		raw.sendHeaders(rootCredentials, "PUT", "/tiles/abandoned", "Content-Length", "7", "Expect", "100-continue")
		require.Equal(t, http.StatusContinue, raw.receiveResponse().status)
		raw.Close()
		e.requireAbsent("abandoned")
	})
}

func TestUnreadBodyIsNeverParsedAsRequest(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	for _, count := range []int{1, 1000, 100_000} {
		body := strings.Repeat(liveRequest, count)
		length, chunked := "Content-Length: "+strconv.Itoa(len(body))+"\r\n", strconv.FormatInt(int64(len(body)), 16)+"\r\n"+body+"\r\n0\r\n\r\n"
		for _, method := range []string{"PUT", "GET"} {
			for _, rest := range []string{length + "\r\n" + body, length + "Expect: 100-continue\r\n\r\n" + body, "Transfer-Encoding: chunked\r\n\r\n" + chunked} {
				raw := e.connect()
				go func() {
					_, _ = io.WriteString(raw, method+" /tiles/key HTTP/1.1\r\nHost: test\r\n"+rest)
					_ = raw.Conn.(*net.TCPConn).CloseWrite()
				}()
				require.Equal(t, http.StatusForbidden, raw.receiveResponse().status)
				require.Empty(t, raw.waitUntilClosed())
			}
		}
	}
}

func TestPipelinedRequestsAreAnsweredInOrder(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	raw, sizes := e.connect(), []int{10, 20_000, 0, 30}
	for _, size := range sizes {
		raw.sendHeaders(rootCredentials, "PUT", "/tiles/key", "Content-Length", strconv.Itoa(size))
		raw.sendText(string(makeBody(size)))
		raw.sendHeaders(rootCredentials, "GET", "/tiles/key")
	}
	for _, size := range sizes {
		require.Equal(t, http.StatusOK, raw.receiveResponse().status)
		require.Equal(t, string(makeBody(size)), raw.receiveResponse().body)
	}
}

func TestResponseDoesNotWaitForTheNextRequest(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Limits: s3.Limits{HeaderTimeout: time.Hour}})
	raw := e.connect()
	raw.sendText(liveRequest + "PUT /tiles/key HTTP/1.1\r\nHost: test\r\nContent-Length: 2\r\n\r\n")
	require.Equal(t, http.StatusOK, raw.receiveResponse().status)
	raw.Close()
}

func TestStalledConnectionsAreClosed(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	e := startEndpoint(t, s3.Options{Limits: s3.Limits{HeaderTimeout: timeout, IdleTimeout: timeout, TransferTimeout: timeout}})
	silent, partial, idle, trickling := e.connect(), e.connect(), e.connect(), e.connect()
	partial.sendText("GET /tiles/key HTTP/1.1\r\nHost: te")
	idle.sendText(liveRequest)
	require.Equal(t, http.StatusOK, idle.receiveResponse().status)
	trickling.sendHeaders(rootCredentials, "PUT", "/tiles/key", "Content-Length", "1000000")
	go func() {
		for err := error(nil); err == nil; _, err = trickling.Write([]byte("x")) {
			time.Sleep(timeout / 20)
		}
	}()
	require.Equal(t, "RequestTimeout", trickling.receiveResponse().code)
	for _, raw := range []*connection{silent, idle, trickling} {
		require.Empty(t, raw.waitUntilClosed())
	}
	partial.waitUntilClosed()
	e.requireAbsent("key")
}

func TestProgressingTransferOutlastsTimeouts(t *testing.T) {
	t.Parallel()
	const timeout, stepCount = 3 * time.Second, 40
	e := startEndpoint(t, s3.Options{Limits: s3.Limits{HeaderTimeout: timeout, TransferTimeout: timeout}})
	body := makeBody(stepCount << 20)
	raw := e.connect()
	raw.sendHeaders(rootCredentials, "PUT", "/tiles/key", "Content-Length", strconv.Itoa(len(body)))
	for step := range stepCount {
		time.Sleep(100 * time.Millisecond)
		raw.sendText(string(body[step<<20:][:1<<20]))
	}
	require.Equal(t, http.StatusOK, raw.receiveResponse().status)

	raw.sendHeaders(rootCredentials, "GET", "/tiles/key")
	download, err := http.ReadResponse(raw.reader, nil)
	require.NoError(t, err)
	defer download.Body.Close()
	for range stepCount {
		time.Sleep(130 * time.Millisecond)
		_, err := io.CopyN(io.Discard, download.Body, 1<<20)
		require.NoError(t, err)
	}
}

func TestContinueWorksAfterConnectionWasIdle(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	raw := startEndpoint(t, s3.Options{Limits: s3.Limits{TransferTimeout: timeout}}).connect()
	raw.sendText("GET http://test/-/live HTTP/1.1\r\nHost: test\r\n\r\n")
	require.Equal(t, http.StatusOK, raw.receiveResponse().status)
	time.Sleep(timeout + time.Second)
	raw.sendHeaders(rootCredentials, "PUT", "/tiles/key", "Content-Length", "1", "Expect", "100-continue")
	require.Equal(t, http.StatusContinue, raw.receiveResponse().status)
	raw.Close()
}

func TestOversizedAndMalformedRequestsAreRefused(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	raw := e.connect()
	raw.sendText("GET /tiles/key HTTP/1.1\r\nHost: test\r\nPadding: " + strings.Repeat("x", 32<<10))
	require.Equal(t, "RequestHeaderSectionTooLarge", raw.receiveResponse().code)
	raw.waitUntilClosed()
	for code, request := range map[string]string{
		"RequestHeaderSectionTooLarge": "GET /tiles/key HTTP/1.1\r\nHost: test\r\n" + strings.Repeat("A: b\r\n", 300),
		"InvalidRequest":               "PUT /tiles/key HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\nContent-Length: 2\r\n",
		"InvalidURI":                   "GET /tiles/%zz HTTP/1.1\r\nHost: test\r\n",
	} {
		raw = e.connect()
		raw.sendText(request + "\r\n")
		require.Equal(t, code, raw.receiveResponse().code)
		raw.Close()
	}

	for _, target := range [][2]string{{"POST", "/tiles?delete"}, {"POST", "/tiles/key?uploadId=1"}, {"PUT", "/tiles?cors"}, {"PUT", "/tiles?policy"}} {
		raw = e.connect()
		raw.sendHeaders(rootCredentials, target[0], target[1], "Content-Length", "100000000")
		raw.sendText("<")
		require.Equal(t, "MaxMessageLengthExceeded", raw.receiveResponse().code, target)
		raw.Close()
	}
}

// startStalledDownload returns once the response headers have arrived.
func (e *endpoint) startStalledDownload(key string) *connection {
	raw := e.connect()
	raw.sendHeaders(rootCredentials, "GET", "/tiles/"+key)
	status, err := raw.reader.ReadString('\n')
	require.NoError(e.t, err)
	require.Contains(e.t, status, "200 OK")
	return raw
}

// putLongKeys stores keys whose listing exceeds the socket buffers.
func (e *endpoint) putLongKeys() {
	for index := range 200 {
		e.putBytes(strings.Repeat(`"`, 1000)+strconv.Itoa(index), nil)
	}
}

func TestReadErrorAfterHeadersAbortsTheConnection(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	body := makeBody(10 << 20)
	e.putBytes("scan", body)
	e.cluster.WaitUntilConverged()
	for _, node := range e.cluster.Nodes {
		node.StopRepair()
		require.Positive(t, node.CorruptContent(body[9<<20+100:][:64]))
	}
	raw := e.startStalledDownload("scan")
	_, received, _ := strings.Cut(raw.waitUntilClosed(), "\r\n\r\n")
	require.Less(t, len(received), len(body))
	require.True(t, strings.HasPrefix(string(body), received))
}

func TestHealthChecksAndDrain(t *testing.T) {
	t.Parallel()
	var isReady, isVoting, isBehind atomic.Bool
	e := startEndpoint(t, s3.Options{IsReady: isReady.Load, IsVoting: isVoting.Load, IsBehind: isBehind.Load})
	getStatuses := func() (statuses []int) {
		for _, name := range []string{"live", "ready", "voting", "current"} {
			statuses = append(statuses, e.send(e.newRequest("GET", "/-/"+name, "")).status)
		}
		return statuses
	}
	require.Equal(t, []int{200, 503, 503, 503}, getStatuses())
	isReady.Store(true)
	require.Equal(t, []int{200, 200, 503, 200}, getStatuses())
	isVoting.Store(true)
	isBehind.Store(true)
	require.Equal(t, []int{200, 200, 200, 503}, getStatuses())
	isBehind.Store(false)
	e.server.BeginDrain()
	require.Equal(t, []int{200, 503, 200, 503}, getStatuses())

	raw := e.connect()
	raw.sendHeaders(rootCredentials, "PUT", "/tiles/key", "Content-Length", "7", "Expect", "100-continue")
	require.Equal(t, http.StatusContinue, raw.receiveResponse().status)
	stopped := make(chan error)
	go func() { stopped <- e.server.Shutdown(e.ctx) }()
	raw.sendText("content")
	require.Equal(t, http.StatusOK, raw.receiveResponse().status, "Shutdown waits for a request in progress")
	raw.waitUntilClosed()
	require.NoError(t, <-stopped)
}

func TestDrainKeepsOnlyTheConnectionsOfAProxy(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.server.BeginDrain()
	c := e.connect()
	for _, request := range []string{"GET /-/live HTTP/1.1\r\nHost: h\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n", liveRequest} {
		c.sendText(request)
		require.Equal(t, http.StatusOK, c.receiveResponse().status)
	}
	c.waitUntilClosed()
}

func TestShutdownAbortsTransfersWhenItsContextEnds(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Limits: s3.Limits{TransferTimeout: time.Hour}})
	e.putBytes("scan", makeBody(unbufferedBytes))
	stalled := e.startStalledDownload("scan")
	ctx, cancel := context.WithCancel(e.ctx)
	cancel()
	require.ErrorIs(t, e.server.Shutdown(ctx), context.Canceled)
	require.Less(t, len(stalled.waitUntilClosed()), unbufferedBytes)
}

func TestCertificateIsReloaded(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	options := writeCertificate(t, directory, 1)
	e := startEndpoint(t, options)
	getSerial := func() int64 {
		socket, err := tls.Dial("tcp", e.address, &tls.Config{InsecureSkipVerify: true})
		require.NoError(t, err)
		defer socket.Close()
		return socket.ConnectionState().PeerCertificates[0].SerialNumber.Int64()
	}
	require.NoError(t, os.WriteFile(options.TLSKeyFile, []byte("incomplete"), 0o600))
	require.EqualValues(t, 1, getSerial(), "an invalid file leaves the last certificate in use")
	_, err := s3.NewServer(nil, options)
	require.ErrorContains(t, err, options.TLSKeyFile)
	writeCertificate(t, directory, 2)
	e.cluster.WaitUntil("the new certificate is served", func() bool { return getSerial() == 2 })
}
