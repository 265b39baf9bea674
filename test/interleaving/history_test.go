package interleaving

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/recovery"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// requireNoQuorum requires that no running node answers a read.
func (s *script) requireNoQuorum() {
	s.t.Helper()
	for member, node := range s.Nodes {
		if node.IsRunning() {
			value, err := s.tryRead(member, key)
			require.ErrorIs(s.t, err, quorum.ErrNoQuorum, "node %d read %q", member, value)
		}
	}
}

func (s *script) listQuarantine(member int) (keys []string) {
	for _, saved := range s.Nodes[member].ReadQuarantine() {
		keys = append(keys, "o"+saved.Name)
	}
	return keys
}

// Only B stores the fork of A after a power loss. A then loses its disk, and recovers while B is off.
func TestInterruptedForkCausesNoConflict(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.write(nodeA, key, "value")
		s.rebootAll()
		known := s.Nodes[nodeB].GetStatus().Forks
		forks := s.Drop(testcluster.Requests("MergeGossip").To(nodeC, nodeD, nodeE).And(func(m *testcluster.Message) bool {
			return slices.ContainsFunc(m.Request.(*replica.Gossip).Forks.List(), func(fork replica.Fork) bool { return !known.Contains(fork.ID) })
		}))
		s.Nodes[nodeA].StartRepair()
		time.Sleep(checkpointTime)
		require.Greater(s.t, len(s.Nodes[nodeB].GetStatus().Forks.List()), len(known.List()))
		s.Nodes[nodeB].Kill()
		s.Nodes[nodeA].WipeDisk()
		s.Nodes[nodeA].LosePower()
		forks.Release()
		s.StartRepair()
		require.Equal(s.t, vouch, s.followAdvice())

		s.Nodes[nodeA].Start()
		s.recoverNode(nodeA)
		s.Nodes[nodeB].Start()
		s.StartRepair()
		require.Equal(s.t, noCommand, s.followAdvice())
		s.requireFinalValue(key, "value")
	})
}

// No checkpoint lies between the backups and the later copy of C, which is the last to vote after the restore.
func TestCopyFromRightAfterARestoredBackupIsRefused(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		backups := s.copyDisks([]int{nodeA, nodeB, nodeC})
		s.write(nodeA, key, "discarded")
		later := s.Nodes[nodeC].CopyDisk()
		for member, disk := range backups {
			s.rebootFrom(member, disk)
		}
		for member := range s.Nodes {
			s.recoverNode(member)
		}

		s.rebootFrom(nodeC, later)
		s.StartRepair()
		require.Equal(s.t, join, s.followAdvice())
		s.requireFinalValue(key, absent)
		require.Equal(s.t, []string{key}, s.listQuarantine(nodeC))
	})
}

func TestResetKeepsSharedRecordsAndQuarantinesTheOthers(t *testing.T) {
	forEachSize(t, []int{2, 3, 7}, func(s *script, _ []int) {
		s.write(nodeA, "o/shared", "shared")
		s.write(nodeA, "o/deleted", "restored")
		s.write(nodeA, key, "restored")
		backup := s.Nodes[nodeA].CopyDisk()
		s.write(nodeA, key, "discarded")
		s.write(nodeA, "o/later", "discarded")
		s.write(nodeA, "o/deleted", absent)
		s.requireFinalValue("o/deleted", absent)

		s.Nodes[nodeA].RestoreDisk(backup)
		copies := s.Observe(testcluster.Replies("Fetch").And(func(m *testcluster.Message) bool {
			reply, _ := m.Reply.(*replica.FetchReply)
			return reply != nil && slices.ContainsFunc(reply.Items, func(item replica.Item) bool { return item.Key == "o/shared" })
		}))
		s.resetClusterTo(nodeA)
		require.Empty(s.t, copies.GetMessages())
		for key, expected := range map[string]string{key: "restored", "o/deleted": "restored", "o/shared": "shared", "o/later": absent} {
			s.requireFinalValue(key, expected)
		}
		for member := nodeB; member < len(s.Nodes); member++ {
			require.ElementsMatch(s.t, []string{key, "o/later"}, s.listQuarantine(member))
		}
	})
}

