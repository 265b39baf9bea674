package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// C gets an empty disk at its upgrade, and does not restart before the backup. At the restore the clocks are between the upgrade
// and the discarded reboot. That of C is the latest, so an upgrade fork from that time would follow the restore fork of A.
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
		s.restoreDiscardedBackupAfterSlowRestore(s.copyDisks([]int{nodeA}))
		s.requireDiscardedBackupIsRefused(s.t)
	})
}

// The backup of A is from after the upgrades of B and C and before its own, so it has their checkpoints and none of their forks.
// Both record another upgrade at the restore, and that of C follows the restore fork of A.
func TestDiscardedBackupIsRefusedAfterARestoreToABackupFromDuringTheUpgrade(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterWithCounters()
		s.write(nodeA, key, "restored")
		time.Sleep(checkpointTime)
		s.upgradeNodes(s.Nodes[nodeB:]...)
		time.Sleep(checkpointTime)
		backup := s.copyDisks([]int{nodeA})
		s.upgradeNodes(s.Nodes[nodeA])
		time.Sleep(checkpointTime)
		s.restoreDiscardedBackupAfterSlowRestore(backup)
		xfail.ExpectFailure(s.t, s.requireDiscardedBackupIsRefused)
	})
}

// restoreDiscardedBackupAfterSlowRestore backs up A after a reboot with clocks a day ahead, and returns the cluster to first
// without that offset. It then writes o/new, and restores A from the discarded backup.
func (s *script) restoreDiscardedBackupAfterSlowRestore(first []testcluster.Disk) {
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
}

func (s *script) requireDiscardedBackupIsRefused(t require.TestingT) {
	value, err := s.tryRead(nodeB, "o/new")
	require.NoError(t, err)
	require.Equal(t, "new", value)
	require.ElementsMatch(t, []string{key, "o/new"}, s.listKeys(nodeB, 10))
	require.False(t, s.Nodes[nodeA].IsVoting())
}

// After a power loss, A is restored from the discarded history, and B to D from valid backups, which merge its forks. The operator
// follows "Disks from different histories", which erases A and restores B to D again. They then start before the three current disks.
func TestProcedureEndsTheRefusalAfterValidBackupsMergedDiscardedForks(t *testing.T) {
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

		for member, node := range restored {
			require.False(s.t, node.IsVoting(), "node %d", member)
			if node.LosePower(); member == nodeA {
				node.WipeDisk()
			} else {
				node.RestoreDisk(backups[member])
			}
		}
		for _, node := range current {
			node.Kill()
		}
		startInOrder()
		s.followAdvice()
		s.requireFinalValue("o/new", "new")
		require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeA, 10))
	})
}

// All disks return to valid backups. That of A lacks forks that the others have, but its witness keeps the later checkpoints.
func TestHandshakeAcceptsValidBackupsOfDifferentAges(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		rebootCluster := func() {
			s.rebootAll()
			s.requireFinalValue(key, "restored")
			time.Sleep(checkpointTime)
		}
		s.write(nodeA, key, "restored")
		s.requireFinalValue(key, "restored")
		time.Sleep(checkpointTime)
		earlyBackup := s.Nodes[nodeA].CopyDisk()
		rebootCluster()
		lateBackups := s.copyDisks([]int{nodeA, nodeB, nodeC})
		rebootCluster()

		for _, node := range s.Nodes {
			node.Kill()
		}
		s.Nodes[nodeA].RestoreDisk(earlyBackup)
		s.rebootFrom(nodeB, lateBackups[nodeB])
		s.rebootFrom(nodeC, lateBackups[nodeC])
		s.Nodes[nodeA].Start()
		s.enforceHandshakes()
		s.StartRepair()
		require.False(s.t, s.followAdvice())
		s.requireFinalValue(key, "restored")
	})
}
