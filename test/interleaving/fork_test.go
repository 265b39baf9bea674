package interleaving

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/testcluster"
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
			s.StartRepair()
			require.Equal(s.t, acceptLoss, s.followAdvice())
			s.requireFinalValue(key, "old")
			time.Sleep(checkpointTime)
			backup := s.Nodes[member].CopyDisk()
			s.Nodes[member].WipeDisk()
			s.Nodes[member].Start()
			s.requireFinalValue(key, "old")
			s.write(nodeC, key, "new")

			s.rebootFrom(member, backup)
			s.StartRepair()
			require.Equal(s.t, noCommand, s.followAdvice())
			s.requireFinalValue(key, "new")
		})
	}
}

func TestDiscardedHistoryStaysDiscardedAfterManyPowerLosses(t *testing.T) {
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
			require.Equal(s.t, join, s.followAdvice())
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
		s.overruleVouch(nodeC)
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
		s.overruleVouch(nodeC)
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
		s.requireExcluded(nodeC, nodeB)
		time.Sleep(startDelay)
		s.requireReadOrRefusal(key, absent, nodeC)
		require.Zero(s.t, s.getLocalEntry(nodeC, key).Version)
		s.StartRepair()
		s.overruleVouch(nodeC)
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

// requireReproposed requires that A holds a reproposal of key. It first waits for the requests in flight.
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
				s.overruleVouch(nodeC)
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
		replies := s.Observe(testcluster.Replies("Apply").From(nodeA).To(nodeC))
		reproposal.Release()
		s.WaitForMessages(replies, 1)
		require.ErrorIs(s.t, replies.GetMessages()[0].Err, replica.ErrUnreachable)
		require.Equal(s.t, overwrite, s.getLocalEntry(nodeC, key).Version)
		others.Release()
		s.StartRepair()
		s.overruleVouch(nodeC)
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
		s.overruleVouch(nodeD)
		s.requireFinalValue(key, "new")
		s.requireFinalValue("o/after-vouch", "after")
	})
}

func (s *script) setClockOffsets(offset time.Duration) {
	for _, node := range s.Nodes {
		node.SetClockOffset(offset)
	}
}

// beginUpgrades restarts nodes under this release, all at once.
func beginUpgrades(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.Kill()
		node.IsEarlierRelease = false
	}
	for _, node := range nodes {
		node.Start()
		node.StartRepair()
	}
}

// upgradeNodes upgrades nodes one at a time. If that completes the upgrade, it waits for the cluster version.
func (s *script) upgradeNodes(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		beginUpgrades(node)
		s.WaitUntil("the upgraded node votes", node.IsVoting)
	}
	if !slices.ContainsFunc(s.Nodes, func(node *testcluster.Node) bool { return node.IsEarlierRelease || !node.IsRunning() }) {
		s.WaitUntil("the upgrade has finished", func() bool {
			return !slices.ContainsFunc(s.Nodes, func(node *testcluster.Node) bool { return node.GetStore().GetClusterVersion() == 0 })
		})
	}
}

// setEarlierRelease selects the release of the next process on every node.
func (s *script) setEarlierRelease(isEarlier bool) {
	for _, node := range s.Nodes {
		node.IsEarlierRelease = isEarlier
	}
}

// formClusterUnderEarlierRelease is returnClusterTo under the earlier release.
func (s *script) formClusterUnderEarlierRelease(disks ...testcluster.Disk) {
	s.setEarlierRelease(true)
	s.returnClusterTo(disks)
}

// The witnesses know the checkpoints from after the upgrade.
func TestClusterReturnsToBackupFromBeforeUpgradeWithAReset(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
		s.write(nodeA, key, "restored")
		backup := s.Nodes[nodeA].CopyDisk()
		s.upgradeNodes(s.Nodes...)
		time.Sleep(settleTime)
		s.write(nodeA, key, "discarded")

		for _, node := range s.Nodes {
			node.WipeDisk()
		}
		s.Nodes[nodeA].RestoreDisk(backup)
		s.resetClusterTo(nodeA)
		s.requireFinalValue(key, "restored")
	})
}

