package knownbugs_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/internal/admin"
	"plenum/internal/config"
	"plenum/test/harness"
)

// These tests cover the node's estimates of a proxy's delays, on which an upgrade behind the earlier releases' HAProxy relies.

// startProxy returns a proxy that keeps using node, however slow it is. Its threads and its pause detection are unchanged,
// except for replacements.
func startProxy(cluster *harness.Cluster, node *harness.Node, replacements ...string) *harness.Proxy {
	return cluster.StartProxy([]*harness.Node{node}, append(replacements,
		"fall 2", "fall 100000", "timeout connect 200ms", "timeout connect 5m", "timeout http-request 10s", "timeout http-request 5m")...)
}

// endlessPauseWindow keeps a test that waits for the end of refusals from passing through the expiry of the 5 s.
var endlessPauseWindow = []string{"lt 5000", "lt 3600000"}

// pauseProxy returns once every thread of proxy has stopped.
func pauseProxy(t *testing.T, proxy *harness.Proxy) {
	require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGSTOP))
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		if status, err := process.Stat(); err != nil || status.PGRP != proxy.PID { // Other processes may have ended.
			continue
		}
		threads, err := procfs.AllThreads(process.PID)
		require.NoError(t, err)
		for _, thread := range threads {
			harness.WaitUntil(t, "a thread of the proxy stops", func() bool {
				status, err := thread.Stat()
				require.NoError(t, err)
				return status.State == "T"
			})
		}
	}
}

// preparePut returns a new connection to proxy, and the text of a PUT of key for it.
func preparePut(t *testing.T, proxy *harness.Proxy, key string, size int) (net.Conn, []byte) {
	presigned, err := s3.NewPresignClient(proxy.OpenBucket("tiles").Client).
		PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new("tiles"), Key: &key})
	require.NoError(t, err)
	request, err := http.NewRequest(http.MethodPut, presigned.URL, bytes.NewReader(make([]byte, size)))
	require.NoError(t, err)
	var text bytes.Buffer
	require.NoError(t, request.Write(&text))
	connection, err := net.Dial("tcp", proxy.Address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection, text.Bytes()
}

func sendText(t *testing.T, connection net.Conn, text []byte) {
	_, err := connection.Write(text)
	require.NoError(t, err)
}

func readStatus(t *testing.T, connection net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// waitForUnreadRequest returns once a socket of node holds more input than a health check has.
func waitForUnreadRequest(t *testing.T, node *harness.Node) {
	port := uint64(netip.MustParseAddrPort(node.Config.S3.Listen).Port())
	files, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	harness.WaitUntil(t, "the request reaches the node's socket", func() bool {
		sockets, err := files.NetTCP() //nolint:staticcheck // Its replacement would add a dependency for this one call.
		require.NoError(t, err)
		for _, socket := range sockets {
			if socket.LocalPort == port && socket.St == unix.BPF_TCP_ESTABLISHED && socket.RxQueue > 200 {
				return true
			}
		}
		return false
	})
}

func TestWriteWhoseCloseIsLostBeforeTheProxyStaysAbandoned(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	paused, bucket := cluster.Nodes[0], cluster.Nodes[1].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	connection, request := preparePut(t, startProxy(cluster, paused), "tile", 9)

	paused.Pause()
	sendText(t, connection, request)
	waitForUnreadRequest(t, paused)
	time.Sleep(300 * time.Millisecond) // The client's timeout.
	harness.CloseWithoutFIN(t, connection)
	cluster.WaitUntil("a DELETE is acknowledged", func() bool { return bucket.Delete(t.Context(), "tile") == nil })
	paused.Signal(syscall.SIGCONT)
	time.Sleep(3 * time.Second)
	require.NotEqual(t, http.StatusOK, bucket.Get(t.Context(), "tile").Status, "the deleted object is back")
}

// The following clients stay connected. To the proxy that is the same as a close that is lost, or behind a second stall.

func TestLargeWriteThatWaitedInAPausedNodeReplacesNoLaterWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	paused, bucket := cluster.Nodes[0], cluster.Nodes[1].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	connection, request := preparePut(t, startProxy(cluster, paused), "tile", 1<<20)

	paused.Pause()
	go func() { _, _ = connection.Write(request) }() // readStatus reports a failure.
	waitForUnreadRequest(t, paused)
	time.Sleep(300 * time.Millisecond)
	cluster.WaitUntil("a DELETE is acknowledged", func() bool { return bucket.Delete(t.Context(), "tile") == nil })
	paused.Signal(syscall.SIGCONT)
	require.NotEqual(t, http.StatusOK, readStatus(t, connection))
}

