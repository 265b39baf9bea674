package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/connections"
	"plenum/test/packetloss"
)

func connectSockets(t *testing.T) (client *net.TCPConn, server *socket) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	table := connections.NewTable(connections.Options{Limit: 1})
	accepted, err := socketListener{table.LimitListener(listener)}.Accept()
	require.NoError(t, err)
	server = getSocket(accepted)
	t.Cleanup(func() {
		client.Close()
		server.Close()
	})
	return client, server
}

func TestDisconnectIsDetectedWithoutReading(t *testing.T) {
	t.Parallel()
	for name, disconnect := range map[string]func(client *net.TCPConn, server net.Conn){
		"close":      func(client *net.TCPConn, _ net.Conn) { client.Close() },
		"half-close": func(client *net.TCPConn, _ net.Conn) { _ = client.CloseWrite() },
		"eviction":   func(_ *net.TCPConn, server net.Conn) { server.Close() },
		"reset": func(client *net.TCPConn, _ net.Conn) {
			_ = client.SetLinger(0)
			client.Close()
		},
		"close behind unread input": func(client *net.TCPConn, _ net.Conn) {
			_ = client.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
			_, _ = client.Write(make([]byte, 32<<20))
			client.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			client, server := connectSockets(t)
			c := newHTTP1Call(server)
			require.False(t, c.isClientDisconnected(allowWait))
			_, err := client.Write([]byte("GET / HTTP/1.1\r\n"))
			require.NoError(t, err)
			require.False(t, c.isClientDisconnected(allowWait), "a pipelined request")
			// Unread probes would turn a close into a reset.
			_, err = io.ReadFull(client, make([]byte, c.probeBytes))
			require.NoError(t, err)
			disconnect(client, server)
			require.Eventually(t, func() bool { return c.isClientDisconnected(allowWait) }, time.Minute, time.Millisecond)
			require.True(t, newHTTP1Call(getSocket(tls.Server(server, nil))).isClientDisconnected(allowWait))
		})
	}
}

// newHTTP1Call returns a request that is old enough to be delayed.
func newHTTP1Call(server *socket) *http1Call {
	return &http1Call{call: call{socket: server, server: &Server{options: Options{TransferTimeout: time.Minute}}}, connection: server}
}

func allowWait(time.Duration) bool { return true }

func TestLostCloseIsDetected(t *testing.T) {
	t.Parallel()
	client, server := connectSockets(t)
	c := newHTTP1Call(server)
	c.startTime = time.Now()
	require.NoError(t, packetloss.DropIncomingPackets(server.tcp))
	client.Close()
	require.True(t, c.isClientDisconnected(allowWait))
}

func TestIgnoredBodyAbandonsOnlyDelayedWrites(t *testing.T) {
	t.Parallel()
	client, server := connectSockets(t)
	_, err := client.Write(make([]byte, minReceiveWindowBytes))
	require.NoError(t, err)
	c := newHTTP1Call(server)
	c.expectsBody.Store(true)
	require.Eventually(t, func() bool { unreadBytes, _ := server.poll(); return unreadBytes == minReceiveWindowBytes }, time.Minute, time.Millisecond)
	require.True(t, c.isClientDisconnected(allowWait))
	c.startTime = time.Now().Add(time.Hour)
	require.False(t, c.isClientDisconnected(allowWait))
}

func TestProbeFailsWithoutAcknowledgement(t *testing.T) {
	t.Parallel()
	_, server := connectSockets(t)
	c := newHTTP1Call(server)
	require.False(t, c.isClientDisconnected(allowWait))
	// This exceeds the receive window of the client, which does not read, and fits in the send buffer.
	require.NoError(t, server.tcp.SetWriteBuffer(maxUnsentBytes))
	require.NoError(t, server.SetWriteDeadline(time.Now().Add(time.Minute)))
	_, err := server.Write(make([]byte, 256<<10))
	require.NoError(t, err)
	require.True(t, c.isClientDisconnected(allowWait))
}

// handlerFunc is a Handler whose responses have one chunk.
type handlerFunc func(*Request) Response

func (f handlerFunc) HandleRequest(request *Request) Response { return f(request) }
func (handlerFunc) GetNextChunk() ([]byte, error)             { return nil, io.ErrUnexpectedEOF }
func (handlerFunc) ReleaseBuffer([]byte) bool                 { return false }
func (handlerFunc) Release()                                  {}

func TestResponseIsValidAfterAnyNumberOfProbes(t *testing.T) {
	t.Parallel()
	s := startTLSServerWithHandler(t, handlerFunc(func(request *Request) Response {
		var body []byte
		for _, step := range request.Target[1:] {
			if step == 'p' {
				assert.False(t, request.IsDisconnected(allowWait))
			} else {
				body, _ = io.ReadAll(request.Body)
			}
		}
		return Response{Status: http.StatusOK, ContentLength: int64(len(body)), Chunk: body}
	}))
	for _, isHTTP2 := range []bool{false, true} {
		client := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: isHTTP2, ExpectContinueTimeout: time.Minute}
		for _, header := range []http.Header{{}, {"Expect": {"100-continue"}}} {
			// Each p is a probe, and b reads the body.
			for _, steps := range []string{"bp", "bppp", "bpppp", "pbp", "ppppbpppp", "b" + strings.Repeat("p", 30)} {
				request, err := http.NewRequest(http.MethodPut, "https://"+s.address+"/"+steps, strings.NewReader("content"))
				require.NoError(t, err)
				request.Header = header
				response, err := client.RoundTrip(request)
				require.NoError(t, err, steps)
				body, err := io.ReadAll(response.Body)
				response.Body.Close()
				require.NoError(t, err, steps)
				require.Equal(t, "content", string(body), steps)
			}
		}
		client.CloseIdleConnections()
	}
}

func TestOnlyDelayedLargeBodiesWaitForQueuedClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &call{server: new(Server)}
		getWait := func(age time.Duration, bodyBytes int64) time.Duration {
			start := time.Now()
			c.startTime = start.Add(-age)
			c.waitForQueuedClose(bodyBytes)
			return time.Since(start)
		}
		ctx, cancel := context.WithCancel(t.Context())
		go c.server.pauses.detectPauses(ctx)
		time.Sleep(time.Second)
		require.Zero(t, getWait(minClientTimeout-1, 8<<20))
		require.Zero(t, getWait(time.Minute, 16<<10))
		require.Equal(t, closeWaitDuration, getWait(minClientTimeout, 8<<20))

		cancel()
		time.Sleep(time.Second)
		require.Equal(t, closeWaitDuration, getWait(0, 8<<20), "a request may run before the detector does")
		go c.server.pauses.detectPauses(t.Context())
		time.Sleep(time.Second)
		require.Equal(t, closeWaitDuration, getWait(0, 8<<20))
		time.Sleep(backlogDuration)
		require.Zero(t, getWait(0, 8<<20))
	})
}