// The discarded history has the higher counters. The writes continue while the members are upgraded, in turn or all at once.
func TestHistoryThatAnEarlierReleaseDiscardedStaysDiscarded(t *testing.T) {
	t.Parallel()
	for _, batchSize := range []int{1, 3} {
		runScript(t, 3, func(s *script) {
			s.formClusterUnderEarlierRelease()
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
				for range 100 * batchSize {
					s.write(nodeB, "o/new", "new")
				}
			}
			s.rebootFromCopies(second)
			time.Sleep(checkpointTime)
			s.requireRead(nodeB, key, absent)
			require.Equal(s.t, join, s.followAdvice())
			s.requireFinalValue(key, absent)
			s.requireFinalValue("o/new", "new")
		})
	}
}

// A is backed up after its upgrade, and before those of B and C. The witnesses know the checkpoints since then.
func TestClusterReturnsToBackupFromDuringUpgradeWithAReset(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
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
		s.resetClusterTo(nodeA)
		s.requireFinalValue(key, "restored")
	})
}

func TestUpgradeNeedsOnlyAMajority(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.formClusterUnderEarlierRelease()
		s.write(nodeA, key, "kept")
		s.Nodes[nodeC].Kill()
		s.upgradeNodes(s.Nodes[:nodeC]...)
		s.requireRead(nodeB, key, "kept")
	})
}

// returnFromUpgrade upgrades the cluster, and returns it to a backup from before that and to the earlier release. It returns a disk of C from in between.
func (s *script) returnFromUpgrade() (discarded testcluster.Disk) {
	s.formClusterUnderEarlierRelease()
	s.write(nodeA, key, "restored")
	first := s.Nodes[nodeA].CopyDisk()
	s.upgradeNodes(s.Nodes...)
	s.write(nodeA, "o/discarded", "discarded")
	time.Sleep(checkpointTime)
	discarded = s.Nodes[nodeC].CopyDisk()
	s.formClusterUnderEarlierRelease(first)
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

			s.setEarlierRelease(false)
			s.rebootFrom(nodeC, discarded)
			s.StartRepair()
			time.Sleep(checkpointTime)
			s.requireRead(nodeA, "o/new", "new")
			require.NotZero(s.t, s.followAdvice()&join)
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
		s.Nodes[nodeC].IsEarlierRelease = false
		s.rebootFrom(nodeC, discarded)
		s.StartRepair()
		time.Sleep(settleTime)
		require.ElementsMatch(s.t, []string{key, "o/new"}, s.listKeys(nodeA, 10))
		require.False(s.t, s.Nodes[nodeC].IsVoting())
		require.Positive(s.t, s.getLocalEntry(nodeC, "o/discarded").Size, "a possible last copy was dropped")
	})
}

// C is restored from the first upgrade while A and B run the earlier release, under which they have acknowledged a later write. All reboot.
func TestHistoryOfEarlierUpgradeStaysDiscardedBeforeAnyNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		discarded := s.returnFromUpgrade()
		s.setEarlierRelease(false)
		s.write(nodeA, "o/new", "new")
		time.Sleep(checkpointTime)
		s.Nodes[nodeC].RestoreDisk(discarded)
		s.rebootAll()
		s.StartRepair()
		time.Sleep(settleTime)
		s.requireReadOrRefusal("o/discarded", absent, nodeA, nodeB, nodeC)
		require.NoError(s.t, s.Nodes[nodeA].GetRepairer().Vouch(s.t.Context()))
		require.Equal(s.t, join, s.followAdvice())
		s.requireFinalValue("o/new", "new")
		s.requireFinalValue("o/discarded", absent)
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
		relayed := &replica.Gossip{Incarnations: current.Incarnations, Ancestry: replica.Ancestry{Checkpoints: current.Checkpoints}}
		_, err := s.Nodes[nodeC].GetStore().MergeGossip(s.t.Context(), relayed)
		require.ErrorContains(s.t, err, "conflicts")
		s.StartRepair()
		require.Equal(s.t, join, s.followAdvice())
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
		s.overruleVouch(nodeE)
		s.requireFinalValue(key, "new")
		s.requireFinalValue("o/after-vouch", "after")
	})
}
