package interleaving

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// A and B see each other as merely old until the current disk of C reveals the purge.
func TestStaleDiskIsNoReferenceForAnother(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "deleted")
		disks := s.copyDisks([]int{nodeA, nodeB})
		s.write(nodeA, key, absent)
		s.requireFinalValue(key, absent)

		s.Nodes[nodeC].Kill()
		for member, disk := range disks {
			s.Nodes[member].RestoreDisk(disk)
			s.Nodes[member].Start()
		}
		s.Nodes[nodeA].StartRepair()
		time.Sleep(startDelay)
		s.Nodes[nodeC].Start()
		time.Sleep(checkpointTime)
		require.True(s.t, s.Nodes[nodeA].GetStatus().Stale)
		s.StartRepair()
		require.Equal(s.t, acceptLoss, s.followAdvice())
		s.requireFinalValue(key, absent)
	})
}

// The backup of A has a tombstone, which the rebooted C pulls. That of B has a later
// object, which was deleted too.
func TestRestoredTombstoneIsNoEvidenceAgainstAPurge(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, absent)
		older := s.Nodes[nodeA].CopyDisk()
		s.write(nodeA, key, "deleted")
		newer := s.Nodes[nodeB].CopyDisk()
		s.write(nodeA, key, absent)
		s.requireFinalValue(key, absent)

		s.Nodes[nodeA].RestoreDisk(older)
		s.Nodes[nodeB].RestoreDisk(newer)
		s.rebootAll()
		s.Nodes[nodeA].StartRepair()
		s.Nodes[nodeC].StartRepair()
		time.Sleep(checkpointTime)
		s.StartRepair()
		require.Equal(s.t, acceptLoss, s.followAdvice())
		s.requireFinalValue(key, absent)
	})
}

// The backup of A has only a suspect mark for an object that the backup of B holds.
func TestDropPassRemovesSuspectMarksOfDeletedObjects(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.writeOnly(nodeB, key, "deleted", nodeB, nodeC, nodeD, nodeE)
		write := record.KeyVersion{Key: key, Version: s.getLocalEntry(nodeB, key).Version}
		require.NoError(s.t, s.Nodes[nodeA].GetStore().MarkSuspect([]record.KeyVersion{write}))
		disks := s.copyDisks([]int{nodeA, nodeB})
		s.write(nodeB, key, absent)
		s.requireFinalValue(key, absent)

		for member, disk := range disks {
			s.rebootFrom(member, disk)
			s.recoverNode(member)
		}
		s.requireFinalValue(key, absent)
	})
}

// returnClusterTo restores the first len(disks) members, wipes the others, and reboots all.
func (s *script) returnClusterTo(disks []testcluster.Disk) {
	for member, node := range s.Nodes {
		if node.WipeDisk(); member < len(disks) {
			node.RestoreDisk(disks[member])
		}
	}
	s.rebootAll()
	s.StartRepair()
	s.resumeAfterRestore()
}

// resumeAfterRestore accepts a loss if one is reported, and waits until all vote.
func (s *script) resumeAfterRestore() {
	s.WaitUntil("all nodes vote", func() bool {
		if s.Nodes[nodeA].GetRepairer().GetReport().PossibleDataLoss == "" {
			return !slices.ContainsFunc(s.Nodes, func(node *testcluster.Node) bool { return !node.IsVoting() })
		}
		if !s.Nodes[nodeA].IsEarlierRelease {
			require.NoError(s.t, s.Nodes[nodeA].GetRepairer().AcceptLoss(s.t.Context()))
			return false
		}
		// The earlier release resumes by itself, and keeps its history.
		time.Sleep(checkpointTime)
		request := &replica.VouchRequest{Assertion: replica.Assertion{Members: s.Nodes[nodeA].GetView().GetConfiguration().Members, AcceptsLoss: true}}
		for member, node := range s.Nodes {
			request.Incarnations[member] = node.GetStatus().Incarnation
		}
		for _, node := range s.Nodes {
			_, err := node.GetStore().Vouch(s.t.Context(), request)
			require.NoError(s.t, err)
		}
		return false
	})
}

