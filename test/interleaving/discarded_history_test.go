package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// restoreClusterWithClockOffset returns the cluster to a backup while the clocks are off by offset, and writes o/new.
// It returns copies of the disks of members from the discarded history, in which rebootHosts has run three times.
func (s *script) restoreClusterWithClockOffset(offset time.Duration, rebootHosts func(), members ...int) []testcluster.Disk {
	s.write(nodeA, key, "restored")
	first := s.copyDisks([]int{nodeA})
	time.Sleep(settleTime)
	for range 3 {
		rebootHosts()
		s.requireFinalValue(key, "restored")
	}
	s.write(nodeA, "o/purged", absent)
	s.write(nodeA, "o/discarded", "discarded")
	s.requireFinalValue("o/purged", absent)
	time.Sleep(checkpointTime)
	second := s.copyDisks(members)

	s.setClockOffsets(offset)
	s.returnClusterTo(first)
	s.write(nodeB, "o/new", "new")
	s.setClockOffsets(0)
	s.requireFinalValue("o/discarded", absent)
	return second
}

// TestBackupOfDiscardedHistoryDoesNotOverruleTheCluster with clocks that are a day slow when the cluster is restored.
func TestDiscardedHistoryStaysDiscardedAfterARestoreWithSlowClocks(t *testing.T) {
	t.Parallel()
	for _, rebooted := range [][]int{{nodeA, nodeB, nodeC}, {nodeA}, {nodeB, nodeC}} {
		for _, hasPowerLoss := range []bool{false, true} {
			runScript(t, 3, func(s *script) {
				second := s.restoreClusterWithClockOffset(-24*time.Hour, func() {
					for _, member := range rebooted {
						s.rebootFrom(member, s.Nodes[member].CopyDisk())
					}
				}, nodeA)

				s.Nodes[nodeA].RestoreDisk(second[nodeA])
				if hasPowerLoss {
					s.rebootAll()
				} else {
					s.rebootFrom(nodeA, second[nodeA])
				}
				s.StartRepair()
				time.Sleep(settleTime)
				if !hasPowerLoss {
					require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeB, 10))
				}
				require.False(s.t, s.Nodes[nodeA].IsVoting())
				require.Positive(s.t, s.getLocalEntry(nodeA, "o/discarded").Size, "a possible last copy was dropped")

				s.Nodes[nodeA].WipeDisk()
				s.Nodes[nodeA].Start()
				s.StartRepair()
				require.Equal(s.t, noCommand, s.followAdvice())
				s.requireFinalValue("o/new", "new")
				require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeA, 10))
			})
		}
	}
}

// Only the peers of A were rebooted in the discarded history. After a power loss the operator vouches for them, which raises
// their incarnations. A is either refused at that time, or starts after the vouch.
func TestAdvisedVouchRevivesNoHistoryAfterARestoreWithSlowClocks(t *testing.T) {
	t.Parallel()
	for _, isRunningAtVouch := range []bool{true, false} {
		runScript(t, 3, func(s *script) {
			second := s.restoreClusterWithClockOffset(-24*time.Hour, func() {
				for _, member := range []int{nodeB, nodeC} {
					s.rebootFrom(member, s.Nodes[member].CopyDisk())
				}
			}, nodeA)
			s.Nodes[nodeA].RestoreDisk(second[nodeA])
			s.rebootAll()
			if !isRunningAtVouch {
				s.Nodes[nodeA].Kill()
			}
			s.StartRepair()
			time.Sleep(settleTime)
			require.Equal(s.t, !isRunningAtVouch, asksForVouch(s.Nodes[nodeB]))
			require.NoError(s.t, s.Nodes[nodeB].GetRepairer().Vouch(s.t.Context()))
			if !isRunningAtVouch {
				s.Nodes[nodeA].Start()
				s.StartRepair()
			}
			time.Sleep(settleTime)
			require.True(s.t, s.Nodes[nodeB].IsVoting())
			require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeB, 10))
			require.False(s.t, s.Nodes[nodeA].IsVoting())
			require.Positive(s.t, s.getLocalEntry(nodeA, "o/discarded").Size, "a possible last copy was dropped")
			s.requireExcluded(nodeB, nodeA)

			s.Nodes[nodeA].WipeDisk()
			s.Nodes[nodeA].LosePower()
			s.Nodes[nodeA].Start()
			s.StartRepair()
			require.Equal(s.t, noCommand, s.followAdvice())
			s.requireFinalValue("o/new", "new")
			require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeA, 10))
		})
	}
}

