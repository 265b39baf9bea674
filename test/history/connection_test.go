package history

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRemoteCloseWaitsForAFINBehindUnsentBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer server.Close()

	require.NoError(t, client.SetWriteDeadline(time.Now().Add(20*time.Millisecond)))
	for err == nil {
		_, err = client.Write(make([]byte, 1<<20))
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	reader.Go(func() {
		time.Sleep(20 * time.Millisecond)
		_, _ = io.Copy(io.Discard, server)
	})
	require.NoError(t, (&remoteConnection{TCPConn: client.(*net.TCPConn)}).Close())
	require.EqualValues(t, unix.BPF_TCP_CLOSE_WAIT, getTCPState(server.(*net.TCPConn)))
}

func TestAbandonedRequestClosesItsRemoteConnection(t *testing.T) {
	for name, isHTTP2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				cancel()
				<-t.Context().Done()
			}))
			server.EnableHTTP2 = isHTTP2
			server.StartTLS()
			t.Cleanup(server.Close)
			backend := newHTTPBackend(Options{
				Endpoints: []string{server.URL}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
			})
			var connection remoteConnection
			dial := func(_ context.Context, network, address string) (net.Conn, error) {
				dialed, err := net.Dial(network, address)
				connection.TCPConn, _ = dialed.(*net.TCPConn)
				return &connection, err
			}
			backend.client.Transport.(*http.Transport).DialContext = dial

			operation := &Operation{Kind: KindDelete, Bucket: "bucket", Key: "key"}
			backend.Send(ctx, operation, nil)
			require.Contains(t, operation.Error, context.Canceled.Error())
			require.Zero(t, getTCPState(connection.TCPConn))
		})
	}
}
