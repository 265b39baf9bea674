package interleaving

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/recovery"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// A keeps its disk in a loss of B and C. Replacing a disk afterwards discards nothing.
func TestReplacedDiskAfterPastLossKeepsBackupValid(t *testing.T) {
	t.Parallel()
	for _, member := range []int{nodeA, nodeB} {
		runScript(t, 3, func(s *script) {
			s.write(nodeA, key, "old")
			s.requireFinalValue(key, "old")
			time.Sleep(2 * time.Minute)
			s.Nodes[nodeB].WipeDisk()
			s.Nodes[nodeC].WipeDisk()
			s.Nodes[nodeB].Start()
			s.Nodes[nodeC].Start()
			s.requireFinalValue(key, "old")
			require.NoError(s.t, s.Nodes[nodeA].GetRepairer().AcknowledgeDataLoss(s.t.Context()))
			time.Sleep(checkpointTime)
			backup := s.Nodes[member].CopyDisk()
			s.Nodes[member].WipeDisk()
			s.Nodes[member].Start()
			s.requireFinalValue(key, "old")
			s.write(nodeC, key, "new")

			s.rebootFrom(member, backup)
			s.StartRepair()
			require.False(s.t, s.followAdvice())
			s.requireFinalValue(key, "new")
		})
	}
}

func TestDiscardedHistoryStaysDiscardedAfterItsForkIsEvicted(t *testing.T) {
	t.Parallel()
	for _, restored := range [][]int{{nodeA}, {nodeA, nodeB, nodeC}} {
		runScript(t, 3, func(s *script) {
			first := s.copyDisks(restored)
			s.write(nodeA, key, "discarded")
			s.requireFinalValue(key, "discarded")
			time.Sleep(checkpointTime)
			second := s.Nodes[nodeA].CopyDisk()
			s.returnClusterTo(first)
			for range 10 {
				s.rebootAll()
				s.requireFinalValue(key, absent)
			}

			s.rebootFromCopies([]testcluster.Disk{second})
			require.True(s.t, s.followAdvice())
			s.requireFinalValue(key, absent)
		})
	}
}

// The incarnation of C exceeds those that A and B take at the vouch.
func TestCurrentDiskOverrulesVouchWithSlowClocks(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "deleted")
		disks := s.copyDisks([]int{nodeA, nodeB})
		time.Sleep(time.Minute)
		s.rebootFrom(nodeC, s.Nodes[nodeC].CopyDisk())
		s.write(nodeA, key, absent)
		s.requireFinalValue(key, absent)
		s.Nodes[nodeA].SetClockOffset(-time.Hour)
		s.Nodes[nodeB].SetClockOffset(-time.Hour)
		s.vouchForCopies(disks)

		s.Nodes[nodeC].Start()
		s.StartRepair()
		require.True(s.t, s.followAdvice())
		s.requireFinalValue(key, absent)
		s.requireFinalValue("o/after-vouch", "after")
	})
}

// The copy of B lacks the writes, so reads after the vouch repropose them under new versions.
func TestCurrentDiskOverrulesReproposalsAfterVouch(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		keys := []string{key, "o/overwritten", "o/unchanged"}
		for _, key := range keys {
			s.writeOnly(nodeA, key, "old", nodeA, nodeC)
		}
		original := s.getLocalEntry(nodeA, key).Version
		disks := s.copyDisks([]int{nodeA, nodeB})
		s.write(nodeA, key, absent)
		s.write(nodeA, "o/overwritten", "new")
		s.requireFinalValue(key, absent)
		s.vouchForCopies(disks)
		for _, key := range keys {
			s.requireRead(nodeA, key, "old")
		}
		require.NotEqual(s.t, original, s.getLocalEntry(nodeA, key).Version)

		s.Nodes[nodeC].Start()
		s.StartRepair()
		require.True(s.t, s.followAdvice())
		s.requireFinalValue(key, absent)
		s.requireFinalValue("o/overwritten", "new")
		s.requireFinalValue("o/unchanged", "old")
		s.requireFinalValue("o/after-vouch", "after")
	})
}

