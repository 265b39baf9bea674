package clients_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

func TestProxyQueuesNoReadBehindOpenDownloads(t *testing.T) {
	t.Parallel()
	const downloadCount = 600
	d := newDeploymentOfSize(t, "https", 1)
	certificate, err := tls.LoadX509KeyPair(d.authority.serverCertificatePath, d.authority.serverKeyPath)
	require.NoError(t, err)
	node := startMockNode(t, &tls.Config{Certificates: []tls.Certificate{certificate}}, func(writer http.ResponseWriter, _ *http.Request) {
		writeInterruptedBody(writer, 2, func() { <-t.Context().Done() })
	})
	// With these timeouts no download ends, and a read that enters a queue stays there.
	proxy := d.startProxy(t, []*harness.Node{node}, "timeout server 5s", "timeout server 1h\n    timeout queue 1h")
	for index := range downloadCount {
		socket := d.dialAddress(t, proxy.Address)
		_, err := fmt.Fprintf(socket, "GET /tiles/%d HTTP/1.1\r\nHost: proxy\r\n\r\n", index)
		require.NoError(t, err)
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(30*time.Second)))
		statusLine, err := bufio.NewReader(socket).ReadString('\n')
		require.NoError(t, err, "with %d open downloads", index)
		require.Equal(t, "HTTP/1.1 200 OK\r\n", statusLine)
	}
}

// HAProxy ends a stream once its last bytes are in the output buffer, and then applies the keep-alive timeout.
func TestProxyDeliversTheLastBytesToAFullSocket(t *testing.T) {
	t.Parallel()
	const stepBytes, maxBytes = 8 << 10, 400 << 10
	d := newDeploymentOfSize(t, "http", 1)
	node := startMockNode(t, nil, func(writer http.ResponseWriter, request *http.Request) {
		size, _ := strconv.Atoi(path.Base(request.URL.Path))
		writeInterruptedBody(writer, size, func() {})
	})
	// With this send buffer, some of the sizes exceed the capacity of the sockets by less than tune.bufsize.
	proxy := d.startProxy(t, []*harness.Node{node}, "\nglobal\n", "\nglobal\n    tune.sndbuf.client 32768\n")
	socketsBySize := map[int]net.Conn{}
	for size := stepBytes; size <= maxBytes; size += stepBytes {
		socketsBySize[size] = d.dialAddress(t, proxy.Address)
		_, err := fmt.Fprintf(socketsBySize[size], "GET /tiles/%d HTTP/1.1\r\nHost: proxy\r\n\r\n", size)
		require.NoError(t, err)
	}
	time.Sleep(13 * time.Second) // Longer than "timeout http-request".
	for size, socket := range socketsBySize {
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err)
		receivedBytes, err := io.Copy(io.Discard, response.Body)
		response.Body.Close()
		require.NoError(t, err, "after %d of %d bytes", receivedBytes, size)
		require.EqualValues(t, size, receivedBytes)
	}
}
