package transport

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/sigv4"
)

// TestTooManyUnreadResponsesCloseTheirConnection raises the total itself. Here only the streams of many connections do, and
// each client has reset the streams whose responses fill its socket.
func TestUnreadResponsesOfManyConnectionsAreBounded(t *testing.T) {
	t.Parallel()
	const resetCount, unreadCount = 16, maxStreamsPerConnection - 16
	// The socket buffers of a connection take fewer than 8 responses.
	const maxConnectionCount = maxStreamCount / (unreadCount - 8)
	padding := sigv4.Fields{{Name: "padding", Value: strings.Repeat("~", 200_000)}}
	clients := make([]*frameClient, 2*maxConnectionCount)
	s := startTLSServerWithLimits(t, handlerFunc(func(request *Request) Response {
		_ = request.call.socket.tcp.SetWriteBuffer(16 << 10)
		return Response{Status: http.StatusOK, Headers: padding}
	}), time.Hour, len(clients))
	for index := range clients {
		clients[index] = s.connect(t)
		for range resetCount {
			clients[index].sendRequest()
		}
		clients[index].receiveFrame(frameHeaders)
	}
	for _, c := range clients {
		for index := range uint32(resetCount) {
			c.send(formatFrame(frameReset, 0, c.streamID-2*index, 0, 0, 0, 8))
		}
	}
	for _, c := range clients {
		for range unreadCount {
			c.streamID += 2
			// The server may have closed the connection already.
			_, _ = c.Write(formatFrame(frameHeaders, flagsEndStreamAndHeaders, c.streamID, 0x83, 0x87, 0x84, 0x01, 1, 'a'))
		}
	}
	require.Eventually(t, func() bool { return s.http2.connectionCount.Load() <= maxConnectionCount }, time.Minute, time.Millisecond)
}
