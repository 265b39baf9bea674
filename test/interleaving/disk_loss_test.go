package interleaving

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

// checkpointTime is enough for a write to reach the checkpoints that the peers store.
const checkpointTime = 3 * time.Second

const gapKey = "o/in-lost-commit"

var logConditions = map[string]bool{"intact log": false, "log with a gap": true}

// forEachSize runs steps on a cluster of each size. majority has the lowest members.
func forEachSize(t *testing.T, sizes []int, steps func(s *script, majority []int)) {
	t.Helper()
	t.Parallel()
	for _, size := range sizes {
		t.Run(fmt.Sprintf("N=%d", size), func(t *testing.T) {
			t.Parallel()
			majority := make([]int, size/2+1)
			for member := range majority {
				majority[member] = member
			}
			runScript(t, size, func(s *script) { steps(s, majority) })
		})
	}
}

func (s *script) copyDisks(members []int) (disks []testcluster.Disk) {
	for _, member := range members {
		disks = append(disks, s.Nodes[member].CopyDisk())
	}
	return disks
}

// rebootFromCopies restores the first len(disks) members at once, with no witness.
func (s *script) rebootFromCopies(disks []testcluster.Disk) {
	for member, disk := range disks {
		s.rebootFrom(member, disk)
	}
	s.StartRepair()
}

// corruptIndexes makes members rebuild their indexes. If hasGap is set, their logs lose
// the commit of gapKey, which must have been written.
func (s *script) corruptIndexes(members []int, hasGap bool) {
	for _, member := range members {
		node := s.Nodes[member]
		require.NoError(s.t, node.GetStore().Flush(s.t.Context()))
		node.Kill()
		require.Positive(s.t, node.CorruptIndex())
		if hasGap {
			require.Positive(s.t, node.CorruptContent([]byte(gapKey)))
		}
		node.Start()
	}
}

// Only a majority has a write. One of its disks is wiped, and the others lose their
// indexes, but not that write's frame.
func TestLastCopiesOnRebuiltDisksSurvive(t *testing.T) {
	t.Parallel()
	for name, hasGap := range logConditions {
		t.Run(name, func(t *testing.T) {
			forEachSize(t, []int{3, 7}, func(s *script, majority []int) {
				s.write(nodeA, gapKey, "filler")
				s.write(nodeA, "o/purged", absent)
				s.requireFinalValue("o/purged", absent)
				s.StopRepair()
				s.writeOnly(nodeA, key, "value", majority...)
				s.corruptIndexes(majority[1:], hasGap)
				s.Nodes[nodeA].WipeDisk()
				s.Nodes[nodeA].Start()
				s.StartRepair()
				require.Equal(s.t, map[bool]commands{true: acceptLoss}[hasGap], s.followAdvice())
				s.requireFinalValue(key, "value")
			})
		})
	}
}

// A majority loses its indexes after a purge. The deleted object's segment is still there,
// and compaction has removed that of its tombstone.
func TestServiceResumesAfterMajorityRebuildsItsIndexes(t *testing.T) {
	t.Parallel()
	for name, hasGap := range logConditions {
		t.Run(name, func(t *testing.T) {
			forEachSize(t, []int{1, 2, 3, 7}, func(s *script, majority []int) {
				const fillerCount = 20
				s.write(nodeA, key, "deleted")
				for index := range fillerCount {
					s.write(nodeA, fmt.Sprint("o/filler/", index), "filler")
				}
				s.write(nodeA, key, absent)
				s.requireFinalValue(key, absent)
				for range 2 * fillerCount {
					s.write(nodeA, "o/kept", "overwritten")
				}
				// Without a complete disk, a delete whose commits are gone is lost.
				if !hasGap || len(majority) < len(s.Nodes) {
					for _, member := range majority {
						require.NoError(s.t, s.Nodes[member].GetStore().Compact(s.t.Context()))
					}
				}
				s.write(nodeA, gapKey, "filler")
				s.write(nodeA, "o/kept", "kept")
				s.corruptIndexes(majority, hasGap)
				s.StartRepair()
				require.Equal(s.t, map[bool]commands{true: acceptLoss}[hasGap], s.followAdvice())
				s.requireFinalValue(key, absent)
				s.requireFinalValue("o/kept", "kept")
			})
		})
	}
}

// A majority returns with backups from before a purge. No node can tell the deleted
// object from one that only those disks held, so neither is served or dropped until
// the operator decides.
func TestMajorityOfStaleBackupsWaitsForOneVouch(t *testing.T) {
	forEachSize(t, []int{3, 4, 7}, func(s *script, majority []int) {
		s.write(nodeA, "o/kept", "kept")
		s.write(nodeA, key, "deleted")
		disks := s.copyDisks(majority)
		s.write(nodeA, key, absent)
		s.write(nodeA, "o/later", "later")
		s.requireFinalValue(key, absent)

		s.rebootFromCopies(disks)
		time.Sleep(settleTime)
		for _, member := range majority {
			require.Positive(s.t, s.getLocalEntry(member, key).Size, "node %d dropped a possible last copy", member)
			require.True(s.t, asksForVouch(s.Nodes[member]))
			s.requireReadOrRefusal(key, absent, member)
		}
		require.Equal(s.t, acceptLoss, s.followAdvice())
		s.requireFinalValue(key, absent)
		s.requireFinalValue("o/kept", "kept")
		s.requireFinalValue("o/later", "later")
	})
}