// After a restore with slow clocks, the emptied E connects to the discarded disk of A before any other, and relays its gossip.
func TestEmptyDiskRelaysNoDiscardedHistoryAfterARestoreWithSlowClocks(t *testing.T) {
	t.Parallel()
	for _, hasWitness := range []bool{true, false} {
		runScript(t, 5, func(s *script) {
			second := s.restoreClusterWithClockOffset(-24*time.Hour, s.rebootAll, nodeA)
			others := s.Drop(func(m *testcluster.Message) bool { return max(m.From, m.To) == nodeE && min(m.From, m.To) != nodeA })
			if s.Nodes[nodeE].WipeDisk(); !hasWitness {
				s.Nodes[nodeE].LosePower()
			}
			s.rebootFrom(nodeA, second[nodeA])
			s.Nodes[nodeE].Start()
			s.StartRepair()
			time.Sleep(checkpointTime)
			// The voters send E their history before it polls them, and it votes before it and A poll each other again.
			polls := s.Hold(testcluster.Requests("GetStatus").From(nodeA, nodeE).To(nodeA, nodeE))
			voterPolls := s.Drop(testcluster.Requests("GetStatus").From(nodeE).To(nodeB, nodeC, nodeD))
			others.Disable()
			time.Sleep(800 * time.Millisecond)
			voterPolls.Release()
			time.Sleep(1100 * time.Millisecond)
			polls.Release()
			time.Sleep(settleTime)
			require.True(s.t, s.Nodes[nodeB].IsVoting())
			require.True(s.t, s.Nodes[nodeE].IsVoting())
			require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeE, 10))
		})
	}
}

// A discarded disk has left its forks in the gossip. A valid backup from before that lacks them.
func TestHandshakeAcceptsAValidBackupWithoutTheForksOfADiscardedDisk(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		second := s.restoreClusterWithClockOffset(0, s.rebootAll, nodeA)
		valid := s.Nodes[nodeB].CopyDisk()
		s.rebootFromCopies(second)
		require.Equal(s.t, join, s.followAdvice())
		s.rebootFrom(nodeB, valid)
		s.StartRepair()
		require.Equal(s.t, noCommand, s.followAdvice())
		s.requireFinalValue("o/new", "new")
	})
}

// The current history has only a voter, or only a majority that has rebooted.
func TestOperatorKeepsTheCurrentHistoryBesideRestoredDisks(t *testing.T) {
	t.Parallel()
	for _, restored := range [][]int{{nodeA}, {nodeA, nodeB}} {
		runScript(t, 3, func(s *script) {
			second := s.restoreClusterWithClockOffset(0, s.rebootAll, restored...)
			if len(restored) == 1 {
				s.rebootAll()
			}
			for _, member := range restored {
				s.Nodes[member].Kill()
			}
			s.rebootFromCopies(second)
			s.keepHistoryOf(nodeC)
			s.requireFinalValue("o/new", "new")
			require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeA, 10))
		})
	}
}

// discardHistoryUnderEarlierRelease returns a cluster of the earlier release to a backup. It returns a disk of A in which key has a later value.
func (s *script) discardHistoryUnderEarlierRelease() testcluster.Disk {
	s.formClusterUnderEarlierRelease()
	first := s.copyDisks([]int{nodeA})
	s.write(nodeA, key, "discarded")
	s.requireFinalValue(key, "discarded")
	time.Sleep(checkpointTime)
	second := s.Nodes[nodeA].CopyDisk()
	s.returnClusterTo(first)
	return second
}

// TestHistoryThatAnEarlierReleaseDiscardedStaysDiscarded while C is down during the upgrade of the others.
// B may be down too at first.
func TestDiscardedHistoryStaysDiscardedWhileAnUpgradeWaitsForAMember(t *testing.T) {
	t.Parallel()
	for _, isDelayed := range []bool{false, true} {
		runScript(t, 3, func(s *script) {
			discarded := s.discardHistoryUnderEarlierRelease()
			s.Nodes[nodeC].Kill()
			time.Sleep(settleTime)
			if isDelayed {
				s.Nodes[nodeB].Kill()
				beginUpgrades(s.Nodes[nodeA])
				time.Sleep(settleTime)
				beginUpgrades(s.Nodes[nodeB])
			} else {
				s.upgradeNodes(s.Nodes[:nodeC]...)
			}
			s.setEarlierRelease(false)
			time.Sleep(settleTime)
			s.rebootFrom(nodeA, discarded)
			s.Nodes[nodeC].Start()
			s.StartRepair()
			require.Equal(s.t, finishUpgrade|join, s.followAdvice())
			s.requireFinalValue(key, absent)
		})
	}
}

