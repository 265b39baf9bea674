package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/repair"
)

// After the reset of A, B has joined, and the majority C to E has started without that.
func TestAdviceFinishesAResetBesideTheEarlierMajority(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.write(nodeA, key, "kept")
		backup := s.Nodes[nodeA].CopyDisk()
		s.write(nodeA, key, "discarded")
		s.Nodes[nodeA].RestoreDisk(backup)
		id := s.Nodes[nodeA].ResetHistory()
		s.joinHistory(id, s.Nodes[nodeB])
		s.Nodes[nodeA].Start()
		s.StartRepair()
		time.Sleep(settleTime)

		expected := &repair.PeerCommand{Command: "plenum history join " + id.String(), Peers: s.Nodes[nodeA].GetView().Names[nodeC:]}
		require.Equal(s.t, expected, s.Nodes[nodeA].GetRepairer().GetReport().PeerCommand)
		for member, node := range s.Nodes {
			require.Empty(s.t, node.GetRepairer().GetReport().NextCommand, "node %d", member)
		}
		s.joinHistory(id, s.Nodes[nodeC:]...)
		require.Equal(s.t, noCommand, s.followAdvice())
		s.requireFinalValue(key, "kept")
	})
}
