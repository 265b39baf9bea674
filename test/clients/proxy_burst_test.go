package clients_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// maxUnqueuedReads and queueConnectionCount are the limits of deploy/haproxy.cfg with node TLS.
const maxUnqueuedReads, queueConnectionCount = 200, 224

// burst is a proxy with node TLS, whose mock node answers no read until release is called.
type burst struct {
	readers []*bufio.Reader
	release func()
	proxy   *harness.Proxy
	// connections has the client address of each connection that has brought a read to the node.
	connections sync.Map
	// Once hasLostMajority is set, the node fails the proxy's readiness checks, and counts them.
	hasLostMajority  atomic.Bool
	failedCheckCount atomic.Int64
}

// startBurst sends readCount GETs, and returns once those that the proxy admits have reached the node.
// With its settings no timeout expires, however slow the machine is, and the proxy uses over half of its open files.
// replacements are as for StartProxy, and take precedence.
func startBurst(t *testing.T, readCount int, respond http.HandlerFunc, replacements ...string) *burst {
	d, isReleased := newDeploymentOfSize(t, "https", 1), make(chan struct{})
	certificate, err := tls.LoadX509KeyPair(d.authority.serverCertificatePath, d.authority.serverKeyPath)
	require.NoError(t, err)
	b := &burst{release: sync.OnceFunc(func() { close(isReleased) })}
	var arrivedCount atomic.Int64
	node := startMockNode(t, &tls.Config{Certificates: []tls.Certificate{certificate}}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/current" {
			if b.hasLostMajority.Load() {
				b.failedCheckCount.Add(1)
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			return
		}
		b.connections.Store(request.RemoteAddr, nil)
		arrivedCount.Add(1)
		<-isReleased
		respond(writer, request)
	})
	t.Cleanup(b.release)
	replacements = append(replacements, "/-/current", "/current", "fall 3", "fall 100000",
		"    tune.bufsize", fmt.Sprintf("    maxconn %d\n    nbthread 1\n    tune.bufsize", 3*readCount))
	for _, setting := range []string{
		"timeout connect 600ms", "timeout connect 2s", "inspect-delay 600ms", "inspect-delay 2s",
		"timeout server 5s", "timeout server 60s", "timeout queue 60s", "timeout http-request 10s", "tcp-ut 5s",
	} {
		replacements = append(replacements, setting, setting[:strings.LastIndex(setting, " ")]+" 1h")
	}
	b.proxy = d.startProxy(t, []*harness.Node{node}, replacements...)
	var socket net.Conn
	for index := range readCount {
		socket = d.dialAddress(t, b.proxy.Address)
		require.NoError(t, socket.SetDeadline(time.Now().Add(5*time.Minute)))
		_, err := fmt.Fprintf(socket, "GET /tiles/%d HTTP/1.1\r\nHost: proxy\r\n\r\n", index)
		require.NoError(t, err)
		b.readers = append(b.readers, bufio.NewReader(socket))
	}
	harness.WaitUntil(t, "the admitted reads arrive", func() bool { return arrivedCount.Load() >= maxUnqueuedReads+queueConnectionCount })
	return b
}

func (b *burst) countConnections() (count int) {
	for range b.connections.Range {
		count++
	}
	return count
}

func (b *burst) requireSuccess(t *testing.T) {
	b.release()
	for index, reader := range b.readers {
		statusLine, err := reader.ReadString('\n')
		require.NoError(t, err, "read %d", index)
		require.Equal(t, "HTTP/1.1 200 OK\r\n", statusLine, "read %d", index)
	}
}

func TestBurstReusesItsConnectionsBehindTheProxyWithNodeTLS(t *testing.T) {
	t.Parallel()
	const readCount = 1200
	b := startBurst(t, readCount, func(http.ResponseWriter, *http.Request) {})
	b.requireSuccess(t)
	// A read that was still on its way at the release may have opened another.
	require.Less(t, b.countConnections(), readCount/2)
}

func TestIdleConnectionsOfABurstLeaveTheProxyOpenFiles(t *testing.T) {
	t.Parallel()
	const readCount, maxIdleCount, otherFileCount = 800, 7 * 64, 100
	// The reads take the path of listings, which have no queue.
	b := startBurst(t, readCount, func(http.ResponseWriter, *http.Request) {}, "METH_GET !is_listing ||", "")
	harness.WaitUntil(t, "all reads arrive", func() bool { return b.countConnections() >= readCount })
	b.requireSuccess(t)
	workerID, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", b.proxy.PID))
	require.NoError(t, err)
	harness.WaitUntil(t, "the proxy closes its excess connections", func() bool {
		files, err := os.ReadDir(fmt.Sprintf("/proc/%s/fd", strings.TrimSpace(string(workerID))))
		require.NoError(t, err)
		return len(files) <= readCount+maxIdleCount+otherFileCount
	})
}

func TestQueuedReadsReachALiveNodeOnceNoNodeIsReady(t *testing.T) {
	t.Parallel()
	// The connect timeout of a check is its interval. Only the checks of ready_nodes may take a server down.
	b := startBurst(t, 600, func(http.ResponseWriter, *http.Request) {},
		"fall 3", "fall 3", "inter 250ms", "inter 2s", "default-server inter 2s", "default-server inter 1h", "timeout connect 5s", "timeout connect 1h",
		"timeout check 1s", "timeout check 1h")
	b.hasLostMajority.Store(true)
	harness.WaitUntil(t, "each of the seven servers has failed four checks", func() bool { return b.failedCheckCount.Load() >= 7*4 })
	b.requireSuccess(t)
}

func TestSlowDownloadsOfABurstDoNotBlockTheProxysQueue(t *testing.T) {
	t.Parallel()
	startBurst(t, 800, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", "1000000")
		_ = http.NewResponseController(writer).Flush()
		<-t.Context().Done()
	}).requireSuccess(t)
}