func TestJoiningDisksAloneFormNoCluster(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "value")
		s.joinHistory(replica.NewHistoryID(), s.Nodes...)
		time.Sleep(settleTime)
		s.requireNoQuorum()
		require.Contains(s.t, s.Nodes[nodeA].GetRepairer().GetReport().NextAction, "plenum history reset")
		s.resetClusterTo(nodeB)
		s.requireFinalValue(key, "value")
	})
}

func TestWriteReplacesNoRecordBeforeItsQuarantine(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.writeOnly(nodeC, key, "last copy", nodeC)
		s.Nodes[nodeC].JoinHistory(s.Nodes[nodeA].GetHistoryID())
		s.Nodes[nodeC].Start()
		s.write(nodeA, key, "new")
		s.requireFinalValue(key, "new")
		require.Equal(s.t, []string{key}, s.listQuarantine(nodeC))
		require.Equal(s.t, encodeValue("last copy"), s.Nodes[nodeC].ReadQuarantine()[0].Body)
	})
}

// All disks return to a discarded history, and only the host of C has not rebooted.
func TestOneWitnessRevealsThatAllDisksAreFromAnotherHistory(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		discarded := s.restoreClusterWithClockOffset(0, s.rebootAll, nodeA, nodeB, nodeC)
		s.Nodes[nodeC].RestoreDisk(discarded[nodeC])
		s.rebootFromCopies(discarded[:nodeC])
		s.Nodes[nodeC].Start()
		s.StartRepair()
		time.Sleep(settleTime)
		s.requireNoQuorum()
		require.Contains(s.t, s.Nodes[nodeA].GetRepairer().GetReport().Blocker, recovery.ConflictWitness)
		s.resetClusterTo(nodeA)
		s.requireFinalValue("o/discarded", "discarded")
	})
}

// A and B have old disks, which only C can tell. Too few members run for any gossip to be merged, and then C fails.
func TestOldDiskStaysKnownAfterItsWitnessHasFailed(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		backups := s.copyDisks([]int{nodeA, nodeB})
		s.Nodes[nodeD].LosePower()
		s.Nodes[nodeE].LosePower()
		s.StartRepair()
		s.write(nodeC, key, "value")
		time.Sleep(checkpointTime)
		s.rebootFromCopies(backups)
		time.Sleep(checkpointTime)

		s.Nodes[nodeC].Kill()
		s.Nodes[nodeA].Restart()
		s.Nodes[nodeD].Start()
		s.Nodes[nodeE].Start()
		s.StartRepair()
		time.Sleep(settleTime)
		require.ErrorContains(s.t, s.Nodes[nodeD].GetRepairer().Vouch(s.t.Context()), "emptied or restored: node00, node01")
		s.Nodes[nodeC].Start()
		s.requireFinalValue(key, "value")
	})
}

func TestOutvotedNodeServesNoDiscardedObjectInAvailableMode(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.rebootFromCopies(s.restoreClusterWithClockOffset(0, s.rebootAll, nodeA))
		time.Sleep(checkpointTime)
		values := make([]quorum.Value, 1)
		_, err := s.Nodes[nodeA].GetCoordinator().Read(s.t.Context(), quorum.ConsistencyAvailable, []string{"o/discarded"}, values)
		require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
	})
}

func TestManyForksRenewTheHistoryOnceAllMembersVote(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.StartRepair()
		first := s.Nodes[nodeA].GetHistoryID()
		for len(s.Nodes[nodeA].GetStatus().Forks.List()) <= recovery.MaxForkCount {
			s.rebootAll()
			s.Nodes[nodeC].Kill()
			s.StartRepair()
			require.NoError(s.t, s.Nodes[nodeA].GetRepairer().Vouch(s.t.Context()))
		}
		require.Equal(s.t, first, s.Nodes[nodeA].GetHistoryID())

		s.Nodes[nodeC].Start()
		s.StartRepair()
		for range 50 {
			s.write(nodeB, key, "value")
		}
		for _, node := range s.Nodes {
			status := node.GetStatus()
			require.Equal(s.t, first, status.History.Predecessor)
			require.Empty(s.t, status.Forks.List())
			require.True(s.t, status.Voting)
		}
	})
}