// C has kept its witness, so it votes at once. It has had a handshake only with B, and no status poll.
func TestReadAfterVouchWritesNoDeletedObjectToCurrentDisk(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "deleted")
		disks := s.copyDisks([]int{nodeA, nodeB})
		s.write(nodeA, key, absent)
		s.requireFinalValue(key, absent)
		current := s.Nodes[nodeC].TakeSnapshot()
		s.vouchForCopies(disks)
		time.Sleep(checkpointTime)
		s.StopRepair()

		s.Nodes[nodeC].RestoreSnapshot(current)
		s.Nodes[nodeC].Start()
		s.checkHandshake(nodeC, nodeB)
		require.Greater(s.t, s.Nodes[nodeC].GetStatus().Incarnations[nodeA], s.Nodes[nodeA].GetStatus().Incarnation)
		time.Sleep(startDelay)
		s.requireReadOrRefusal(key, absent, nodeC)
		require.Zero(s.t, s.getLocalEntry(nodeC, key).Version)
		s.StartRepair()
		require.True(s.t, s.followAdvice())
		s.requireFinalValue(key, absent)
		s.requireFinalValue("o/after-vouch", "after")
	})
}

// vouchForOverwrittenCopies vouches for copies of A and B from before key was set to value, with no purge since.
// Only A has a vote for the old value, so a read reproposes it. It returns the state of C from before the power loss.
func (s *script) vouchForOverwrittenCopies(value string) (current testcluster.Snapshot) {
	s.writeOnly(nodeA, key, "old", nodeA, nodeC)
	s.writeOnly(nodeA, "o/unchanged", "old", nodeA, nodeC)
	disks := s.copyDisks([]int{nodeA, nodeB})
	s.Drop(testcluster.Requests("Confirm"))
	s.write(nodeA, key, value)
	s.StartRepair()
	time.Sleep(checkpointTime)
	current = s.Nodes[nodeC].TakeSnapshot()
	s.vouchForCopies(disks)
	return current
}

// requireReproposed requires that A holds a reproposal of key. It then waits for the requests in flight, because
// this network has no handshake that would fence them.
func (s *script) requireReproposed(key string) {
	s.t.Helper()
	time.Sleep(checkpointTime)
	entry := s.getLocalEntry(nodeA, key)
	require.NotEqual(s.t, entry.Version, entry.GetWriteVersion())
}

func TestReproposalAfterVouchWithoutPurgeReplacesNoWrite(t *testing.T) {
	t.Parallel()
	for _, value := range []string{"new", absent} {
		for _, hasWitness := range []bool{false, true} {
			runScript(t, 3, func(s *script) {
				current := s.vouchForOverwrittenCopies(value)
				s.requireRead(nodeA, key, "old")
				s.requireRead(nodeA, "o/unchanged", "old")
				s.requireReproposed(key)

				if hasWitness {
					s.Nodes[nodeC].RestoreSnapshot(current)
				}
				s.Nodes[nodeC].Start()
				s.StartRepair()
				require.False(s.t, s.followAdvice())
				s.requireDataLossReport(true)
				s.requireRead(nodeC, key, value)
				s.requireRead(nodeC, "o/unchanged", "old")
				s.requireRead(nodeC, "o/after-vouch", "after")
			})
		}
	}
}

// A has prepared its reproposal with B, and the request to C arrives after the handshake.
func TestReproposalInFlightAfterVouchReplacesNoWrite(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		current := s.vouchForOverwrittenCopies("new")
		s.StopRepair()
		s.Nodes[nodeC].RestoreSnapshot(current)
		s.Nodes[nodeC].Start()
		// A may first write back a reproposal from before the overwrite, which needs no fence.
		overwrite := s.getLocalEntry(nodeC, key).Version
		isReproposal := testcluster.Requests("Apply").To(nodeC).And(func(m *testcluster.Message) bool {
			item := &m.Request.(*replica.ApplyRequest).Items[0]
			return item.Lineage != nil && overwrite.Less(item.Version)
		})
		reproposal := s.Hold(isReproposal)
		others := s.Drop(testcluster.Requests().To(nodeC).And(func(m *testcluster.Message) bool { return !isReproposal(m) }))
		s.requireRead(nodeA, key, "old")
		s.WaitForMessages(reproposal, 1)

		s.checkHandshake(nodeC, nodeA)
		s.requireFenced(reproposal, "old")
		others.Release()
		s.StartRepair()
		s.followAdvice()
		s.requireRead(nodeC, key, "new")
	})
}

