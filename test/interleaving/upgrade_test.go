package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// vouchForUpgradedCopies upgrades A and B, and vouches for their copies from before key was deleted and purged.
// It returns the state of C from before the power loss.
func (s *script) vouchForUpgradedCopies() (current testcluster.Snapshot) {
	s.formClusterWithCounters().Disable()
	s.upgradeNodes(s.Nodes[:nodeC]...)
	s.write(nodeA, key, "deleted")
	time.Sleep(checkpointTime)
	disks := s.copyDisks([]int{nodeA, nodeB})
	s.write(nodeA, key, absent)
	s.requireFinalValue(key, absent)
	time.Sleep(checkpointTime)
	current = s.Nodes[nodeC].TakeSnapshot()
	s.vouchForCopies(disks)
	time.Sleep(checkpointTime)
	return current
}

// C has kept its witness, and returns with its upgrade, so its recovery has no sync.
func TestUpgradeOfAbsentMemberMakesNoVouchFinal(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		current := s.vouchForUpgradedCopies()

		// The vouched members learn the minimum epochs of C only after its recovery.
		polls := s.Drop(testcluster.Requests("GetStatus").To(nodeC))
		s.Nodes[nodeC].RestoreSnapshot(current)
		s.Nodes[nodeC].SetClockOffset(0)
		s.Nodes[nodeC].Start()
		s.StartRepair()
		time.Sleep(checkpointTime)
		polls.Disable()
		require.True(s.t, s.followAdvice())
		s.requireFinalValue(key, absent)
		s.requireFinalValue("o/after-vouch", "after")
	})
}

// C returns at an earlier release, which knows no forks. It pulls from the vouched members before they learn its minimum epochs.
func TestMemberAtEarlierReleaseOverrulesVouch(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		current := s.vouchForUpgradedCopies()
		s.StopRepair()
		s.hideForks()
		s.Nodes[nodeC].RestoreSnapshot(current)
		s.Nodes[nodeC].Start()
		s.Nodes[nodeC].StartRepair()
		time.Sleep(settleTime)
		s.StartRepair()
		s.followAdvice()
		entry := s.getLocalEntry(nodeC, key)
		xfail.ExpectFailure(s.t, func(t require.TestingT) { require.False(t, entry.IsLive()) })
	})
}

// The backup of C predates the upgrade, and that of A is from during it.
func TestRestoreFromBeforeUpgradeKeepsOtherBackupValid(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterWithCounters()
		s.write(nodeA, key, "old")
		time.Sleep(checkpointTime)
		older := s.Nodes[nodeC].CopyDisk()
		s.upgradeNodes(s.Nodes[nodeA])
		s.write(nodeA, key, "newer")
		time.Sleep(checkpointTime)
		newer := s.Nodes[nodeA].CopyDisk()
		s.upgradeNodes(s.Nodes[nodeB:]...)
		s.write(nodeA, key, "new")
		s.rebootFrom(nodeA, s.Nodes[nodeA].CopyDisk())
		s.requireFinalValue(key, "new")
		time.Sleep(checkpointTime)

		s.rebootFrom(nodeC, older)
		s.StartRepair()
		require.True(s.t, s.followAdvice())
		time.Sleep(checkpointTime)
		s.rebootFrom(nodeA, newer)
		s.StartRepair()
		require.False(s.t, s.followAdvice())
		s.requireFinalValue(key, "new")
	})
}

// A is restarted while it waits for a majority to record its incarnation. C is dead.
func TestSecondRestartDuringUpgradeNeedsOnlyAMajority(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterWithCounters()
		s.write(nodeA, key, "kept")
		time.Sleep(checkpointTime)
		s.StopRepair()
		for _, node := range s.Nodes {
			node.Kill()
		}
		s.setClockOffsets(0)
		s.Nodes[nodeA].Start()
		s.Nodes[nodeA].StartRepair()
		time.Sleep(checkpointTime)
		s.Nodes[nodeA].Kill()
		s.Nodes[nodeA].Start()
		s.Nodes[nodeB].Start()
		s.StartRepair()
		time.Sleep(settleTime)
		require.True(s.t, s.Nodes[nodeB].IsVoting())
		xfail.ExpectFailure(s.t, func(t require.TestingT) { require.True(t, s.Nodes[nodeA].IsVoting()) })
	})
}

// The backup of C knows the clock incarnation of A, so the earlier release gives A one that looks like a clock value.
func TestHistoryOfUndonePartialUpgradeStaysDiscarded(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		hiddenForks := s.formClusterWithCounters()
		s.write(nodeA, key, "restored")
		s.upgradeNodes(s.Nodes[nodeA])
		time.Sleep(checkpointTime)
		restored := s.Nodes[nodeC].CopyDisk()
		s.write(nodeA, "o/discarded", "discarded")
		time.Sleep(checkpointTime)
		discarded := s.Nodes[nodeA].CopyDisk()
		s.setClockOffsets(-40 * 365 * 24 * time.Hour)
		for _, node := range s.Nodes {
			node.WipeDisk()
		}
		s.Nodes[nodeC].RestoreDisk(restored)
		s.rebootAll()
		s.StartRepair()
		s.WaitUntilVoting()
		time.Sleep(settleTime)
		hiddenForks.Disable()
		s.hideForks(replica.UpgradeMark)
		s.upgradeNodes(s.Nodes...)
		time.Sleep(checkpointTime)

		s.rebootFrom(nodeA, discarded)
		s.StartRepair()
		s.followAdvice()
		entry := s.getLocalEntry(nodeA, "o/discarded")
		xfail.ExpectFailure(s.t, func(t require.TestingT) { require.False(t, entry.IsLive()) })
	})
}
