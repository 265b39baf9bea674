package clients_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// burst is a gateway with node TLS, whose first mock node answers no read until release is called.
type burst struct {
	*deployment
	gateway *harness.Gateway
	readers []*bufio.Reader
	release func()
	// handshakeCount has the TLS connections to that node.
	handshakeCount atomic.Int64
	// With hasLostMajority, the node fails its health checks.
	hasLostMajority atomic.Bool
}

// startBurst sends readCount GETs, and returns once all have reached the node.
func startBurst(t *testing.T, readCount int, respond http.HandlerFunc) *burst {
	isReleased := make(chan struct{})
	b := &burst{deployment: newDeploymentOfSize(t, "https", 1), release: sync.OnceFunc(func() { close(isReleased) })}
	settings := b.getServerTLS(t)
	settings.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		b.handshakeCount.Add(1)
		return nil, nil
	}
	var arrivedCount atomic.Int64
	node := startServer(t, settings, func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/-/") {
			arrivedCount.Add(1)
			<-isReleased
			respond(writer, request)
		} else if b.hasLostMajority.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	t.Cleanup(b.release)
	b.gateway = b.startGateway([]string{node.URL})
	b.sendReads(t, readCount)
	harness.WaitUntil(t, "the reads arrive", func() bool { return arrivedCount.Load() >= int64(readCount) })
	return b
}

func (b *burst) sendReads(t *testing.T, readCount int) {
	b.readers = nil
	for index := range readCount {
		socket := b.dialAddress(t, b.gateway.Address)
		require.NoError(t, socket.SetDeadline(time.Now().Add(5*time.Minute)))
		_, err := fmt.Fprintf(socket, "GET /tiles/%d HTTP/1.1\r\nHost: gateway\r\n\r\n", index)
		require.NoError(t, err)
		b.readers = append(b.readers, bufio.NewReader(socket))
	}
}

func (b *burst) requireSuccess(t *testing.T) {
	b.release()
	for index, reader := range b.readers {
		statusLine, err := reader.ReadString('\n')
		require.NoError(t, err, "read %d", index)
		require.Equal(t, "HTTP/1.1 200 OK\r\n", statusLine, "read %d", index)
	}
}

func TestNextBurstReusesTheConnectionsToANodeWithTLS(t *testing.T) {
	t.Parallel()
	const readCount = 1200
	b := startBurst(t, readCount, func(http.ResponseWriter, *http.Request) {})
	b.requireSuccess(t)
	b.handshakeCount.Store(0)
	b.sendReads(t, readCount)
	b.requireSuccess(t)
	require.Less(t, b.handshakeCount.Load(), int64(readCount/2))
}

func TestWaitingReadsSucceedOnceNoNodeIsReady(t *testing.T) {
	t.Parallel()
	b := startBurst(t, 600, func(http.ResponseWriter, *http.Request) {})
	b.hasLostMajority.Store(true)
	b.gateway.WaitUntilCurrent(0)
	b.requireSuccess(t)
}

func TestSlowDownloadsOfABurstBlockNoOtherRead(t *testing.T) {
	t.Parallel()
	startBurst(t, 800, func(writer http.ResponseWriter, request *http.Request) {
		writeInterruptedBody(writer, request, 300<<10, func() { <-t.Context().Done() })
	}).requireSuccess(t)
}