// A is killed after it has sent the activation to no one, or only to B. Then the power fails.
func TestInterruptedHistoryChangeEndsWithoutAnOperator(t *testing.T) {
	t.Parallel()
	for _, uninformed := range [][]int{{nodeB, nodeC}, {nodeC}} {
		for _, losesDisk := range []bool{false, true} {
			runScript(t, 3, func(s *script) {
				s.formClusterUnderEarlierRelease()
				s.write(nodeA, key, "value")
				activations := s.Drop(testcluster.Requests("MergeGossip").To(uninformed...).And(func(m *testcluster.Message) bool {
					return !m.Request.(*replica.Gossip).History.ID.IsZero()
				}))
				s.setEarlierRelease(false)
				for _, node := range s.Nodes {
					node.Restart()
				}
				s.Nodes[nodeA].StartRepair()
				time.Sleep(checkpointTime)
				require.NotZero(s.t, s.Nodes[nodeA].GetHistoryID())
				require.Zero(s.t, s.Nodes[nodeC].GetHistoryID())

				if losesDisk {
					s.Nodes[nodeA].WipeDisk()
				}
				s.rebootAll()
				activations.Release()
				s.StartRepair()
				require.Equal(s.t, noCommand, s.followAdvice())
				s.requireFinalValue(key, "value")
				require.NotZero(s.t, s.Nodes[nodeC].GetHistoryID())
			})
		}
	}
}

func TestUpgradeFinishesWithoutNamedDeadMembers(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.formClusterUnderEarlierRelease()
		s.write(nodeA, key, "old")
		s.Nodes[nodeE].Kill()
		s.upgradeNodes(s.Nodes[:nodeD]...)
		finish := func(names ...string) error { return s.Nodes[nodeB].GetRepairer().FinishUpgrade(s.t.Context(), names) }
		require.ErrorContains(s.t, finish("node04"), "upgrade node03 first")
		s.upgradeNodes(s.Nodes[nodeD])
		time.Sleep(settleTime)
		require.Zero(s.t, s.Nodes[nodeA].GetStore().GetClusterVersion())
		require.ErrorContains(s.t, finish(), "also needs node04")
		require.ErrorContains(s.t, finish("node09"), `"node09" is not a member`)
		require.NoError(s.t, finish("node04"))
		require.Equal(s.t, replica.Version5, s.Nodes[nodeA].GetStore().GetClusterVersion())
		s.write(nodeA, key, "new")

		s.Nodes[nodeE].Start()
		s.StartRepair()
		time.Sleep(settleTime)
		require.Equal(s.t, "old", string(s.getLocalEntry(nodeE, key).Metadata), "the earlier release has exchanged data")
		beginUpgrades(s.Nodes[nodeE])
		require.Equal(s.t, join, s.followAdvice())
		s.requireFinalValue(key, "new")
	})
}

// A is held at each step of finishing an upgrade, while an operator accepts a loss there or on B.
func TestLossIsAcceptedDuringAnotherChangeOfTheHistory(t *testing.T) {
	t.Parallel()
	for _, via := range []int{nodeA, nodeB} {
		for step := range int64(8) {
			runScript(t, 3, func(s *script) {
				s.formClusterUnderEarlierRelease()
				s.write(nodeA, key, "value")
				s.Nodes[nodeB].WipeDisk()
				s.Nodes[nodeC].WipeDisk()
				var count atomic.Int64
				held := s.Hold(testcluster.Requests("MergeGossip").From(nodeA).And(func(m *testcluster.Message) bool {
					history := m.Request.(*replica.Gossip).History
					return history != replica.History{} && count.Add(1) > step
				}))
				beginUpgrades(s.Nodes...)
				time.Sleep(startDelay)
				result := make(chan error)
				go func() { result <- s.Nodes[via].GetRepairer().AcceptLoss(s.t.Context()) }()
				time.Sleep(startDelay)
				held.Release()
				require.NoError(s.t, <-result)
				require.Equal(s.t, noCommand, s.followAdvice())
				s.requireFinalValue(key, "value")
			})
		}
	}
}

