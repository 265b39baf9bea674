package peer

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

// writeOnlyConn drops what the server sends, so a TLS client stops after its ClientHello.
type writeOnlyConn struct{ net.Conn }

func (c writeOnlyConn) Read([]byte) (int, error) {
	_, _ = io.Copy(io.Discard, c.Conn)
	return 0, io.EOF
}

// holdConnections keeps count connections to address open, and replaces each one that the server closes.
func holdConnections(t *testing.T, address string, count int, greet func(net.Conn)) {
	ctx, cancel := context.WithCancel(t.Context())
	var holders sync.WaitGroup
	var dialCount atomic.Int64
	t.Cleanup(func() { cancel(); holders.Wait() })
	for range count {
		holders.Go(func() {
			for ctx.Err() == nil {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				if err != nil {
					continue
				}
				dialCount.Add(1)
				stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
				greet(conn)
				_, _ = io.Copy(io.Discard, conn)
				stop()
				_ = conn.Close()
			}
		})
	}
	waitUntil(t, func() bool { return dialCount.Load() >= int64(count) })
}

func TestMemberJoinsWhileOtherClientsHoldConnections(t *testing.T) {
	for name, greet := range map[string]func(net.Conn){
		"silent":   func(net.Conn) {},
		"one byte": func(conn net.Conn) { _, _ = conn.Write([]byte{0x16}) },
		"ClientHello": func(conn net.Conn) {
			config := &tls.Config{ServerName: "other", CurvePreferences: []tls.CurveID{tls.X25519}}
			_ = tls.Client(writeOnlyConn{conn}, config).Handshake()
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(1, "")
			options.MaxHandshakes = 32
			_, address := startServer(t, options, &stubReplica{})
			holdConnections(t, address, 800, greet)
			client := startNode(t, newOptions(0, address))
			client.waitUntilConnected(t, true)
			require.NoError(t, callLane(t.Context(), replica.NewClient(client.GetTransport(1)), replica.LaneWrite))
		})
	}
}

func TestFullHandshakeTableEvictsOldestConnectionWithoutServerName(t *testing.T) {
	table := &handshakeTable{capacity: 3}
	var sockets []*socket
	for index := range 5 {
		conn, _ := net.Pipe()
		sockets = append(sockets, &socket{Conn: conn})
		sockets[index].hasServerName.Store(index != 1 && index != 2)
		table.addSocket(t.Context(), sockets[index])
	}
	for index, s := range sockets {
		isClosed := s.SetDeadline(time.Time{}) != nil
		require.Equal(t, index == 1 || index == 2, isClosed, "socket %d", index)
	}
	time.Sleep(2 * minEvictionAge)
	require.False(t, table.tryAddSocket(&socket{}))
	table.removeSocket(sockets[0])
	require.True(t, table.tryAddSocket(&socket{}))
}
