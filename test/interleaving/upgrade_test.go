package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// vouchForUpgradedCopies upgrades A and B, and vouches for their copies from before key was deleted and purged.
// It returns the state of C from before the power loss.
func (s *script) vouchForUpgradedCopies() (current testcluster.Snapshot) {
	s.formClusterUnderEarlierRelease()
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

// C has kept its witness, and returns with its upgrade.
func TestUpgradeOfAbsentMemberMakesNoVouchFinal(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		current := s.vouchForUpgradedCopies()

		// The vouched members learn the minimum epochs of C only after its recovery.
		polls := s.Drop(testcluster.Requests("GetStatus").To(nodeC))
		s.Nodes[nodeC].RestoreSnapshot(current)
		s.Nodes[nodeC].IsEarlierRelease = false
		s.Nodes[nodeC].Start()
		s.StartRepair()
		time.Sleep(checkpointTime)
		polls.Disable()
		s.overruleVouch(nodeC)
		s.requireFinalValue(key, absent)
		s.requireFinalValue("o/after-vouch", "after")
	})
}

// C returns at an earlier release, which knows no forks. It tries to pull from the vouched members before they poll its status.
func TestMemberAtEarlierReleaseOverrulesVouch(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		current := s.vouchForUpgradedCopies()
		s.StopRepair()
		s.Nodes[nodeC].RestoreSnapshot(current)
		s.Nodes[nodeC].Start()
		s.Nodes[nodeC].StartRepair()
		time.Sleep(settleTime)
		require.Zero(s.t, s.getLocalEntry(nodeC, key).Version)
		beginUpgrades(s.Nodes[nodeC])
		s.overruleVouch(nodeC)
		s.requireFinalValue(key, absent)
		s.requireFinalValue("o/after-vouch", "after")
	})
}

// The backup of C predates the upgrade, and that of A is from during it.
func TestBackupsFromBeforeTheEndOfAnUpgradeJoinTheHistory(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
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
		require.Equal(s.t, join, s.followAdvice())
		time.Sleep(checkpointTime)
		s.rebootFrom(nodeA, newer)
		s.StartRepair()
		require.Equal(s.t, join, s.followAdvice())
		s.requireFinalValue(key, "new")
	})
}

// The mark of the discarded disk is a day ahead of the clocks at the upgrade.
func TestProposalBoundAheadOfTheClockHidesNoDiscardedBackup(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
		first := s.copyDisks([]int{nodeA})
		require.NoError(s.t, s.Nodes[nodeA].GetStore().MergeProposalBound(uint64(time.Now().Add(24*time.Hour).UnixMicro())))
		s.write(nodeA, key, "discarded")
		time.Sleep(checkpointTime)
		second := s.copyDisks([]int{nodeA})
		s.returnClusterTo(first)
		s.upgradeNodes(s.Nodes...)
		s.write(nodeB, "o/new", "new")
		time.Sleep(checkpointTime)

		s.rebootFromCopies(second)
		require.Equal(s.t, join, s.followAdvice())
		s.requireFinalValue(key, absent)
	})
}

// A is restored from a backup whose mark is a day ahead, just after the upgrade. The cluster then returns to that backup.
func TestRestoreSoonAfterUpgradeRevivesNoHistory(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
		require.NoError(s.t, s.Nodes[nodeA].GetStore().MergeProposalBound(uint64(time.Now().Add(24*time.Hour).UnixMicro())))
		s.write(nodeA, key, "restored")
		time.Sleep(checkpointTime)
		first := s.copyDisks([]int{nodeA})
		s.upgradeNodes(s.Nodes...)
		s.write(nodeA, "o/other", "other")
		time.Sleep(checkpointTime)
		s.rebootFromCopies(first)
		s.followAdvice()
		s.write(nodeA, key, "discarded")
		time.Sleep(checkpointTime)
		second := s.copyDisks([]int{nodeA})
		s.returnClusterTo(first)
		time.Sleep(checkpointTime)

		s.rebootFromCopies(second)
		s.followAdvice()
		s.requireFinalValue(key, "restored")
	})
}

// A is restarted again before a majority is back. C is dead.
func TestSecondRestartDuringUpgradeNeedsOnlyAMajority(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
		s.write(nodeA, key, "kept")
		time.Sleep(checkpointTime)
		s.StopRepair()
		for _, node := range s.Nodes {
			node.Kill()
		}
		s.setEarlierRelease(false)
		s.Nodes[nodeA].Start()
		s.Nodes[nodeA].StartRepair()
		time.Sleep(checkpointTime)
		s.Nodes[nodeA].Kill()
		s.Nodes[nodeA].Start()
		s.Nodes[nodeB].Start()
		s.StartRepair()
		time.Sleep(settleTime)
		require.True(s.t, s.Nodes[nodeB].IsVoting())
		require.True(s.t, s.Nodes[nodeA].IsVoting())
		s.requireRead(nodeA, key, "kept")
	})
}

