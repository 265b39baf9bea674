package clients_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewayQueuesNoReadBehindOpenDownloads(t *testing.T) {
	t.Parallel()
	const downloadCount = 600
	d := newDeploymentOfSize(t, "https", 1)
	gateway := d.startMockedGateway(t, 1, func(writer http.ResponseWriter, request *http.Request) {
		writeInterruptedBody(writer, request, 300<<10, func() { <-t.Context().Done() })
	})
	for index := range downloadCount {
		socket := d.dialAddress(t, gateway.Address)
		_, err := fmt.Fprintf(socket, "GET /tiles/%d HTTP/1.1\r\nHost: gateway\r\n\r\n", index)
		require.NoError(t, err)
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(30*time.Second)))
		statusLine, err := bufio.NewReader(socket).ReadString('\n')
		require.NoError(t, err, "with %d open downloads", index)
		require.Equal(t, "HTTP/1.1 200 OK\r\n", statusLine)
	}
}

// The sizes range from below to above the capacity of the sockets. Neither a timeout nor a restart may drop the last bytes.
func TestGatewayDeliversTheLastBytesToAFullSocket(t *testing.T) {
	t.Parallel()
	const stepBytes, maxBytes = 16 << 10, 1 << 20
	d := newDeploymentOfSize(t, "http", 1)
	gateway := d.startMockedGateway(t, 1, func(writer http.ResponseWriter, request *http.Request) {
		size, _ := strconv.Atoi(path.Base(request.URL.Path))
		writeInterruptedBody(writer, request, size, func() {})
	}, "--idle-timeout=1s")
	socketsBySize := map[int]net.Conn{}
	for size := stepBytes; size <= maxBytes; size += stepBytes {
		socketsBySize[size] = d.dialAddress(t, gateway.Address)
		_, err := fmt.Fprintf(socketsBySize[size], "GET /tiles/%d HTTP/1.1\r\nHost: gateway\r\n\r\n", size)
		require.NoError(t, err)
	}
	time.Sleep(500 * time.Millisecond) // The socket buffers fill.
	gateway.Restart()
	time.Sleep(13 * time.Second) // Longer than the timeout for the headers of a request.
	for size, socket := range socketsBySize {
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err)
		receivedBytes, err := io.Copy(io.Discard, response.Body)
		response.Body.Close()
		require.NoError(t, err, "after %d of %d bytes", receivedBytes, size)
		require.EqualValues(t, size, receivedBytes)
	}
}