// The whole cluster returns to an earlier state. A alone is then restored from a backup of the
// discarded history, which has seen more reboots than the current one.
func TestBackupOfDiscardedHistoryDoesNotOverruleTheCluster(t *testing.T) {
	t.Parallel()
	for _, restored := range [][]int{{}, {nodeA}, {nodeA, nodeB, nodeC}} {
		t.Run(fmt.Sprint(len(restored), " restored disks"), func(t *testing.T) {
			t.Parallel()
			runScript(t, 3, func(s *script) {
				s.write(nodeA, key, "deleted")
				first := s.copyDisks(restored)
				for range 3 {
					s.rebootAll()
					s.requireFinalValue(key, "deleted")
				}
				s.write(nodeA, "o/purged", absent)
				s.write(nodeA, "o/discarded", "discarded")
				s.requireFinalValue("o/purged", absent)
				second := s.Nodes[nodeA].CopyDisk()

				s.returnClusterTo(first)
				s.write(nodeB, "o/new", "new")
				s.write(nodeB, key, absent)
				s.requireFinalValue(key, absent)

				s.rebootFromCopies([]testcluster.Disk{second})
				time.Sleep(settleTime)
				_, err := s.tryRead(nodeA, "o/discarded")
				require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
				for _, via := range []int{nodeB, nodeC} {
					require.Equal(s.t, []string{"o/new"}, s.listKeys(via, 10))
					s.requireRead(via, "o/discarded", absent)
				}
				require.Positive(s.t, s.getLocalEntry(nodeA, "o/discarded").Size, "a possible last copy was dropped")
				require.Equal(s.t, join, s.followAdvice())
				s.requireFinalValue("o/new", "new")
				require.Equal(s.t, []string{"o/new"}, s.listKeys(nodeA, 10))
				s.requireDataLossReport(false)
			})
		})
	}
}

// The last member stores no fork after the restore of the cluster, so only what its backup knows of the others exposes it.
func TestDiscardedBackupOfMemberWithoutForkStaysDiscarded(t *testing.T) {
	t.Parallel()
	restores := map[string]func(s *script, first []testcluster.Disk){
		"still copying": func(s *script, first []testcluster.Disk) {
			s.Nodes[nodeA].RestoreDisk(first[nodeA])
			s.Nodes[nodeB].WipeDisk()
		},
		"no loss reported": func(s *script, first []testcluster.Disk) {
			s.Nodes[nodeA].RestoreDisk(first[nodeA])
			s.Nodes[nodeB].RestoreDisk(first[nodeB])
		},
	}
	for name, restore := range restores {
		for _, hasWitness := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", witness ", hasWitness), func(t *testing.T) {
				t.Parallel()
				runScript(t, 3, func(s *script) {
					s.write(nodeA, key, "restored")
					first := s.copyDisks([]int{nodeA, nodeB})
					s.StartRepair()
					s.write(nodeA, key, "discarded")
					s.write(nodeA, "o/discarded", "discarded")
					time.Sleep(checkpointTime)
					second := s.Nodes[nodeC].CopyDisk()

					s.Nodes[nodeC].WipeDisk()
					restore(s, first)
					isCopying := name == "still copying"
					copies := s.Drop(testcluster.Requests("Fetch").From(nodeC).And(func(*testcluster.Message) bool { return isCopying }))
					s.rebootAll()
					s.StartRepair()
					if isCopying {
						time.Sleep(checkpointTime)
						require.NoError(s.t, s.Nodes[nodeA].GetRepairer().AcceptLoss(s.t.Context()))
					}
					s.WaitUntil("A and B vote", func() bool { return s.Nodes[nodeA].IsVoting() && s.Nodes[nodeB].IsVoting() })
					time.Sleep(checkpointTime)
					require.Equal(s.t, !isCopying, s.Nodes[nodeC].IsVoting())

					if s.Nodes[nodeC].RestoreDisk(second); !hasWitness {
						s.Nodes[nodeC].LosePower()
					}
					copies.Disable()
					s.Nodes[nodeC].Start()
					time.Sleep(checkpointTime) // The peers push their checkpoints before C polls them.
					s.StartRepair()
					require.Equal(s.t, join, s.followAdvice())
					s.requireFinalValue(key, "restored")
					s.requireFinalValue("o/discarded", absent)
				})
			})
		}
	}
}

// Every disk is restored or emptied, and only the last host has not rebooted.
func TestOneWitnessRevealsTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	for _, isEmptied := range []bool{false, true} {
		runScript(t, 3, func(s *script) {
			disks := s.copyDisks([]int{nodeA, nodeB, nodeC})
			s.StartRepair()
			s.write(nodeA, key, "lost")
			time.Sleep(checkpointTime)
			for member, node := range s.Nodes {
				if node.RestoreDisk(disks[member]); isEmptied {
					node.WipeDisk()
				}
				if member != nodeC {
					node.LosePower()
				}
			}
			for _, node := range s.Nodes {
				node.Start()
			}
			s.StartRepair()
			require.Equal(s.t, acceptLoss, s.followAdvice())
			s.requireFinalValue(key, absent)
		})
	}
}