// D has missed the overwrite, and returns with its witness before E, which has the last copy. Neither pulls during the drop passes.
func TestReproposalAfterVouchWaitsForEveryAbsentMember(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.writeOnly(nodeA, key, "old", nodeA, nodeD, nodeE)
		disks := s.copyDisks([]int{nodeA, nodeB, nodeC})
		s.StartRepair()
		s.write(nodeA, "o/other", "other")
		time.Sleep(checkpointTime)
		s.StopRepair()
		s.writeOnly(nodeA, key, "new", nodeA, nodeB, nodeE)
		current := s.Nodes[nodeD].TakeSnapshot()
		s.vouchForCopies(disks)
		s.requireRead(nodeA, key, "old")
		s.requireReproposed(key)

		s.Nodes[nodeD].RestoreSnapshot(current)
		s.Nodes[nodeD].Start()
		s.Nodes[nodeD].StartRepair()
		time.Sleep(settleTime)
		s.Nodes[nodeD].StopRepair()
		s.Nodes[nodeE].Start()
		time.Sleep(settleTime)
		s.StartRepair()
		require.False(s.t, s.followAdvice())
		s.requireFinalValue(key, "new")
		s.requireFinalValue("o/after-vouch", "after")
	})
}

func (s *script) setClockOffsets(offset time.Duration) {
	for _, node := range s.Nodes {
		node.SetClockOffset(offset)
	}
}

// beginUpgrades ends the imitation of an earlier release on all nodes at once.
func beginUpgrades(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.StopRepair()
		node.SetClockOffset(0)
	}
	for _, node := range nodes {
		node.StartRepair()
	}
}

// upgradeNodes upgrades nodes one at a time.
func (s *script) upgradeNodes(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		beginUpgrades(node)
		s.WaitUntil("the upgraded node votes", func() bool {
			status := node.GetStatus()
			return status.Voting && !recovery.NeedsUpgradeFork(node.Member, status)
		})
	}
}

// formClusterWithCounters imitates an earlier release: while the clocks are before 1970, the incarnations are counters, and no fork is stored.
func (s *script) formClusterWithCounters(disks ...testcluster.Disk) {
	s.setClockOffsets(-40 * 365 * 24 * time.Hour)
	s.returnClusterTo(disks)
}

// The witnesses know the checkpoints from after the upgrade.
func TestClusterReturnsToBackupFromBeforeUpgradeWithoutVouch(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterWithCounters()
		s.write(nodeA, key, "restored")
		backup := s.Nodes[nodeA].CopyDisk()
		s.upgradeNodes(s.Nodes...)
		time.Sleep(settleTime)
		s.write(nodeA, key, "discarded")

		for _, node := range s.Nodes {
			node.WipeDisk()
		}
		s.Nodes[nodeA].RestoreDisk(backup)
		for _, node := range s.Nodes {
			node.Start()
		}
		s.requireFinalValue(key, "restored")
	})
}

