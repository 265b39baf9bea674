package knownbugs_test

import (
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

func TestWriteWhoseCloseIsLostBeforeTheProxyStaysAbandoned(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	paused, bucket := cluster.Nodes[0], cluster.Nodes[1].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	proxy := cluster.StartProxy([]*harness.Node{paused})
	presigned, err := s3.NewPresignClient(proxy.OpenBucket(bucket.Name).Client).
		PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket.Name, Key: new("tile")})
	require.NoError(t, err)
	request, err := http.NewRequest(http.MethodPut, presigned.URL, strings.NewReader("abandoned"))
	require.NoError(t, err)
	connection, err := net.Dial("tcp", proxy.Address)
	require.NoError(t, err)

	paused.Pause()
	require.NoError(t, request.Write(connection))
	time.Sleep(300 * time.Millisecond) // The client's timeout.
	closeWithoutFIN(t, connection)
	cluster.WaitUntil("a DELETE is acknowledged", func() bool { return bucket.Delete(t.Context(), "tile") == nil })
	paused.Signal(syscall.SIGCONT)
	time.Sleep(3 * time.Second)
	status := bucket.Get(t.Context(), "tile").Status
	xfail.AllowFailure(t, func(t require.TestingT) { require.NotEqual(t, http.StatusOK, status, "the deleted object is back") })
}