// A and B have only been started under this release when A is restored. Nothing but its upgrade ID tells that backup from a valid one.
func TestHistoryThatAnEarlierReleaseDiscardedStaysDiscardedBeforeTheUpgradeHasFinished(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		discarded := s.discardHistoryUnderEarlierRelease()
		s.Nodes[nodeC].Kill()
		time.Sleep(settleTime)
		s.setEarlierRelease(false)
		beginUpgrades(s.Nodes[:nodeC]...)
		time.Sleep(settleTime)
		s.rebootFrom(nodeA, discarded)
		s.Nodes[nodeC].Start()
		s.StartRepair()
		s.followAdvice()
		time.Sleep(settleTime)
		value, err := s.tryRead(nodeA, key)
		require.NoError(s.t, err)
		require.Equal(s.t, absent, value)
	})
}

// After a power loss, A is restored from the discarded history, and B and C are empty. They start before the current disks.
func TestEmptyDisksAcceptTheCurrentHistoryAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		second := s.restoreClusterWithClockOffset(0, s.rebootAll, nodeA)
		time.Sleep(checkpointTime)
		for _, node := range s.Nodes {
			node.LosePower()
		}
		s.Nodes[nodeA].RestoreDisk(second[nodeA])
		s.Nodes[nodeB].WipeDisk()
		s.Nodes[nodeC].WipeDisk()
		for _, node := range s.Nodes {
			node.Start()
			node.StartRepair()
			time.Sleep(checkpointTime)
		}
		require.Equal(s.t, join|acceptLoss, s.keepHistoryOf(nodeD))
		s.requireFinalValue("o/new", "new")
		require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeA, 10))
	})
}

// After a restore with slow clocks, the emptied E has connected to the current disks, and is still copying when A returns from the discarded history.
func TestEmptyDiskBesideCurrentDisksRefusesADiscardedHistory(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		second := s.restoreClusterWithClockOffset(-24*time.Hour, s.rebootAll, nodeA)
		s.Drop(testcluster.Requests("ListDamage").From(nodeE))
		s.Nodes[nodeE].WipeDisk()
		s.Nodes[nodeE].Start()
		s.StartRepair()
		time.Sleep(checkpointTime)
		s.rebootFromCopies(second)
		time.Sleep(settleTime)
		require.False(s.t, s.Nodes[nodeE].IsVoting())
		require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeB, 10))
	})
}

// Only A and B hold key. After the upgrade, A is restored from a valid backup of the earlier release, and the disk of B is lost.
func TestJoinKeepsTheLastCopyOnABackupThatCountsAsDiscarded(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
		s.StopRepair()
		s.writeOnly(nodeA, key, "acknowledged", nodeA, nodeB)
		backup := s.Nodes[nodeA].CopyDisk()
		s.Nodes[nodeC].Kill()
		s.upgradeNodes(s.Nodes[:nodeC]...)
		s.write(nodeA, "o/other", "other")
		time.Sleep(checkpointTime)
		s.StopRepair()
		// C learns of the upgrade, but copies nothing.
		s.Nodes[nodeC].IsEarlierRelease = false
		s.Nodes[nodeC].Start()
		_, err := s.Nodes[nodeC].GetStore().MergeGossip(s.t.Context(), s.Nodes[nodeA].GetStatus().GetGossip())
		require.NoError(s.t, err)

		s.Nodes[nodeB].WipeDisk()
		s.Nodes[nodeB].Start()
		s.rebootFromCopies([]testcluster.Disk{backup})
		time.Sleep(settleTime)
		require.Contains(s.t, s.Nodes[nodeA].GetRepairer().GetReport().NextAction, "quarantine")
		require.Positive(s.t, s.getLocalEntry(nodeA, key).Size, "the last copy was dropped without a vouch")
		s.keepHistoryOf(nodeC)
		s.importFromQuarantine(nodeA, key)
		s.requireFinalValue(key, "acknowledged")
	})
}

// A and B are restored from the discarded history, and C reboots. The operator erases A and B.
func TestErasingARestoredMajorityEndsTheRefusal(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		second := s.restoreClusterWithClockOffset(0, s.rebootAll, nodeA, nodeB)
		time.Sleep(checkpointTime)
		for member, disk := range second {
			s.Nodes[member].RestoreDisk(disk)
		}
		s.rebootAll()
		s.StartRepair()
		time.Sleep(settleTime)
		for _, node := range s.Nodes {
			require.False(s.t, node.IsVoting(), "node %d", node.Member)
		}

		for member := range second {
			s.Nodes[member].WipeDisk()
			s.Nodes[member].LosePower()
		}
		for member := range second {
			s.Nodes[member].Start()
		}
		s.StartRepair()
		require.Equal(s.t, acceptLoss, s.followAdvice())
		s.requireFinalValue("o/new", "new")
		require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeA, 10))
	})
}