// The discarded history has the higher counters. The writes continue while the members take new ones, in turn or all at once.
func TestHistoryThatAnEarlierReleaseDiscardedStaysDiscarded(t *testing.T) {
	t.Parallel()
	for _, batchSize := range []int{1, 3} {
		runScript(t, 3, func(s *script) {
			s.formClusterWithCounters()
			first := s.copyDisks([]int{nodeA})
			for range 3 {
				s.rebootAll()
				s.StartRepair()
				s.WaitUntilVoting()
			}
			s.write(nodeA, "o/purged", absent)
			s.write(nodeA, key, "discarded")
			s.requireFinalValue(key, "discarded")
			time.Sleep(checkpointTime)
			second := s.copyDisks([]int{nodeA})
			s.returnClusterTo(first)

			for batch := range slices.Chunk(s.Nodes, batchSize) {
				beginUpgrades(batch...)
				// No majority votes until the first two nodes of a simultaneous upgrade have recorded their incarnations.
				if err := <-s.startWrite(nodeB, "o/new", "new"); err != nil && batchSize > 1 {
					require.ErrorIs(s.t, err, quorum.ErrNoQuorum) // See TestSimultaneousUpgradeFailsNoWrite.
				} else {
					require.NoError(s.t, err)
				}
				for range 100 * batchSize {
					s.write(nodeB, "o/new", "new")
				}
			}
			s.rebootFromCopies(second)
			time.Sleep(checkpointTime)
			s.requireRead(nodeB, key, absent)
			require.True(s.t, s.followAdvice())
			s.requireFinalValue(key, absent)
			s.requireFinalValue("o/new", "new")
		})
	}
}

// A is backed up after its upgrade, and before those of B and C. The witnesses know the checkpoints since then.
func TestBackupFromDuringUpgradeStaysValid(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterWithCounters()
		older := s.Nodes[nodeB].CopyDisk()
		s.write(nodeA, key, "restored")
		s.upgradeNodes(s.Nodes[nodeA])
		time.Sleep(checkpointTime)
		newer := s.Nodes[nodeA].CopyDisk()
		s.upgradeNodes(s.Nodes[nodeB:]...)
		time.Sleep(settleTime)

		for _, node := range s.Nodes {
			node.WipeDisk()
		}
		s.Nodes[nodeA].RestoreDisk(newer)
		s.Nodes[nodeB].RestoreDisk(older)
		passes := s.Drop(testcluster.Requests("ListDamage")) // The recoveries last until the peers have returned all gossip.
		for _, node := range s.Nodes {
			node.Start()
			node.StartRepair()
			time.Sleep(checkpointTime)
		}
		// A store ignores gossip without news, so whether a poll delivers the checkpoints of a witness is a race.
		echoed := s.Nodes[nodeC].GetStatus().GetGossip()
		echoed.Incarnations[nodeC]++
		_, err := s.Nodes[nodeA].GetStore().MergeGossip(s.t.Context(), echoed)
		require.NoError(s.t, err)
		passes.Disable()
		require.False(s.t, s.followAdvice())
		s.requireFinalValue(key, "restored")
	})
}

func TestUpgradeNeedsOnlyAMajority(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterWithCounters()
		s.write(nodeA, key, "kept")
		s.Nodes[nodeC].Kill()
		s.upgradeNodes(s.Nodes[:nodeC]...)
		s.requireRead(nodeB, key, "kept")
	})
}

// returnFromUpgrade upgrades the cluster, and returns it to a backup from before that and to counters. It returns a disk of C from in between.
func (s *script) returnFromUpgrade() (discarded testcluster.Disk) {
	s.formClusterWithCounters()
	s.write(nodeA, key, "restored")
	first := s.Nodes[nodeA].CopyDisk()
	s.upgradeNodes(s.Nodes...)
	s.write(nodeA, "o/discarded", "discarded")
	time.Sleep(checkpointTime)
	discarded = s.Nodes[nodeC].CopyDisk()
	s.formClusterWithCounters(first)
	time.Sleep(settleTime)
	return discarded
}