func TestWriteThatWaitedInAPausedProxyReplacesNoLaterWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	bucket := cluster.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	require.NoError(t, bucket.Put(t.Context(), "unchanged", nil))
	proxy := startProxy(cluster, cluster.Nodes[0])
	time.Sleep(time.Second) // The proxy's timer starts.

	pauseProxy(t, proxy)
	time.Sleep(time.Second)
	deleted, deletedRequest := preparePut(t, proxy, "deleted", 9)
	sendText(t, deleted, deletedRequest)
	unchanged, unchangedRequest := preparePut(t, proxy, "unchanged", 9)
	sendText(t, unchanged, unchangedRequest)
	time.Sleep(300 * time.Millisecond)
	require.NoError(t, bucket.Delete(t.Context(), "deleted"))
	time.Sleep(10 * time.Millisecond) // The proxy's clock has a precision of 1 ms.
	require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGCONT))

	require.Equal(t, http.StatusServiceUnavailable, readStatus(t, deleted))
	require.Equal(t, http.StatusOK, readStatus(t, unchanged))
	require.Equal(t, http.StatusNotFound, bucket.Get(t.Context(), "deleted").Status)
	sendText(t, deleted, deletedRequest)
	require.Equal(t, http.StatusOK, readStatus(t, deleted), "a retry")
}

// requireOverwriteAfterPause overwrites a key that was written during a pause of a proxy with clientCount other clients.
func requireOverwriteAfterPause(t *testing.T, clientCount int) {
	proxy, bucket := startLoadedProxy(t, clientCount, endlessPauseWindow...)
	pauseProxy(t, proxy)
	time.Sleep(time.Second)
	require.NoError(t, bucket.Put(t.Context(), "tile", nil))
	require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGCONT))
	harness.WaitUntil(t, "the proxy has noticed that its accept queue is empty", func() bool {
		connection, request := preparePut(t, proxy, "tile", 9)
		sendText(t, connection, request)
		return readStatus(t, connection) == http.StatusOK
	})
}

func TestOverwriteOnANewConnectionSucceedsAfterAPauseOfTheProxy(t *testing.T) {
	t.Parallel()
	requireOverwriteAfterPause(t, 0)
}

func TestBusyProxyNoticesAnEmptyAcceptQueueAfterAPause(t *testing.T) {
	t.Parallel()
	requireOverwriteAfterPause(t, busyClientCount)
}

func TestProxyForgetsAPauseThatEndsInTheFuture(t *testing.T) {
	t.Parallel()
	hasDelayHeader := make(chan bool, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			hasDelayHeader <- request.Header.Get("X-Proxy-Delayed") != ""
		}
	}))
	t.Cleanup(server.Close)
	// This is the state that a pause and a backward step of the clock leave.
	proxy := startProxy(harness.NewCluster(t, harness.Options{Size: 1}),
		&harness.Node{Config: &config.Config{S3: config.S3{Listen: server.Listener.Addr().String()}}},
		"    tune.bufsize", fmt.Sprintf("    set-var proc.last_resume int(%d)\n    tune.bufsize", time.Now().Add(time.Hour).UnixMilli()))
	harness.WaitUntil(t, "a write has no X-Proxy-Delayed", func() bool {
		connection, request := preparePut(t, proxy, "tile", 9)
		sendText(t, connection, request)
		return readStatus(t, connection) == http.StatusOK && !<-hasDelayHeader
	})
}

func TestWriteThatWaitedInAPausedProxyRevivesNoPurgedKey(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 1, Configure: func(node *harness.Node) {
		node.Config.Repair.TombstoneGrace.Duration = 100 * time.Millisecond
	}})
	bucket := cluster.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	require.NoError(t, bucket.Put(t.Context(), "tile", nil))
	proxy := startProxy(cluster, cluster.Nodes[0])
	time.Sleep(time.Second) // The proxy's timer starts.

	pauseProxy(t, proxy)
	time.Sleep(time.Second)
	connection, request := preparePut(t, proxy, "tile", 9)
	sendText(t, connection, request)
	require.NoError(t, bucket.Delete(t.Context(), "tile"))
	cluster.WaitForStatus("the tombstone is purged", func(status, _ *admin.NodeStatus) bool {
		return status.ObjectCount == 0 && status.TombstoneCount == 0
	})
	require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGCONT))
	require.Equal(t, http.StatusServiceUnavailable, readStatus(t, connection))
	require.Equal(t, http.StatusNotFound, bucket.Get(t.Context(), "tile").Status)
}

func TestSlowWriteOfANewKeySucceedsAfterThePurgeOfAnotherKey(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 1, Configure: func(node *harness.Node) {
		node.Config.Repair.TombstoneGrace.Duration = 100 * time.Millisecond
	}})
	node, bucket := cluster.Nodes[0], cluster.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	// The node sends 100 Continue once it has begun the request, and before the last query of a large body.
	unused, request := preparePut(t, startProxy(cluster, node), "tile", 16<<20)
	unused.Close()
	headers, body, _ := bytes.Cut(request, []byte("\r\n\r\n"))
	connection, err := net.Dial("tcp", node.Config.S3.Listen)
	require.NoError(t, err)
	defer connection.Close()
	sendText(t, connection, fmt.Appendf(nil, "%s\r\nX-Forwarded-For: 127.0.0.1\r\nExpect: 100-continue\r\n\r\n", headers))
	require.Equal(t, http.StatusContinue, readStatus(t, connection))
	purgeContext, signalPurge := context.WithCancel(t.Context())
	defer signalPurge()
	go func() {
		for chunk := range slices.Chunk(body, 64<<10) { // Each chunk restarts the node's transfer timeout.
			_, _ = connection.Write(chunk) // readStatus reports a failure.
			if purgeContext.Err() == nil {
				time.Sleep(time.Second)
			}
		}
	}()

	node.Pause() // Afterwards the whole request counts as waiting.
	time.Sleep(time.Second)
	node.Signal(syscall.SIGCONT)
	cluster.WaitUntil("a PUT is acknowledged", func() bool { return bucket.Put(t.Context(), "other", nil) == nil })
	require.NoError(t, bucket.Delete(t.Context(), "other"))
	cluster.WaitForStatus("the tombstone is purged", func(status, _ *admin.NodeStatus) bool {
		return status.ObjectCount == 0 && status.TombstoneCount == 0
	})
	signalPurge()
	require.Equal(t, http.StatusOK, readStatus(t, connection))
}

