package interleaving

import (
	"errors"
	"log/slog"
	"sync"

	"github.com/stretchr/testify/require"

	"plenum/internal/repair"
	"plenum/internal/testcluster"
)

func newHandshakeCheck(node *testcluster.Node) *repair.HandshakeCheck {
	return &repair.HandshakeCheck{Cluster: node.GetView(), Local: node.GetStore(), Logger: slog.New(slog.DiscardHandler)}
}

// checkHandshake runs the side of member in a handshake with peer, because the test cluster has no connections.
func (s *script) checkHandshake(member, peer int) {
	s.t.Helper()
	check := newHandshakeCheck(s.Nodes[member])
	require.NoError(s.t, check.CheckStatus(peer, s.Nodes[peer].GetStatus(), check.GetStatus()))
}

// enforceHandshakes drops the requests between two processes until both have accepted a handshake, which each request repeats.
// It lasts until the network is healed.
func (s *script) enforceHandshakes() {
	var mutex sync.Mutex
	checks, isConnected := map[testcluster.Server]*repair.HandshakeCheck{}, map[[2]*repair.HandshakeCheck]bool{}
	getCheck := func(member int) *repair.HandshakeCheck {
		server := s.Nodes[member].GetServer()
		if checks[server] == nil {
			checks[server] = newHandshakeCheck(s.Nodes[member])
		}
		return checks[server]
	}
	s.Drop(func(m *testcluster.Message) bool {
		if m.IsReply || m.From == m.To || !s.Nodes[m.From].IsRunning() || !s.Nodes[m.To].IsRunning() {
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		client, server := getCheck(m.From), getCheck(m.To)
		pair := [2]*repair.HandshakeCheck{client, server}
		if !isConnected[pair] {
			clientKnown, serverKnown := client.GetStatus(), server.GetStatus()
			clientStatus, serverStatus := client.GetStatus(), server.GetStatus()
			err := errors.Join(client.CheckStatus(m.To, serverStatus, clientKnown), server.CheckStatus(m.From, clientStatus, serverKnown))
			isConnected[pair] = err == nil
		}
		return !isConnected[pair]
	})
}
