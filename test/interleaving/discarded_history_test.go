package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// TestBackupOfDiscardedHistoryDoesNotOverruleTheCluster with clocks that are a day slow when the cluster is restored.
func TestDiscardedHistoryStaysDiscardedAfterARestoreWithSlowClocks(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "restored")
		first := s.copyDisks([]int{nodeA})
		for range 3 {
			s.rebootAll()
			s.requireFinalValue(key, "restored")
		}
		s.write(nodeA, "o/discarded", "discarded")
		s.requireFinalValue("o/discarded", "discarded")
		second := s.Nodes[nodeA].CopyDisk()

		s.setClockOffsets(-24 * time.Hour)
		s.returnClusterTo(first)
		s.setClockOffsets(0)
		s.write(nodeB, "o/new", "new")
		s.requireFinalValue("o/discarded", absent)

		s.rebootFromCopies([]testcluster.Disk{second})
		time.Sleep(settleTime)
		s.followAdvice()
		keys := s.listKeys(nodeB, 10)
		xfail.ExpectFailure(s.t, func(t require.TestingT) { require.ElementsMatch(t, []string{key, "o/new"}, keys) })
	})
}

// TestHistoryThatAnEarlierReleaseDiscardedStaysDiscarded while C is down during the upgrade of the others.
func TestDiscardedHistoryStaysDiscardedWhileAnUpgradeWaitsForAMember(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterWithCounters()
		first := s.copyDisks([]int{nodeA})
		s.write(nodeA, key, "discarded")
		s.requireFinalValue(key, "discarded")
		time.Sleep(checkpointTime)
		second := s.copyDisks([]int{nodeA})
		s.returnClusterTo(first)

		s.Nodes[nodeC].Kill()
		time.Sleep(settleTime)
		s.upgradeNodes(s.Nodes[:nodeC]...)
		s.setClockOffsets(0)
		time.Sleep(settleTime)
		s.rebootFrom(nodeA, second[nodeA])
		s.Nodes[nodeC].Start()
		s.StartRepair()
		s.followAdvice()
		time.Sleep(settleTime)
		value, err := s.tryRead(nodeA, key)
		require.NoError(s.t, err)
		require.Equal(s.t, absent, value)
	})
}