// resumeFromOldDisks lets six of seven members resume after a power loss, the first oldCount with disks that
// lack the last write. It then starts the seventh, which alone has seen their later checkpoints.
func (s *script) resumeFromOldDisks(oldCount int) (absentMember int) {
	absentMember = len(s.Nodes) - 1
	s.write(nodeA, key, "old")
	s.StartRepair()
	time.Sleep(checkpointTime)
	disks := s.copyDisks([]int{0, 1, 2, 3, 4, 5}[:oldCount])
	// The members with current disks learn no checkpoint of the others.
	gossip := s.Drop(testcluster.Requests("GetStatus", "MergeGossip").And(func(m *testcluster.Message) bool {
		return max(m.From, m.To) >= oldCount && min(m.From, m.To) < oldCount && max(m.From, m.To) != absentMember ||
			max(m.From, m.To) == absentMember && min(m.From, m.To) >= oldCount
	}))
	s.write(nodeA, key, "new")
	time.Sleep(checkpointTime)
	for _, node := range s.Nodes {
		node.LosePower()
	}
	gossip.Release()
	for member, node := range s.Nodes[:absentMember] {
		if member < oldCount {
			node.RestoreDisk(disks[member])
		}
		node.Start()
	}
	s.StartRepair()
	s.WaitUntilVoting()
	s.write(nodeA, "o/after-vouch", "after")
	s.Nodes[absentMember].Start()
	s.StartRepair()
	time.Sleep(checkpointTime)
	return absentMember
}

func TestAbsentMemberStopsMembersThatResumedFromOldDisks(t *testing.T) {
	t.Parallel()
	for _, decision := range []string{"keep the absent member", "keep the others", "vouch again"} {
		runScript(t, 7, func(s *script) {
			absentMember := s.resumeFromOldDisks(6)
			s.Nodes[nodeB].Restart()
			s.StartRepair()
			time.Sleep(settleTime)
			s.requireNoQuorum()
			s.requireDataLossReport(true)
			require.Equal(s.t, noCommand, s.runAdvisedCommand())
			expected := "old"
			switch decision {
			case "keep the absent member":
				s.overruleVouch(absentMember)
				expected = "new"
			case "keep the others":
				require.Equal(s.t, join, s.keepHistoryOf(nodeA))
			default:
				require.NoError(s.t, s.Nodes[nodeA].GetRepairer().Vouch(s.t.Context()))
				require.Equal(s.t, join, s.followAdvice())
			}
			s.requireFinalValue(key, expected)
			s.requireFinalValue("o/after-vouch", "after")
		})
	}
}

func TestAbsentMemberStopsNoOneIfTheOldDisksWereTolerated(t *testing.T) {
	t.Parallel()
	runScript(t, 7, func(s *script) {
		s.resumeFromOldDisks(recovery.DefaultMaxUnseenRollbacks)
		s.requireRead(nodeA, key, "new")
		s.requireDataLossReport(false)
		require.Equal(s.t, join, s.followAdvice())
		s.requireFinalValue(key, "new")
	})
}

func TestAcceptLossOutlastsAFailedProposal(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "value")
		for _, node := range s.Nodes[nodeB:] {
			node.WipeDisk()
			node.Start()
		}
		s.StartRepair()
		time.Sleep(checkpointTime)
		proposals := s.Drop(testcluster.Requests("MergeGossip").From(nodeA).To(nodeB))
		time.AfterFunc(time.Second, proposals.Release)
		require.NoError(s.t, s.Nodes[nodeA].GetRepairer().AcceptLoss(s.t.Context()))
		require.NotEmpty(s.t, proposals.GetMessages())
		s.requireFinalValue(key, "value")
	})
}

// A joins the history of the absent C, and then gets the gossip of B, which has yet to join.
func TestJoiningDiskTakesNoForkOfTheSideThatItLeaves(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.Nodes[nodeC].RestoreSnapshot(s.vouchForOverwrittenCopies("new"))
		s.Nodes[nodeC].Start()
		id := s.Nodes[nodeC].GetHistoryID()
		s.StartRepair()
		time.Sleep(checkpointTime)
		s.Nodes[nodeA].JoinHistory(id)
		s.Nodes[nodeA].Start()
		_, err := s.Nodes[nodeB].GetView().Replicas[nodeA].MergeGossip(s.t.Context(), s.Nodes[nodeB].GetStatus().GetGossip())
		require.Error(s.t, err)

		s.joinHistory(id, s.Nodes[nodeB])
		s.StartRepair()
		require.Equal(s.t, acceptLoss, s.followAdvice())
		s.requireRead(nodeA, key, "new")
	})
}