// As above, but the purged key is in no backup, so there is nothing to decide.
func TestMajorityOfStaleBackupsQuarantinesNothingIfNoRecordIsInDoubt(t *testing.T) {
	forEachSize(t, []int{3, 7}, func(s *script, majority []int) {
		s.write(nodeA, "o/kept", "overwritten")
		disks := s.copyDisks(majority)
		s.write(nodeA, "o/kept", "kept")
		s.write(nodeA, key, absent)
		s.requireFinalValue(key, absent)

		s.rebootFromCopies(disks)
		require.Equal(s.t, acceptLoss, s.followAdvice())
		for _, member := range majority {
			require.Empty(s.t, s.Nodes[member].ReadQuarantine())
		}
		s.requireFinalValue("o/kept", "kept")
	})
}

// A wiped node must not vote on the evidence of those that missed a write, and so
// complete the cover that lets the stale disks drop it.
func TestWipedNodeDoesNotOutvoteStaleDisks(t *testing.T) {
	const lastKey = "o/only-on-old-disks"
	forEachSize(t, []int{3, 7}, func(s *script, majority []int) {
		s.Drop(testcluster.Requests("Fetch").And(func(m *testcluster.Message) bool { return m.From >= len(majority) }))
		s.writeOnly(nodeA, lastKey, "value", majority...)
		disks := s.copyDisks(majority)
		s.write(nodeA, "o/purged", absent)
		s.Nodes[nodeA].StartRepair()
		s.WaitUntil("the tombstone is purged", func() bool { return s.Nodes[nodeA].GetStatus().TombstoneCount == 0 })

		s.rebootFromCopies(disks)
		s.Nodes[nodeA].WipeDisk()
		s.Nodes[nodeA].Start()
		s.StartRepair()
		time.Sleep(settleTime)
		require.Positive(s.t, s.getLocalEntry(nodeB, lastKey).Size, "the last copies were dropped")
		s.requireReadOrRefusal(lastKey, "value", majority...)
	})
}

func TestKnownLossStopsServiceUntilItIsAccepted(t *testing.T) {
	forEachSize(t, []int{3, 7}, func(s *script, majority []int) {
		wipe := func(members []int) {
			for _, member := range members {
				s.Nodes[member].WipeDisk()
			}
			s.rebootAll()
			s.StartRepair()
		}
		requireRefusal := func() {
			s.t.Helper()
			time.Sleep(settleTime)
			s.requireDataLossReport(true)
			for member := range s.Nodes {
				_, err := s.tryRead(member, key)
				require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
			}
		}
		s.write(nodeA, key, "value")
		s.StartRepair()
		s.requireDataLossReport(false)
		wipe(majority[1:])
		s.requireFinalValue(key, "value")
		s.requireDataLossReport(false)

		wipe(majority)
		requireRefusal()
		s.rebootAll()
		s.StartRepair()
		requireRefusal()
		require.Contains(s.t, s.Nodes[nodeB].GetRepairer().GetReport().PossibleDataLoss, "node00, node01")

		s.Nodes[nodeA].Kill()
		require.ErrorContains(s.t, s.Nodes[nodeB].GetRepairer().AcceptLoss(s.t.Context()), "unreachable: node00")
		s.Nodes[nodeA].Start()
		s.StartRepair()
		require.Equal(s.t, acceptLoss, s.followAdvice())
		s.requireFinalValue(key, "value")

		s.setClockOffsets(-24 * time.Hour)
		wipe(majority)
		requireRefusal()
		require.Equal(s.t, acceptLoss, s.followAdvice())
		s.requireFinalValue(key, "value")
	})
}

// writeAfterCopy returns a disk of A that lacks a write which only A and holders have.
// All nodes have run their repair since, but none could pull that write.
func (s *script) writeAfterCopy(holders ...int) testcluster.Disk {
	s.write(nodeA, key, "old")
	s.StartRepair()
	time.Sleep(checkpointTime)
	disk := s.Nodes[nodeA].CopyDisk()
	pulls := s.Drop(testcluster.Requests("Fetch"))
	defer pulls.Release()
	s.writeOnly(nodeA, key, "new", append(holders, nodeA)...)
	time.Sleep(checkpointTime)
	s.StopRepair()
	return disk
}

// After a power loss C is dead, and A has an old disk and no witness.
func TestVouchIsRefusedForDiskThatPeersKnowToBeOld(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.Nodes[nodeA].RestoreDisk(s.writeAfterCopy(nodeC))
		s.rebootAll()
		s.Nodes[nodeC].Kill()
		s.StartRepair()
		time.Sleep(settleTime)
		require.ErrorContains(s.t, s.Nodes[nodeB].GetRepairer().Vouch(s.t.Context()), "emptied or restored: node00")
		require.False(s.t, asksForVouch(s.Nodes[nodeA]) || asksForVouch(s.Nodes[nodeB]))
		s.Nodes[nodeC].Start()
		s.requireFinalValue(key, "new")
	})
}

