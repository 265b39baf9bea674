package interleaving

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/members"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// deleteWithoutA deletes the key through B and C, of which C has not heard from A.
// The failed write on A must then lose.
func (s *script) deleteWithoutA() {
	s.t.Helper()
	s.Heal()
	s.Partition(nodeA)
	s.write(nodeC, key, absent)
	s.requireOutcome(absent)
}

func TestFailedWriteFromFastClockLosesToLaterDelete(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.Partition(nodeC)
		s.Nodes[nodeA].SetClockOffset(3 * time.Second)
		s.writeOnly(nodeA, key, "failed", nodeA)
		s.deleteWithoutA()
	})
}

// B has seen a higher version, so A stamps its write again, after its clock has jumped.
func TestRestampedFailedWriteLosesToLaterDelete(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.Partition(nodeC)
		s.Nodes[nodeB].SetClockOffset(time.Minute)
		time.Sleep(time.Second)
		s.promise(nodeB)
		s.Observe(testcluster.Replies("Query", "Propose").From(nodeA).And(func(*testcluster.Message) bool {
			s.Nodes[nodeA].SetClockOffset(time.Hour)
			return false
		}))
		s.writeOnly(nodeA, key, "failed", nodeA)
		s.deleteWithoutA()
	})
}

func TestFailedWriteLosesAfterItsVotersRestart(t *testing.T) {
	for name, crash := range map[string]func(*testcluster.Node){"kill": (*testcluster.Node).Kill, "wipe": (*testcluster.Node).WipeDisk} {
		t.Run(name, func(t *testing.T) {
			runProtocolScript(t, func(s *script) {
				s.Partition(nodeC)
				s.Nodes[nodeA].SetClockOffset(time.Hour)
				write, err := s.Nodes[nodeA].GetCoordinator().BeginWrite(s.t.Context(), []string{key}, nil)
				require.NoError(s.t, err)
				s.Heal()
				crash(s.Nodes[nodeB])
				s.Nodes[nodeB].Start()
				s.recoverNode(nodeB)
				s.Partition(nodeA)
				require.Error(s.t, write.Commit(s.t.Context(), nil, []replica.Item{newItem(key, "failed")}))
				s.deleteWithoutA()
			})
		})
	}
}

// One DELETE from a clock that is 14 minutes ahead raises the clock floor of all nodes,
// so their clocks are counters long after that clock has been corrected.
func TestPastClockErrorDoesNotReorderWrites(t *testing.T) {
	for failed, expected := range map[string]string{"failed": absent, absent: "acknowledged"} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			runScript(t, 3, func(s *script) {
				s.Nodes[nodeC].SetClockOffset(14 * time.Minute)
				s.write(nodeC, "o/unrelated", absent)
				s.Nodes[nodeC].SetClockOffset(0)
				s.requireFinalValue("o/unrelated", absent)
				s.StopRepair()
				for _, node := range s.Nodes {
					node.Restart()
				}
				s.write(nodeB, key, "initial")
				s.writeKeys(nodeA, "o/load", 10, 1, "load")
				s.writeOnly(nodeA, key, failed, nodeA)
				s.Nodes[nodeA].Kill()
				time.Sleep(10 * time.Minute)
				s.write(nodeB, key, expected)
				s.Nodes[nodeA].Start()
				s.requireFinalValue(key, expected)
			})
		})
	}
}

// The client disconnects while its write prepares for a retry, whose version could be
// above that of the client's next write.
func TestAbandonedWriteIsNotSentAgain(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		var isDisconnected atomic.Bool
		write, err := s.Nodes[nodeA].GetCoordinator().BeginWrite(s.t.Context(), []string{key}, nil)
		require.NoError(s.t, err)
		write.IsDisconnected = isDisconnected.Load
		require.NoError(s.t, <-s.startConditional(nodeC, "conditional", "initial"))
		s.Observe(testcluster.Requests("Query").From(nodeA).And(func(m *testcluster.Message) bool {
			proposals := m.Request.(*replica.QueryRequest).Proposals
			isDisconnected.CompareAndSwap(false, len(proposals) > 0 && proposals[0].Mode == replica.ModePrepare)
			return false
		}))
		require.ErrorIs(s.t, write.Commit(s.t.Context(), nil, []replica.Item{newItem(key, "abandoned")}), quorum.ErrAbandoned)
		s.requireOutcome("conditional")
	})
}