// C is restored after the second upgrade, or at its turn in it.
func TestHistoryOfEarlierUpgradeStaysDiscarded(t *testing.T) {
	t.Parallel()
	for _, upgradedCount := range []int{3, 2} {
		runScript(t, 3, func(s *script) {
			discarded := s.returnFromUpgrade()
			s.write(nodeA, "o/new", "new")
			s.upgradeNodes(s.Nodes[:upgradedCount]...)
			time.Sleep(checkpointTime)

			s.setClockOffsets(0)
			s.rebootFrom(nodeC, discarded)
			s.StartRepair()
			time.Sleep(checkpointTime)
			s.requireRead(nodeA, "o/new", "new")
			require.True(s.t, s.followAdvice())
			s.requireFinalValue(key, "restored")
			s.requireFinalValue("o/discarded", absent)
			s.requireFinalValue("o/new", "new")
		})
	}
}

// C is restored from the first upgrade while A and B vote under the earlier release.
func TestHistoryOfEarlierUpgradeReachesNoVoterOfTheEarlierRelease(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		discarded := s.returnFromUpgrade()
		s.write(nodeA, "o/new", "new")
		time.Sleep(checkpointTime)
		s.enforceHandshakes()
		s.Nodes[nodeC].SetClockOffset(0)
		s.rebootFrom(nodeC, discarded)
		s.StartRepair()
		time.Sleep(settleTime)
		require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeA, 10))
		require.False(s.t, s.Nodes[nodeC].IsVoting())
		require.Positive(s.t, s.getLocalEntry(nodeC, "o/discarded").Size, "a possible last copy was dropped")
	})
}

// C is restored from the first upgrade while A and B have only counters, under which they have acknowledged a later write. All reboot.
func TestHistoryOfEarlierUpgradeReturnsBeforeAnyNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		discarded := s.returnFromUpgrade()
		s.setClockOffsets(0)
		s.write(nodeA, "o/new", "new")
		time.Sleep(checkpointTime)
		s.Nodes[nodeC].RestoreDisk(discarded)
		s.rebootAll()
		s.enforceHandshakes()
		s.StartRepair()
		s.followAdvice()
		s.requireDataLossReport(true)
		s.requireFinalValue("o/new", "new")
		entry := s.getLocalEntry(nodeA, "o/discarded")
		xfail.ExpectFailure(s.t, func(t require.TestingT) { require.False(t, entry.IsLive()) })
	})
}

// C has stored no fork. Before it learns those of A and B, a peer without them relays what a witness and a handshake have told it.
func TestGossipWithoutForksHidesNoDiscardedBackup(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "restored")
		first := s.copyDisks([]int{nodeA, nodeB})
		s.StartRepair()
		s.write(nodeA, key, "discarded")
		time.Sleep(checkpointTime)
		second := s.Nodes[nodeC].CopyDisk()
		s.returnClusterTo(first)
		time.Sleep(checkpointTime)
		s.StopRepair()

		s.rebootFrom(nodeC, second)
		current := s.Nodes[nodeA].GetStatus()
		relayed := &replica.Gossip{Incarnations: current.Incarnations, Checkpoints: current.Checkpoints}
		_, err := s.Nodes[nodeC].GetStore().MergeGossip(s.t.Context(), relayed)
		require.NoError(s.t, err)
		s.StartRepair()
		require.True(s.t, s.followAdvice())
		s.requireFinalValue(key, "restored")
	})
}

// No tombstone was ever purged. D joins the vouched members with an empty disk, and copies the reproposal before E returns.
func TestRejoinedMemberKeepsNoReproposalAfterVouch(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.writeOnly(nodeA, key, "old", nodeA, nodeD, nodeE)
		disks := s.copyDisks([]int{nodeA, nodeB, nodeC})
		s.StartRepair()
		s.write(nodeA, key, "new")
		s.requireFinalValue(key, "new")
		time.Sleep(checkpointTime)
		s.vouchForCopies(disks)
		s.requireRead(nodeA, key, "old")
		s.requireReproposed(key)
		s.Nodes[nodeD].WipeDisk()
		s.Nodes[nodeD].Start()
		s.StartRepair()
		s.WaitUntil("D votes", s.Nodes[nodeD].IsVoting)

		s.Nodes[nodeE].Start()
		s.StartRepair()
		s.followAdvice()
		s.requireFinalValue(key, "new")
		s.requireFinalValue("o/after-vouch", "after")
	})
}
