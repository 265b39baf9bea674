package knownbugs_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
	"plenum/test/xfail"
)

// getNewestWorkerID returns the PID of the child of proxy that started last, or 0 without one.
func getNewestWorkerID(t *testing.T, proxy *harness.Proxy) int {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	var newest procfs.ProcStat
	for _, process := range processes {
		if status, err := process.Stat(); err == nil && status.PPID == proxy.PID && status.Starttime >= newest.Starttime {
			newest = status
		}
	}
	return newest.PID
}

// reloadProxy acts as `systemctl reload haproxy`, and returns once the new worker process exists.
func reloadProxy(t *testing.T, proxy *harness.Proxy) {
	previousID := getNewestWorkerID(t, proxy)
	var signalTime time.Time
	harness.WaitUntil(t, "the proxy starts a new worker", func() bool {
		if id := getNewestWorkerID(t, proxy); id != 0 && id != previousID {
			return true
		}
		if time.Since(signalTime) > 5*time.Second { // The master ignores the signal while it starts.
			require.NoError(t, syscall.Kill(proxy.PID, syscall.SIGUSR2))
			signalTime = time.Now()
		}
		return false
	})
}

// The result depends on the version of HAProxy, and on the socket buffers of the kernel.
func TestProxyReloadTruncatesNoDownload(t *testing.T) {
	t.Parallel()
	const stepBytes, maxBytes = 8 << 10, 400 << 10
	// With this send buffer, some of the sizes exceed the capacity of the sockets by less than tune.bufsize.
	proxy, bucket := startLoadedProxy(t, 0, "\nglobal\n", "\nglobal\n    tune.sndbuf.client 32768\n")
	require.NoError(t, bucket.Put(t.Context(), "tile", make([]byte, maxBytes)))
	presigned, err := s3.NewPresignClient(proxy.OpenBucket("tiles").Client).
		PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: new("tiles"), Key: new("tile")})
	require.NoError(t, err)
	bodiesBySize := map[int]io.Reader{}
	for size := stepBytes; size <= maxBytes; size += stepBytes {
		connection, err := net.Dial("tcp", proxy.Address)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		request, err := http.NewRequest(http.MethodGet, presigned.URL, nil)
		require.NoError(t, err)
		request.Header.Set("Range", fmt.Sprint("bytes=0-", size-1))
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusPartialContent, response.StatusCode)
		bodiesBySize[size] = response.Body
	}
	time.Sleep(500 * time.Millisecond) // The socket buffers fill.
	reloadProxy(t, proxy)
	time.Sleep(time.Second) // The previous worker closes its idle connections.
	xfail.AllowFailure(t, func(t require.TestingT) {
		for size, body := range bodiesBySize {
			receivedBytes, err := io.Copy(io.Discard, body)
			require.NoError(t, err, "after %d of %d bytes", receivedBytes, size)
		}
	})
}

// The second PUT stands for one that crosses the close of its connection. The result depends on the version of HAProxy.
func TestProxyReloadFailsNoWriteOnAReusedConnection(t *testing.T) {
	t.Parallel()
	proxy, _ := startLoadedProxy(t, 0)
	connection, request := preparePut(t, proxy, "tile", 1000)
	sendText(t, connection, request)
	require.Equal(t, http.StatusOK, readStatus(t, connection))
	reloadProxy(t, proxy)
	time.Sleep(time.Second) // The previous worker closes its idle connections.
	xfail.AllowFailure(t, func(t require.TestingT) {
		_, err := connection.Write(request)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
	})
}

// startUploadBeforeReload sends a PUT of the key "tile" to proxy, waits until a node requests its body, and reloads proxy.
// It returns the connection and the unsent body.
func startUploadBeforeReload(t *testing.T, proxy *harness.Proxy) (net.Conn, []byte) {
	const size = 1000
	connection, request := preparePut(t, proxy, "tile", size)
	sendText(t, connection, request[:len(request)-size-len("\r\n")])
	sendText(t, connection, []byte("Expect: 100-continue\r\n\r\n"))
	require.Equal(t, http.StatusContinue, readStatus(t, connection))
	reloadProxy(t, proxy)
	time.Sleep(time.Second) // The health checks of the previous worker end.
	return connection, make([]byte, size)
}

func TestSlowOverwriteSucceedsAfterAProxyReload(t *testing.T) {
	t.Parallel()
	proxy, bucket := startLoadedProxy(t, 0)
	connection, body := startUploadBeforeReload(t, proxy)
	require.NoError(t, bucket.Put(t.Context(), "tile", []byte("other writer")))
	sendText(t, connection, body)
	status := readStatus(t, connection)
	xfail.AllowFailure(t, func(t require.TestingT) { require.Equal(t, http.StatusOK, status) })
}

// The node receives the same input as in TestSlowOverwriteSucceedsAfterAProxyReload. A fix for that must keep this refusal.
func TestWriteWhoseBodyWaitedInAReloadedPausedProxyReplacesNoLaterWrite(t *testing.T) {
	t.Parallel()
	proxy, bucket := startLoadedProxy(t, 0)
	connection, body := startUploadBeforeReload(t, proxy)
	pauseProxy(t, proxy)
	sendText(t, connection, body)
	time.Sleep(time.Second)
	require.NoError(t, bucket.Delete(t.Context(), "tile"))
	require.NoError(t, syscall.Kill(-proxy.PID, syscall.SIGCONT))
	require.Equal(t, http.StatusServiceUnavailable, readStatus(t, connection))
}

// The result depends on whether a write reaches the new worker before its first check of the frozen node has failed.
func TestReloadedProxySendsNoWriteToAFrozenNode(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	require.NoError(t, cluster.Nodes[0].OpenBucket("tiles").Create(t.Context()))
	proxy := cluster.StartProxy(cluster.Nodes)
	cluster.Nodes[2].Pause()
	time.Sleep(2 * time.Second) // The checks of that node fail.
	reloadProxy(t, proxy)
	var connections []net.Conn
	for index := range 20 {
		connection, request := preparePut(t, proxy, fmt.Sprint("tile-", index), 9)
		sendText(t, connection, request)
		connections = append(connections, connection)
		time.Sleep(20 * time.Millisecond)
	}
	xfail.AllowFailure(t, func(t require.TestingT) {
		for index, connection := range connections {
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(10*time.Second)))
			_, err := connection.Read(make([]byte, 1))
			require.NoError(t, err, "response to write %d", index)
		}
	})
}
