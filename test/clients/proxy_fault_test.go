package clients_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/config"
	"plenum/test/harness"
	"plenum/test/packetloss"
	"plenum/test/xfail"
)

// startMockNode returns a node that passes its health checks, and serves all else with handler. settings may be nil.
func startMockNode(t *testing.T, settings *tls.Config, handler http.HandlerFunc) *harness.Node {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/-/") {
			handler(writer, request)
		}
	}))
	if server.TLS = settings; settings == nil {
		server.Start()
	} else {
		server.StartTLS()
	}
	t.Cleanup(server.Close)
	return &harness.Node{Config: &config.Config{S3: config.S3{Listen: server.Listener.Addr().String()}}}
}

// readThroughProxy returns the body of a 200 from a proxy whose nodes all run handler. Its timeout is below the proxy's longest.
func readThroughProxy(t *testing.T, method, target string, handler http.HandlerFunc) ([]byte, error) {
	proxy := newDeploymentOfSize(t, "http", 1).StartProxy([]*harness.Node{startMockNode(t, nil, handler)})
	request, err := http.NewRequest(method, proxy.GetEndpoint()+target, nil)
	require.NoError(t, err)
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 30 * time.Second}
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	return io.ReadAll(response.Body)
}

// writeInterruptedBody calls interrupt before the last of size bytes.
func writeInterruptedBody(writer http.ResponseWriter, size int, interrupt func()) {
	writer.Header().Set("Content-Length", strconv.Itoa(size))
	_, _ = writer.Write(make([]byte, size-1))
	_ = http.NewResponseController(writer).Flush()
	interrupt()
	_, _ = writer.Write([]byte{0})
}

func TestProxyMovesEveryKindOfReadOffAFrozenNode(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		method, target      string
		size, frozenAttempt int
	}{
		"tile": {"GET", "/tiles/key", 1000, 1}, "preflight": {"OPTIONS", "/tiles/key", 1, 1},
		"listing": {"GET", "/tiles?list-type=2", 1000, 1}, "scan": {"GET", "/tiles/key", 9_000_000, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var attemptCount atomic.Int64
			body, err := readThroughProxy(t, test.method, test.target, func(writer http.ResponseWriter, _ *http.Request) {
				if int(attemptCount.Add(1)) == test.frozenAttempt {
					<-t.Context().Done()
				}
				writeInterruptedBody(writer, test.size, func() {})
			})
			require.NoError(t, err)
			require.Equal(t, test.size, len(body))
		})
	}
}

func TestProxyOutlastsAPauseWithinATile(t *testing.T) {
	t.Parallel()
	_, err := readThroughProxy(t, "GET", "/tiles/key", func(writer http.ResponseWriter, _ *http.Request) {
		writeInterruptedBody(writer, 1_000_000, func() { time.Sleep(1500 * time.Millisecond) })
	})
	require.NoError(t, err)
}

func TestProxyAbortsATileWhoseNodeStaysFrozen(t *testing.T) {
	t.Parallel()
	_, err := readThroughProxy(t, "GET", "/tiles/key", func(writer http.ResponseWriter, _ *http.Request) {
		writeInterruptedBody(writer, 1_000_000, func() { <-t.Context().Done() })
	})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	// No read should fail because of one node, but HAProxy cannot resume a response on another.
	xfail.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestProxyAbortsAScanWhoseHostLosesPower(t *testing.T) {
	t.Parallel()
	_, err := readThroughProxy(t, "GET", "/tiles/key", func(writer http.ResponseWriter, _ *http.Request) {
		socket, _, err := http.NewResponseController(writer).Hijack()
		if assert.NoError(t, err) {
			defer socket.Close()
			_, _ = io.WriteString(socket, "HTTP/1.1 200 OK\r\nContent-Length: 100000000\r\n\r\nx")
			// A retransmission would show the proxy that the host is alive.
			time.Sleep(time.Second)
			assert.NoError(t, packetloss.DropIncomingPackets(socket.(*net.TCPConn)))
			<-t.Context().Done()
		}
	})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestProxyRefusesACertificateForAnotherHost(t *testing.T) {
	t.Parallel()
	d, key := newDeploymentOfSize(t, "https", 1), generateKey(t)
	certificate := d.authority.writeCertificate(t, filepath.Join(t.TempDir(), "other.pem"), &x509.Certificate{DNSNames: []string{"other.example"}}, key)
	settings := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate.Raw}, PrivateKey: key}}}
	other := startMockNode(t, settings, func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("the proxy sent %s %s to other.example", request.Method, request.URL)
	})
	bucket := d.startProxy(t, []*harness.Node{d.Nodes[0], d.Nodes[0], d.Nodes[0], other}).OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	for index := range 30 {
		key := strconv.Itoa(index)
		require.NoError(t, bucket.Put(t.Context(), key, []byte(key)))
		requireObject(t, bucket, key, []byte(key))
		require.Contains(t, listKeys(t, bucket, key), key)
	}
}

func TestProxyDoesNotCallAForwardedWriteInvalid(t *testing.T) {
	t.Parallel()
	d, isForwarded := newDeploymentOfSize(t, "http", 1), make(chan struct{})
	proxy := d.StartProxy([]*harness.Node{startMockNode(t, nil, func(http.ResponseWriter, *http.Request) {
		close(isForwarded)
		<-t.Context().Done()
	})})
	socket := d.dialAddress(t, proxy.Address)
	c := &connection{socket, t, bufio.NewReader(socket)}
	c.send(c.formatRequest("DELETE", "/tiles/key"))
	<-isForwarded
	require.NoError(t, socket.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestProxyEndsAWriteThatADeadHostDoesNotAcknowledge(t *testing.T) {
	t.Parallel()
	d, isDead := newDeploymentOfSize(t, "http", 1), make(chan struct{})
	proxy := d.StartProxy([]*harness.Node{startMockNode(t, nil, func(writer http.ResponseWriter, _ *http.Request) {
		socket, _, err := http.NewResponseController(writer).Hijack()
		if assert.NoError(t, err) {
			defer socket.Close()
			assert.NoError(t, packetloss.DropIncomingPackets(socket.(*net.TCPConn)))
			close(isDead)
			<-t.Context().Done()
		}
	})}, "timeout server 5m", "timeout server 1h", "srvtcpka-idle 1s", "srvtcpka-idle 1h")
	socket := d.dialAddress(t, proxy.Address)
	c := &connection{socket, t, bufio.NewReader(socket)}
	c.send(c.formatRequest("PUT", "/tiles/key", formatContentLength(2)) + "x")
	<-isDead
	c.send("x")
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(2*time.Minute)))
	statusLine, err := c.reader.ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, statusLine, " 502 ")
}