// vouchForCopies restores A and B after a power loss, and vouches for them while C is off.
func (s *script) vouchForCopies(disks []testcluster.Disk) {
	for _, node := range s.Nodes {
		node.LosePower()
	}
	s.rebootFromCopies(disks)
	time.Sleep(checkpointTime)
	require.NoError(s.t, s.Nodes[nodeA].GetRepairer().Vouch(s.t.Context()))
	s.WaitUntilVoting()
	s.write(nodeA, "o/after-vouch", "after")
}

// overruleVouch decides for the history of member, which vouchForCopies has left out, and imports the write since then.
func (s *script) overruleVouch(member int) {
	s.t.Helper()
	s.StartRepair()
	s.requireDataLossReport(true)
	s.requireNoQuorum()
	s.keepHistoryOf(member)
	s.importFromQuarantine(nodeA, "o/after-vouch")
}

// The clocks are fast during the delete, so that its tombstone is above the write after the vouch.
func TestCurrentDiskOverrulesVouchForStaleDisks(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "deleted")
		disks := s.copyDisks([]int{nodeA, nodeB})
		s.Nodes[nodeA].SetClockOffset(time.Hour)
		s.write(nodeA, key, absent)
		s.Nodes[nodeA].SetClockOffset(0)
		s.write(nodeA, "o/before-vouch", "before")
		s.requireFinalValue(key, absent)
		time.Sleep(checkpointTime)
		s.vouchForCopies(disks)

		s.Nodes[nodeC].Start()
		s.StartRepair()
		time.Sleep(settleTime)
		s.requireDataLossReport(true)
		s.requireReadOrRefusal(key, absent, nodeA, nodeB, nodeC)
		require.Positive(s.t, s.getLocalEntry(nodeA, key).Size, "a possible last copy was dropped")
		s.overruleVouch(nodeC)
		s.requireFinalValue(key, absent)
		s.requireFinalValue("o/before-vouch", "before")
		s.requireFinalValue("o/after-vouch", "after")
	})
}

func TestReturningMemberReportsLossOnlyAfterVouchForOldDisks(t *testing.T) {
	t.Parallel()
	for _, isOld := range []bool{false, true} {
		runScript(t, 3, func(s *script) {
			s.write(nodeA, "o/purged", absent)
			s.requireFinalValue("o/purged", absent)
			disks := s.copyDisks([]int{nodeA, nodeB})
			s.write(nodeA, key, "value")
			time.Sleep(checkpointTime)
			if !isOld {
				disks = s.copyDisks([]int{nodeA, nodeB})
			}
			s.vouchForCopies(disks)
			s.Nodes[nodeC].Start()
			if s.StartRepair(); isOld {
				s.overruleVouch(nodeC)
			}
			require.Equal(s.t, noCommand, s.followAdvice())
			s.requireFinalValue(key, "value")
		})
	}
}

// A and B return to a time before a delete, whose tombstone C has purged. Only a copy of that tombstone
// proves that the object is no last copy.
func TestRestoredObjectIsQuarantinedUnlessADelayedDeleteArrives(t *testing.T) {
	t.Parallel()
	for _, isDelivered := range []bool{false, true} {
		t.Run(fmt.Sprint("delivered ", isDelivered), func(t *testing.T) {
			t.Parallel()
			runScript(t, 3, func(s *script) {
				s.write(nodeA, key, "deleted")
				disks := s.copyDisks([]int{nodeA, nodeB})
				s.write(nodeC, key, absent)
				tombstone := replica.Item{Entry: s.getLocalEntry(nodeC, key)}
				s.requireFinalValue(key, absent)

				s.rebootFromCopies(disks)
				s.StopRepair()
				if isDelivered {
					s.applyDirectly(nodeA, tombstone)
				}
				s.StartRepair()
				require.Equal(s.t, acceptLoss, s.followAdvice())
				s.requireFinalValue(key, absent)
				require.Equal(s.t, isDelivered, len(s.Nodes[nodeB].ReadQuarantine()) == 0)
			})
		})
	}
}