// A waits for a majority after its upgrade, and is then told to recover, or restored from an earlier copy.
func TestWaitingUpgradeKeepsNoWitnessForAnOldDisk(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		runScript(t, 3, func(s *script) {
			s.formClusterUnderEarlierRelease()
			backup := s.Nodes[nodeA].CopyDisk()
			s.writeOnly(nodeA, key, "kept", nodeA, nodeC)
			time.Sleep(checkpointTime)
			s.Nodes[nodeB].Kill()
			s.Nodes[nodeC].Kill()
			beginUpgrades(s.Nodes[nodeA])
			time.Sleep(checkpointTime)
			if isRestored {
				s.Nodes[nodeA].RestoreDisk(backup)
			} else {
				require.NoError(s.t, s.Nodes[nodeA].GetRepairer().ForceRecovery(s.t.Context()))
			}
			s.Nodes[nodeA].Restart()
			s.Nodes[nodeB].Start()
			s.Nodes[nodeA].StartRepair()
			time.Sleep(settleTime)
			require.False(s.t, s.Nodes[nodeA].IsVoting())
		})
	}
}

// The cluster returns to the earlier release, with a backup of C that has seen the upgraded A.
// The second upgrade rolls, follows a reboot of all hosts, or gives A an empty disk.
func TestHistoryOfUndonePartialUpgradeStaysDiscarded(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"rolling", "reboot", "empty disk"} {
		runScript(t, 3, func(s *script) {
			s.formClusterUnderEarlierRelease()
			s.write(nodeA, key, "restored")
			s.upgradeNodes(s.Nodes[nodeA])
			time.Sleep(checkpointTime)
			restored := s.Nodes[nodeC].CopyDisk()
			s.write(nodeA, "o/discarded", "discarded")
			time.Sleep(checkpointTime)
			discarded := s.Nodes[nodeA].CopyDisk()
			s.setEarlierRelease(true)
			for _, node := range s.Nodes {
				node.WipeDisk()
			}
			s.Nodes[nodeC].RestoreDisk(restored)
			s.rebootAll()
			s.StartRepair()
			s.resumeAfterRestore()
			time.Sleep(settleTime)
			switch mode {
			case "rolling":
				s.upgradeNodes(s.Nodes...)
			case "reboot":
				s.rebootAll()
				beginUpgrades(s.Nodes...)
				s.WaitUntilVoting()
			case "empty disk":
				s.Nodes[nodeA].Kill()
				s.Nodes[nodeA].IsEarlierRelease = false
				s.replaceDiskOfNodeA()
				s.upgradeNodes(s.Nodes[nodeB:]...)
			}
			time.Sleep(checkpointTime)

			s.rebootFrom(nodeA, discarded)
			s.StartRepair()
			require.Equal(s.t, join, s.followAdvice())
			s.requireFinalValue("o/discarded", absent)
			s.requireFinalValue(key, "restored")
		})
	}
}

// replaceDiskOfNodeA gives A an empty disk, and waits until it votes.
func (s *script) replaceDiskOfNodeA() {
	s.Nodes[nodeA].WipeDisk()
	s.Nodes[nodeA].Start()
	s.Nodes[nodeA].StartRepair()
	s.WaitUntil("the emptied node votes", s.Nodes[nodeA].IsVoting)
	time.Sleep(checkpointTime)
}

// Only the dead B has the latest fork of A, which is emptied or restored, and recovers from members at the earlier release.
// After a power loss, A starts last.
func TestDiskReplacedDuringUpgradeIsAcceptedWithoutItsEarlierFork(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		runScript(t, 5, func(s *script) {
			s.formClusterUnderEarlierRelease()
			s.upgradeNodes(s.Nodes[:nodeC]...)
			s.write(nodeA, key, "kept")
			time.Sleep(checkpointTime)
			backup := s.copyDisks([]int{nodeA})
			if isRestored {
				s.rebootAll()
				s.requireFinalValue(key, "kept")
				time.Sleep(checkpointTime)
			}
			s.Nodes[nodeB].Kill()
			if isRestored {
				s.rebootFromCopies(backup)
				s.WaitUntilVoting()
			} else {
				s.replaceDiskOfNodeA()
			}
			s.upgradeNodes(s.Nodes[nodeC:]...)
			time.Sleep(checkpointTime)

			for _, node := range s.Nodes {
				node.LosePower()
			}
			for _, node := range s.Nodes[nodeB:] {
				node.Start()
				node.StartRepair()
			}
			time.Sleep(checkpointTime)
			s.Nodes[nodeA].Start()
			s.StartRepair()
			require.Equal(s.t, noCommand, s.followAdvice())
			s.requireFinalValue(key, "kept")
		})
	}
}

