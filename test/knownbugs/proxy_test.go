package knownbugs_test

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/internal/admin"
	"plenum/test/harness"
	"plenum/test/xfail"
)

// closeWithoutFIN closes connection as if the network had lost its FIN.
func closeWithoutFIN(t *testing.T, connection net.Conn) {
	defer connection.Close()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	}))
	if err != nil {
		harness.ReportMissingTool(t, "cannot set TCP_REPAIR: %v", err)
	}
}

// startProxy returns a proxy that keeps using node, however slow it is. Its timer cannot overtake a descheduled thread, and
// it marks writes for an hour after a pause.
func startProxy(cluster *harness.Cluster, node *harness.Node) *harness.Proxy {
	return cluster.StartProxy([]*harness.Node{node}, "    tune.bufsize", "    nbthread 1\n    tune.bufsize", "lt 5000", "lt 3600000",
		"fall 2", "fall 100000", "timeout connect 200ms", "timeout connect 5m", "timeout http-request 10s", "timeout http-request 5m")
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
	closeWithoutFIN(t, connection)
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

	require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGSTOP))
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

func TestOverwriteOnANewConnectionSucceedsAfterAPauseOfTheProxy(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 1})
	bucket := cluster.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	proxy := startProxy(cluster, cluster.Nodes[0])
	time.Sleep(time.Second) // The proxy's timer starts.

	require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGSTOP))
	time.Sleep(time.Second)
	require.NoError(t, bucket.Put(t.Context(), "tile", nil))
	require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGCONT))
	harness.WaitUntil(t, "the proxy has noticed that its accept queue is empty", func() bool {
		connection, request := preparePut(t, proxy, "tile", 9)
		sendText(t, connection, request)
		return readStatus(t, connection) == http.StatusOK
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

	require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGSTOP))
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

func TestWriteThatIsLateAtTheProxyStaysAbandoned(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 1})
	bucket := cluster.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	connection, request := preparePut(t, startProxy(cluster, cluster.Nodes[0]), "tile", 9)

	// The client has timed out and deleted the key when the network delivers its request, without its FIN.
	require.NoError(t, bucket.Delete(t.Context(), "tile"))
	sendText(t, connection, request)
	closeWithoutFIN(t, connection)
	time.Sleep(3 * time.Second)
	status := bucket.Get(t.Context(), "tile").Status
	xfail.AllowFailure(t, func(t require.TestingT) { require.NotEqual(t, http.StatusOK, status, "the deleted object is back") })
}