// startConnectionLoad keeps clientCount clients opening one connection to proxy after another, until the test ends.
func startConnectionLoad(t *testing.T, proxy *harness.Proxy, clientCount int) {
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for range clientCount {
		clients.Go(func() {
			for t.Context().Err() == nil {
				if connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", proxy.Address); err == nil {
					stop := context.AfterFunc(t.Context(), func() { connection.Close() })
					_, _ = io.WriteString(connection, "invalid\r\n\r\n") // The proxy itself responds and closes.
					_, _ = io.Copy(io.Discard, connection)               // Only the load matters.
					stop()
					connection.Close()
				}
			}
		})
	}
}

// busyClientCount clients of startConnectionLoad open thousands of connections a second.
const busyClientCount = 3

// startLoadedProxy returns a proxy with the connection load of clientCount clients, and a bucket that bypasses it.
func startLoadedProxy(t *testing.T, clientCount int, replacements ...string) (*harness.Proxy, harness.Bucket) {
	cluster := harness.NewCluster(t, harness.Options{Size: 1})
	bucket := cluster.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	proxy := startProxy(cluster, cluster.Nodes[0], replacements...)
	startConnectionLoad(t, proxy, clientCount)
	time.Sleep(time.Second) // The proxy's timer starts.
	return proxy, bucket
}

// Some pauses stop the proxy within a polling loop that still has to accept connections.
func TestWriteThatWaitedInABusyPausedProxyReplacesNoLaterWrite(t *testing.T) {
	t.Parallel()
	proxy, bucket := startLoadedProxy(t, busyClientCount)
	for range 4 {
		time.Sleep(200 * time.Millisecond)
		pauseProxy(t, proxy)
		var connections []net.Conn
		for range 8 {
			connection, request := preparePut(t, proxy, "tile", 9)
			sendText(t, connection, request)
			connections = append(connections, connection)
		}
		time.Sleep(600 * time.Millisecond)
		require.NoError(t, bucket.Delete(t.Context(), "tile"))
		time.Sleep(600 * time.Millisecond) // This exceeds the node's allowance for the proxy's backlog.
		require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGCONT))
		for _, connection := range connections {
			require.Equal(t, http.StatusServiceUnavailable, readStatus(t, connection))
		}
	}
}

// To the node, a write that is held behind the proxy is the same as one that a stopped thread forwards with its cached time.
func TestWriteThatIsHeldBehindTheProxyReplacesNoLaterWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 1})
	node, bucket := cluster.Nodes[0], cluster.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.Config.S3.Listen})
	var isHeld atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			request.Header["X-Forwarded-For"] = nil // The relay then adds none.
		} else if isHeld.CompareAndSwap(false, true) {
			time.Sleep(time.Second)
			assert.NoError(t, bucket.Delete(t.Context(), "tile"))
		}
		relay.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	proxy := startProxy(cluster, &harness.Node{Config: &config.Config{S3: config.S3{Listen: server.Listener.Addr().String()}}})
	time.Sleep(time.Second) // The proxy's timer starts.

	connection, request := preparePut(t, proxy, "tile", 9)
	sendText(t, connection, request)
	require.Equal(t, http.StatusServiceUnavailable, readStatus(t, connection))
	require.Equal(t, http.StatusNotFound, bucket.Get(t.Context(), "tile").Status)
}

func TestWriteWhoseBodyWaitedInAPausedProxyReplacesNoLaterWrite(t *testing.T) {
	t.Parallel()
	const size = 1000
	for _, heldBytes := range []int{size, size / 2} {
		proxy, bucket := startLoadedProxy(t, 0)
		connection, request := preparePut(t, proxy, "tile", size)
		sendText(t, connection, request[:len(request)-heldBytes])
		time.Sleep(300 * time.Millisecond) // The proxy forwards that part.
		pauseProxy(t, proxy)
		sendText(t, connection, request[len(request)-heldBytes:])
		time.Sleep(time.Second)
		require.NoError(t, bucket.Delete(t.Context(), "tile"))
		require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGCONT))
		require.Equal(t, http.StatusServiceUnavailable, readStatus(t, connection), "%d bytes were held", heldBytes)
	}
}
