package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// C gets an empty disk at its upgrade, and does not restart before the backup. At the restore the clocks are between the upgrade
// and the discarded reboot. That of C is the latest.
func TestDiscardedBackupIsRefusedAfterADiskWasReplacedAtTheUpgrade(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
		s.write(nodeA, key, "restored")
		time.Sleep(checkpointTime)
		s.upgradeNodes(s.Nodes[:nodeC]...)
		s.Nodes[nodeC].WipeDisk()
		s.Nodes[nodeC].IsEarlierRelease = false
		s.Nodes[nodeC].Start()
		s.requireFinalValue(key, "restored")
		time.Sleep(checkpointTime)
		s.restoreDiscardedBackupAfterSlowRestore(s.copyDisks([]int{nodeA}))
		s.requireDiscardedBackupIsRefused()
	})
}

// The backup of A is from after the upgrades of B and C and before its own.
func TestDiscardedBackupIsRefusedAfterARestoreToABackupFromDuringTheUpgrade(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
		s.write(nodeA, key, "restored")
		time.Sleep(checkpointTime)
		s.upgradeNodes(s.Nodes[nodeB:]...)
		time.Sleep(checkpointTime)
		backup := s.copyDisks([]int{nodeA})
		s.upgradeNodes(s.Nodes[nodeA])
		time.Sleep(checkpointTime)
		s.restoreDiscardedBackupAfterSlowRestore(backup)
		s.requireDiscardedBackupIsRefused()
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

	s.rebootFromCopies(second)
	time.Sleep(settleTime)
}

func (s *script) requireDiscardedBackupIsRefused() {
	value, err := s.tryRead(nodeB, "o/new")
	require.NoError(s.t, err)
	require.Equal(s.t, "new", value)
	require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeB, 10))
	require.False(s.t, s.Nodes[nodeA].IsVoting())
}

// After a power loss, A is restored from the discarded history, and B to D from backups from before it began. The operator
// erases A and restores B to D again. They then start before the three current disks.
func TestJoinEndsTheRefusalBesideBackupsFromBeforeARestore(t *testing.T) {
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
		s.keepHistoryOf(nodeE)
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
		s.StartRepair()
		require.Equal(s.t, acceptLoss, s.followAdvice())
		s.requireFinalValue(key, "restored")
	})
}