// One copy of a write is corrupt, and the other is rolled back across a power loss.
func TestCorruptCopyAndRollbackDoNotRevertAcknowledgedWrite(t *testing.T) {
	forEachSize(t, []int{2, 3}, func(s *script, _ []int) {
		disk := s.writeAfterCopy(nodeB)
		s.corruptValue(nodeB, "new")
		s.Nodes[nodeA].RestoreDisk(disk)
		s.rebootAll()
		s.StartRepair()
		time.Sleep(settleTime)
		for member := range s.Nodes {
			_, err := s.tryRead(member, key)
			require.ErrorIs(s.t, err, quorum.ErrDamaged)
		}
	})
}

// restoreMemorySnapshot makes A vote without a write that only the unreachable C has now.
func (s *script) restoreMemorySnapshot() {
	s.write(nodeA, key, "old")
	snapshot := s.Nodes[nodeA].TakeSnapshot()
	s.Nodes[nodeA].Start()
	s.writeAfterCopy(nodeC)
	s.Partition(nodeC)
	s.Nodes[nodeA].RestoreSnapshot(snapshot)
	s.Nodes[nodeA].Start()
	require.True(s.t, s.Nodes[nodeA].IsVoting())
}

func TestNodeRestoredWithItsMemoryStopsVoting(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.restoreMemorySnapshot()
		s.StartRepair()
		time.Sleep(startDelay)
		require.False(s.t, s.Nodes[nodeA].IsVoting())
		s.requireReadOrRefusal(key, "new", nodeA, nodeB)
		s.requireFinalValue(key, "new")
	})
}

// No repair runs, so only the handshake can expose the old disk.
func TestHandshakeVoidsVotesOfNodeRestoredWithItsMemory(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.restoreMemorySnapshot()
		s.checkHandshake(nodeB, nodeA)
		for _, via := range []int{nodeA, nodeB} {
			_, err := s.tryRead(via, key)
			require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
		}
		s.requireFinalValue(key, "new")
	})
}

// The only node loses power, and the body of its last write is corrupted.
func TestCorruptLastWriteDoesNotPassAsTorn(t *testing.T) {
	t.Parallel()
	runScript(t, 1, func(s *script) {
		s.StartRepair()
		s.write(nodeA, key, "old")
		s.write(nodeA, key, "new")
		time.Sleep(time.Second)
		s.Nodes[nodeA].LosePower()
		require.Equal(s.t, 1, s.Nodes[nodeA].CorruptContent([]byte("<<new>>")))
		s.Nodes[nodeA].Start()
		s.recoverNode(nodeA)
		_, err := s.tryRead(nodeA, key)
		require.ErrorIs(s.t, err, quorum.ErrDamaged)
	})
}

// Every combination of faults on two of three nodes, with backups from before and after a
// purge. C has every write, so at most one vouch must restore exactly that state.
func TestOneCurrentDiskRestoresTheCluster(t *testing.T) {
	t.Parallel()
	faults := []string{"reboot", "wipe", "gap", "older backup", "newer backup"}
	for index := range 2 * len(faults) * len(faults) {
		chosen := []string{faults[index%len(faults)], faults[index/len(faults)%len(faults)]}
		rebootsAll := index >= len(faults)*len(faults)
		t.Run(fmt.Sprintf("%s, %s, power loss %t", chosen[0], chosen[1], rebootsAll), func(t *testing.T) {
			t.Parallel()
			runScript(t, 3, func(s *script) {
				s.write(nodeA, "o/kept", "kept")
				backups := map[string][]testcluster.Disk{}
				for _, name := range []string{"older backup", "newer backup"} {
					s.write(nodeA, "o/"+name, "deleted")
					backups[name] = s.copyDisks([]int{nodeA, nodeB})
					s.write(nodeA, "o/"+name, absent)
					s.requireFinalValue("o/"+name, absent)
				}
				s.write(nodeA, gapKey, "filler")
				s.write(nodeA, key, "latest")
				for member, fault := range chosen {
					switch node := s.Nodes[member]; fault {
					case "gap":
						s.corruptIndexes([]int{member}, true)
					case "reboot":
						node.LosePower()
						node.Start()
					case "wipe":
						node.WipeDisk()
						node.Start()
					default:
						s.rebootFrom(member, backups[fault][member])
					}
				}
				if rebootsAll {
					s.rebootAll()
				}
				s.StartRepair()
				require.Equal(s.t, map[bool]commands{false: acceptLoss}[slices.Contains(chosen, "reboot")], s.followAdvice())
				s.requireFinalValue(key, "latest")
				require.Equal(s.t, []string{gapKey, "o/kept", key}, s.listKeys(nodeA, 10))
			})
		})
	}
}
