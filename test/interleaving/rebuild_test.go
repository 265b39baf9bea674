package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSingleNodeKeepsSmallObjectsThroughAnIndexRebuild(t *testing.T) {
	t.Parallel()
	runScript(t, 1, func(s *script) {
		node := s.Nodes[nodeA]
		s.StartRepair()
		s.writeKeys(nodeA, "o/small", 100, 1, "small")
		s.writeKeys(nodeA, "o/small", 100, 2, absent)
		for range 50 {
			s.write(nodeA, key, "overwritten")
		}
		time.Sleep(settleTime)
		require.NotZero(s.t, node.GetStore().GetMetrics().DeletedSegments)
		expected := s.listKeys(nodeA, 1000)

		node.Kill()
		require.Positive(s.t, node.CorruptIndex())
		node.Start()
		s.StartRepair()
		s.WaitUntilVoting()
		require.Equal(s.t, expected, s.listKeys(nodeA, 1000))
		s.requireRead(nodeA, "o/small/0000001", "small")
		require.Empty(s.t, node.GetRepairer().GetReport().PossibleDataLoss)
	})
}