func TestUncontendedWritesTakeTwoRoundTripsAndOneSync(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.Nodes[nodeC].SetClockOffset(3 * time.Second)
		time.Sleep(time.Second)
		s.write(nodeA, key, "0")
		const writeCount = 100
		applies := s.Observe(testcluster.Requests("Apply").From(nodeA, nodeB, nodeC, nodeE).To(nodeD))
		getRoundCount := func() (count uint64) {
			for _, node := range s.Nodes {
				count += node.GetCoordinator().GetMetrics().Rounds
			}
			return count
		}
		initialRoundCount, started := getRoundCount(), time.Now()
		for index := range writeCount {
			via, value := index%len(s.Nodes), fmt.Sprint(index+1)
			// No background timer fires at these instants, and a write takes no virtual time.
			time.Sleep(startDelay + 7*time.Microsecond)
			roundCount, commitCount := getRoundCount(), s.Nodes[nodeD].GetStore().GetMetrics().Commits
			if index%2 == 0 {
				require.NoError(s.t, s.tryWriteItems(via, newItem(key, value)))
			} else {
				write, err := s.beginConditional(via, fmt.Sprint(index))
				require.NoError(s.t, err)
				require.NoError(s.t, write.Commit(s.t.Context(), nil, []replica.Item{newItem(key, value)}))
			}
			synctest.Wait()
			require.Equal(s.t, commitCount+1, s.Nodes[nodeD].GetStore().GetMetrics().Commits)
			require.Equal(s.t, roundCount+1, getRoundCount())
		}
		// Between the writes, each node checks its provisional records twice a second.
		require.LessOrEqual(s.t, int(getRoundCount()-initialRoundCount), writeCount+len(s.Nodes)*int(time.Since(started)/(500*time.Millisecond)))
		require.Len(s.t, applies.GetMessages(), writeCount*4/5)
	})
}

// A read finds the value on A after its deletion was acknowledged, and nothing on B after
// the purge. The write-back of an earlier read, which it could share, still succeeds.
func TestReadThatSpansPurgeDoesNotShareAnEarlierWriteBack(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.writeOnly(nodeA, key, "deleted", nodeA)
		s.separateFromC(nodeA)
		writeBack := s.Hold(testcluster.Replies("Apply").From(nodeA).And(carriesValue("deleted")))
		s.Drop(testcluster.Requests("Propose").From(nodeA)) // The earlier read would otherwise get its answer from B and C.
		earlier := s.startRead()
		s.Heal()
		heldDelete, deleted := s.holdPlain(nodeB, absent, nodeA)
		require.NoError(s.t, <-deleted)

		queries := s.Hold(testcluster.Requests("Query").From(nodeA))
		later := s.startRead()
		heldDelete.Release()
		s.startCollection(nodeB)
		s.waitUntilPurged(nodeA, nodeB, nodeC)
		release(queries)
		release(writeBack)
		require.Equal(s.t, absent, <-later)
		require.Equal(s.t, "deleted", <-earlier)
	})
}

// Tombstones of format 1 were never proposed, so only the clock floor remembers them.
func TestWriteIsStampedAboveTheClockFloorOfItsVoters(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		clockFloor := s.getNextVersion().Time + uint64(time.Hour.Microseconds())
		for _, member := range []int{nodeB, nodeC} {
			require.NoError(s.t, s.Nodes[member].GetStore().MergeFences(&record.Epochs{}, clockFloor))
		}
		s.write(nodeA, key, "value")
		require.Greater(s.t, s.getLocalEntry(nodeA, key).Version.Time, clockFloor)
	})
}

// B is full and C is stalled, so the write cannot tell yet whether a majority has space.
func TestRefusedWriteDoesNotWaitLongForAStalledNode(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.Nodes[nodeB].SetDiskBytes(256 << 20)
		s.Nodes[nodeB].FillDisk(0)
		s.Hold(testcluster.Requests("Apply").To(nodeC))
		heartbeats := s.Hold(testcluster.Requests("Query").To(nodeC).And(isHeartbeat))
		requireRefusal := func() {
			started := time.Now()
			require.ErrorIs(s.t, s.tryWriteItems(nodeA, newItem(key, "value")), quorum.ErrNoQuorum)
			require.Less(s.t, time.Since(started), 2*time.Second)
		}
		requireRefusal()

		// That write has timed out meanwhile, so the heartbeats no longer make C count as merely slow.
		heartbeats.Release()
		time.Sleep(members.TransferTimeout)
		requireRefusal()
	})
}

// The only copy of a failed write is damaged, and damage repair has yet to clear the
// suspect marks that B and C took for it. The initial value is intact, so this is no 500.
func TestReadDuringDamageRepairCanBeRetried(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.write(nodeA, key, "initial")
		s.writeOnly(nodeA, key, "failed", nodeA)
		s.corruptValue(nodeA, "failed")
		failed := s.getLocalEntry(nodeA, key)
		for _, member := range []int{nodeB, nodeC} {
			require.NoError(s.t, s.Nodes[member].GetStore().MarkSuspect([]record.KeyVersion{failed.KeyVersion()}))
		}
		_, err := s.tryRead(nodeC, key)
		require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
		s.requireFinalValue(key, "initial")
	})
}
