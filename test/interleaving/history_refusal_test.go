package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/xfail"
)

// C gets an empty disk at its upgrade, and records no upgrade fork until the cluster is restored. The clocks are then
// between the upgrade and the discarded reboot. That of C is the latest, so its fork follows the restore fork of A.
func TestDiscardedBackupIsRefusedAfterADiskWasReplacedAtTheUpgrade(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterWithCounters()
		s.write(nodeA, key, "restored")
		time.Sleep(checkpointTime)
		s.upgradeNodes(s.Nodes[:nodeC]...)
		s.Nodes[nodeC].WipeDisk()
		s.Nodes[nodeC].SetClockOffset(0)
		s.Nodes[nodeC].Start()
		s.requireFinalValue(key, "restored")
		time.Sleep(checkpointTime)
		first := s.copyDisks([]int{nodeA})

		s.setClockOffsets(24 * time.Hour)
		s.rebootAll()
		s.requireFinalValue(key, "restored")
		s.write(nodeA, "o/discarded", "discarded")
		time.Sleep(checkpointTime)
		second := s.copyDisks([]int{nodeA})

		s.setClockOffsets(0)
		s.Nodes[nodeC].SetClockOffset(time.Second)
		s.returnClusterTo(first)
		s.write(nodeB, "o/new", "new")
		s.requireFinalValue("o/new", "new")
		time.Sleep(checkpointTime)

		s.enforceHandshakes()
		s.rebootFromCopies(second)
		time.Sleep(settleTime)
		value, err := s.tryRead(nodeB, "o/new")
		xfail.AllowFailure(s.t, func(t require.TestingT) {
			require.NoError(t, err)
			require.Equal(t, "new", value)
		})
	})
}

// After a power loss, A is restored from the discarded history, and B to D from valid backups. The operator follows
// "Disks from different histories", which erases only A. It then starts before the three current disks.
func TestErasingTheDiscardedDiskSufficesAlthoughValidBackupsMergedItsForks(t *testing.T) {
	t.Parallel()
	runScript(t, 7, func(s *script) {
		restored, current := s.Nodes[:nodeE], s.Nodes[nodeE:]
		startInOrder := func() {
			for _, node := range s.Nodes {
				if !node.IsRunning() {
					node.Start()
				}
				node.StartRepair()
				time.Sleep(checkpointTime)
			}
			time.Sleep(settleTime)
		}
		backups := s.copyDisks([]int{nodeA, nodeB, nodeC, nodeD})
		backups[nodeA] = s.restoreClusterWithClockOffset(0, s.rebootAll, nodeA)[nodeA]
		time.Sleep(checkpointTime)
		for _, node := range s.Nodes {
			node.LosePower()
		}
		for member, node := range restored {
			node.RestoreDisk(backups[member])
		}
		s.enforceHandshakes()
		startInOrder()

		s.Nodes[nodeA].WipeDisk()
		s.Nodes[nodeA].LosePower()
		for _, node := range current {
			node.Kill()
		}
		startInOrder()
		xfail.AllowFailure(s.t, func(t require.TestingT) {
			if asksForVouch(current[0]) {
				require.NoError(t, current[0].GetRepairer().Vouch(s.t.Context()))
				time.Sleep(settleTime)
			}
			for _, node := range s.Nodes {
				require.True(t, node.IsVoting(), "node %d: %s", node.Member, node.GetRepairer().GetReport().Blocker)
			}
		})
	})
}