// backUpBeforeDiskReplacement upgrades A, and returns its disk. It calls afterBackup, replaces that disk, upgrades the others and overwrites key.
func (s *script) backUpBeforeDiskReplacement(afterBackup func()) testcluster.Disk {
	s.formClusterUnderEarlierRelease()
	time.Sleep(settleTime)
	s.upgradeNodes(s.Nodes[nodeA])
	s.write(nodeA, key, "old")
	time.Sleep(checkpointTime)
	backup := s.Nodes[nodeA].CopyDisk()
	afterBackup()
	s.replaceDiskOfNodeA()
	s.upgradeNodes(s.Nodes[nodeB:]...)
	s.write(nodeA, key, "new")
	time.Sleep(checkpointTime)
	return backup
}

func TestDiskReplacedDuringUpgradeAcceptsItsBackupAfterAJoin(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		backup := s.backUpBeforeDiskReplacement(func() {})
		s.rebootFromCopies([]testcluster.Disk{backup})
		require.Equal(s.t, join, s.followAdvice())
		s.requireFinalValue(key, "new")
	})
}

func TestBackupFromBeforeARebootAndDiskReplacementDuringUpgradeJoinsTheHistory(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		backup := s.backUpBeforeDiskReplacement(func() {
			s.rebootFromCopies(s.copyDisks([]int{nodeA}))
			s.WaitUntilVoting()
		})
		s.rebootFromCopies([]testcluster.Disk{backup})
		require.Equal(s.t, join, s.followAdvice())
		s.requireFinalValue(key, "new")
	})
}

// A gets an empty disk at its upgrade. It then reboots, and loses that disk too.
func TestBackupOfDiskReplacedAtTheUpgradeJoinsTheHistoryAfterARebootAndDiskLoss(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
		time.Sleep(settleTime)
		s.Nodes[nodeA].Kill()
		s.Nodes[nodeA].IsEarlierRelease = false
		s.replaceDiskOfNodeA()
		s.write(nodeA, key, "old")
		time.Sleep(checkpointTime)
		backup := s.copyDisks([]int{nodeA})
		s.rebootFromCopies(s.copyDisks([]int{nodeA}))
		s.WaitUntilVoting()
		time.Sleep(checkpointTime)
		s.replaceDiskOfNodeA()
		s.upgradeNodes(s.Nodes[nodeB:]...)
		s.write(nodeA, key, "new")
		time.Sleep(checkpointTime)

		s.rebootFromCopies(backup)
		require.Equal(s.t, join, s.followAdvice())
		s.requireFinalValue(key, "new")
	})
}

// All members have kept their witnesses. The write arrives before any gossip.
func TestSimultaneousUpgradeFailsNoWrite(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
		gossip := s.Hold(testcluster.Requests("MergeGossip"))
		beginUpgrades(s.Nodes...)
		time.Sleep(startDelay)
		result := s.startWrite(nodeB, key, "first")
		gossip.Release()
		err := <-result
		s.WaitUntilVoting()
		s.write(nodeB, key, "second")
		require.NoError(s.t, err)
	})
}

// C is restored from an upgrade that was undone, and refuses A and B. A is then upgraded again, and so could relay the gossip of C to B.
func TestRepeatedUpgradeRelaysNoRefusedHistory(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		discarded := s.returnFromUpgrade()
		s.Nodes[nodeC].IsEarlierRelease = false
		s.rebootFrom(nodeC, discarded)
		s.StartRepair()
		time.Sleep(checkpointTime)
		incarnation := s.Nodes[nodeB].GetStatus().Incarnation
		s.requireRead(nodeB, "o/discarded", absent)

		beginUpgrades(s.Nodes[nodeA])
		time.Sleep(settleTime)
		status := s.Nodes[nodeB].GetStatus()
		require.True(s.t, status.Voting)
		require.Equal(s.t, incarnation, status.Incarnation)
		s.requireRead(nodeB, "o/discarded", absent)
	})
}
