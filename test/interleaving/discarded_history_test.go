package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/xfail"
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
				if s.enforceHandshakes(); hasPowerLoss {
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
				require.False(s.t, s.followAdvice())
				s.requireFinalValue("o/new", "new")
				require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeA, 10))
			})
		}
	}
}

// After a restore with slow clocks, the emptied E connects to the discarded disk of A before any other, and relays its gossip.
func TestEmptyDiskRelaysNoDiscardedHistoryAfterARestoreWithSlowClocks(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		second := s.restoreClusterWithClockOffset(-24*time.Hour, s.rebootAll, nodeA)
		s.enforceHandshakes()
		others := s.Drop(func(m *testcluster.Message) bool { return max(m.From, m.To) == nodeE && min(m.From, m.To) != nodeA })
		s.Nodes[nodeE].WipeDisk()
		s.rebootFrom(nodeA, second[nodeA])
		s.Nodes[nodeE].Start()
		s.StartRepair()
		time.Sleep(checkpointTime)
		others.Disable()
		time.Sleep(settleTime)
		xfail.ExpectFailure(s.t, func(t require.TestingT) { require.True(t, s.Nodes[nodeB].IsVoting()) })
	})
}

// A discarded disk has left its forks in the gossip. A valid backup from before that lacks them.
func TestHandshakeAcceptsAValidBackupWithoutTheForksOfADiscardedDisk(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		second := s.restoreClusterWithClockOffset(0, s.rebootAll, nodeA)
		valid := s.Nodes[nodeB].CopyDisk()
		s.enforceHandshakes()
		s.rebootFromCopies(second)
		require.True(s.t, s.followAdvice())
		s.rebootFrom(nodeB, valid)
		s.StartRepair()
		require.False(s.t, s.followAdvice())
		s.requireFinalValue("o/new", "new")
	})
}

// With correct clocks the restored disks are the ones that see a history with higher incarnations. They accept it
// from a voter, or from a majority that has rebooted.
func TestHandshakeAcceptsTheCurrentHistoryAfterARestore(t *testing.T) {
	t.Parallel()
	for _, restored := range [][]int{{nodeA}, {nodeA, nodeB}} {
		runScript(t, 3, func(s *script) {
			second := s.restoreClusterWithClockOffset(0, s.rebootAll, restored...)
			s.enforceHandshakes()
			if len(restored) == 1 {
				s.rebootAll()
			}
			for _, member := range restored {
				s.Nodes[member].Kill()
			}
			s.rebootFromCopies(second)
			require.True(s.t, s.followAdvice())
			s.requireFinalValue("o/new", "new")
			require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeA, 10))
		})
	}
}

// discardHistoryWithCounters returns a cluster of the earlier release to a backup. It returns a disk of A in which key has a later value.
func (s *script) discardHistoryWithCounters() testcluster.Disk {
	s.formClusterWithCounters()
	first := s.copyDisks([]int{nodeA})
	s.write(nodeA, key, "discarded")
	s.requireFinalValue(key, "discarded")
	time.Sleep(checkpointTime)
	second := s.Nodes[nodeA].CopyDisk()
	s.returnClusterTo(first)
	return second
}

// TestHistoryThatAnEarlierReleaseDiscardedStaysDiscarded while C is down during the upgrade of the others.
// If B is down too at first, that delays the recovery of A.
func TestDiscardedHistoryStaysDiscardedWhileAnUpgradeWaitsForAMember(t *testing.T) {
	t.Parallel()
	for _, isDelayed := range []bool{false, true} {
		runScript(t, 3, func(s *script) {
			discarded := s.discardHistoryWithCounters()
			s.Nodes[nodeC].Kill()
			time.Sleep(settleTime)
			if isDelayed {
				s.Nodes[nodeB].Kill()
				beginUpgrades(s.Nodes[nodeA])
				time.Sleep(settleTime)
				require.False(s.t, s.Nodes[nodeA].IsVoting())
				s.Nodes[nodeB].Start()
				beginUpgrades(s.Nodes[nodeB])
			} else {
				s.upgradeNodes(s.Nodes[:nodeC]...)
			}
			s.setClockOffsets(0)
			time.Sleep(settleTime)
			s.rebootFrom(nodeA, discarded)
			s.Nodes[nodeC].Start()
			s.StartRepair()
			require.True(s.t, s.followAdvice())
			s.requireFinalValue(key, absent)
		})
	}
}

// A is restored before it has completed the recovery of its upgrade. No disk can tell its backup from a valid one.
func TestHistoryThatAnEarlierReleaseDiscardedReturnsBeforeItsNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		discarded := s.discardHistoryWithCounters()
		s.Nodes[nodeC].Kill()
		time.Sleep(settleTime)
		s.setClockOffsets(0)
		time.Sleep(settleTime)
		s.rebootFrom(nodeA, discarded)
		s.Nodes[nodeC].Start()
		s.StartRepair()
		s.followAdvice()
		time.Sleep(settleTime)
		value, err := s.tryRead(nodeA, key)
		require.NoError(s.t, err)
		xfail.ExpectFailure(s.t, func(t require.TestingT) { require.Equal(t, absent, value) })
	})
}
