package s3_test

import (
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

func TestFullDisksRefuseOnlyUploads(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	body := makeBody(4096)
	e.putBytes("key", body)
	for _, node := range e.cluster.Nodes {
		node.GetFS().TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 40})
	}
	e.cluster.WaitUntil("an upload is refused", func() bool {
		return e.sendSigned("PUT", "/tiles/other", string(body)).code == "InsufficientStorage"
	})
	e.requireContent("key", body)
	require.Equal(t, http.StatusNoContent, e.sendSigned("DELETE", "/tiles/key", "").status)
}

func TestInternalErrorIsLoggedWithItsRequestID(t *testing.T) {
	t.Parallel()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	t.Cleanup(func() { logFile.Close() })
	e := startEndpoint(t, s3.Options{Logger: slog.New(slog.NewTextHandler(logFile, nil)), IsReady: func() bool { panic("private detail") }})
	failed := e.send(e.newRequest("GET", "/-/ready", ""))
	require.Equal(t, "InternalError", failed.code)
	require.NotContains(t, failed.body, "private detail")
	log, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	require.Regexp(t, "request_id="+failed.header.Get("x-amz-request-id")+".*private detail", string(log))
}

// failingListener returns its errors in order.
type failingListener struct {
	net.Listener
	errors []error
}

func (l *failingListener) Accept() (net.Conn, error) {
	err := l.errors[0]
	l.errors = l.errors[1:]
	return nil, &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", err)}
}

func TestServeSurvivesFileDescriptorShortage(t *testing.T) {
	t.Parallel()
	server, err := s3.NewServer(nil, s3.Options{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	require.ErrorIs(t, server.Serve(&failingListener{errors: []error{syscall.EMFILE, syscall.ENFILE, syscall.EINVAL}}), syscall.EINVAL)
}
