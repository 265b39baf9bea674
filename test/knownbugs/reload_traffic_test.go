package knownbugs_test

import (
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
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
