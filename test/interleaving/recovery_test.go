package interleaving

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// A, B and C of five acknowledge a write. A and B reboot onto older disks while
// C is unreachable. A can reach three peers, but none that has the write, and B
// is recovering itself.
func TestRecoveringNodesDoNotCertifyEachOther(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		diskA, diskB := s.Nodes[nodeA].CopyDisk(), s.Nodes[nodeB].CopyDisk()
		s.writeOnly(nodeC, key, "value", nodeA, nodeB, nodeC)
		s.Partition(nodeC)
		s.rebootFrom(nodeA, diskA)
		s.rebootFrom(nodeB, diskB)
		s.StartRepair()
		time.Sleep(settleTime)
		for _, via := range []int{nodeA, nodeB, nodeD, nodeE} {
			_, err := s.tryRead(via, key)
			require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
		}
		s.requireFinalValue(key, "value")
	})
}

// Four of seven acknowledge a write and one of them is wiped. It and the three
// that missed the write are a majority, before and after its recovery.
func TestWipedNodeDoesNotVoteAbsent(t *testing.T) {
	t.Parallel()
	runScript(t, 7, func(s *script) {
		s.writeOnly(nodeB, key, "value", 0, 1, 2, 3)
		s.Nodes[nodeA].WipeDisk()
		s.Nodes[nodeA].Start()
		s.Partition(0, 4, 5, 6)
		s.Nodes[nodeA].StartRepair()
		time.Sleep(settleTime)
		s.requireReadOrRefusal(key, "value", 0, 4, 5, 6)

		s.Heal()
		s.recoverNode(nodeA)
		s.Partition(0, 4, 5, 6)
		s.requireRead(6, key, "value")
	})
}

// All but one node of a majority acknowledge a write. One of them, A, is wiped
// and recovers from the members that lack the write. Only then does the last
// acknowledgment arrive, so A's first one no longer stands for a copy.
func TestAcknowledgmentFromBeforeWipeIsNotCounted(t *testing.T) {
	t.Parallel()
	for size, early := range map[int][]int{3: {}, 7: {3, 4}} {
		runScript(t, size, func(s *script) {
			delayed := s.Hold(testcluster.Requests("Apply").To(nodeB))
			s.Drop(testcluster.Requests("Apply").To(nodeC, 5, 6))
			result := s.startWrite(nodeC, key, "value")
			require.False(s.t, s.getLocalEntry(nodeA, key).Version.IsZero())

			s.Nodes[nodeA].WipeDisk()
			s.Nodes[nodeA].Start()
			s.Drop(testcluster.Requests().From(nodeA).To(early...))
			s.recoverNode(nodeA)
			require.True(s.t, s.getLocalEntry(nodeA, key).Version.IsZero())
			require.Empty(s.t, result, "the write ended before the last acknowledgment")

			// The writer may send the write to A again, which would be a new copy.
			s.Drop(testcluster.Requests("Apply").To(nodeA))
			delayed.Release()
			require.ErrorIs(s.t, <-result, quorum.ErrNoQuorum)
		})
	}
}

// Only B has an acknowledged write that the rolled-back A must recover. Whenever A
// asks B about a bounded version range that has the key, an overwrite on B alone
// first moves the key just above that range. A pass that has visited the higher
// versions already never finds it.
func TestOverwriteDuringRecoveryDoesNotHideKey(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.writeKeys(nodeB, "o/older", 100, 1, "filler")
		s.Drop(testcluster.Requests("Apply").To(nodeC).And(carriesValue("acknowledged")))
		held := s.Hold(testcluster.Requests("Apply").To(nodeA).And(carriesValue("acknowledged")))
		result := s.startWrite(nodeB, key, "acknowledged")
		s.writeKeys(nodeC, "o/newer", 4000, 1, "filler")
		disk := s.Nodes[nodeA].CopyDisk()
		held.Release()
		require.NoError(s.t, <-result)
		acknowledged := s.getLocalEntry(nodeB, key).Version
		s.rebootFrom(nodeA, disk)

		overwrites := s.Observe(testcluster.Requests().From(nodeA).To(nodeB).And(func(m *testcluster.Message) bool {
			span, version := getRequestedRange(m), s.getLocalEntry(nodeB, key).Version
			if version.Less(span.Start) || !version.Less(span.End) || span.End == record.MaxVersion {
				return false
			}
			overwrite := newItem(key, "overwrite")
			overwrite.Version = span.End.Next()
			request := &replica.ApplyRequest{Origin: s.Nodes[nodeB].GetView().CaptureOrigin(), Items: []replica.Item{overwrite}}
			_, err := s.Nodes[nodeB].GetStore().Apply(s.t.Context(), request)
			return assert.NoError(s.t, err)
		}))
		// A's background pulls would supply the key after it has begun to vote.
		s.Drop(testcluster.Requests("Fetch").From(nodeA).And(func(*testcluster.Message) bool { return s.Nodes[nodeA].IsVoting() }))
		s.recoverNode(nodeA)
		require.False(s.t, s.getLocalEntry(nodeA, key).Version.Less(acknowledged))
		require.Greater(s.t, len(overwrites.GetMessages()), 2)
	})
}

// getRequestedRange returns the version range that m asks about, which is empty
// for other requests.
func getRequestedRange(m *testcluster.Message) record.VersionRange {
	switch request := m.Request.(type) {
	case *replica.SummarizeRequest:
		return record.VersionRange{Start: request.Ranges[0].Start, End: request.Ranges[len(request.Ranges)-1].End}
	case *replica.ScanRequest:
		return request.Range
	case *replica.FetchRequest:
		if request.Range != nil {
			return *request.Range
		}
	}
	return record.VersionRange{}
}

// Every node loses power, and B returns with a disk from before a purge. No node
// votes, so none can certify B, and B's records may not be taken.
func TestClusterPowerLossWithStaleDiskHeals(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		runScript(t, size, func(s *script) {
			s.write(nodeA, key, "deleted")
			disk := s.Nodes[nodeB].CopyDisk()
			s.write(nodeA, key, absent)
			s.write(nodeA, "o/kept", "kept")
			s.requireFinalValue(key, absent)

			s.Nodes[nodeB].RestoreDisk(disk)
			s.rebootAll()
			s.requireFinalValue(key, absent)
			s.requireFinalValue("o/kept", "kept")
		})
	}
}

// Every node loses power right after the acknowledgment, so only what was synced
// before it remains.
func TestAcknowledgedWriteSurvivesClusterPowerLoss(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		require.NoError(s.t, s.tryWriteItems(nodeA, newItem(key, "value")))
		s.rebootAll()
		s.requireFinalValue(key, "value")
	})
}

// A's sync fails and its process restarts. The page cache still has the write,
// which the disk may not, so A must not vote on what it replays.
func TestNodeRecoversBeforeVotingAfterFailedSync(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.Nodes[nodeA].FailNextSync()
		s.write(nodeB, key, "value")
		s.Nodes[nodeA].Restart()
		require.False(s.t, s.Nodes[nodeA].IsVoting())
		s.requireFinalValue(key, "value")
	})
}

// A is rolled back, recovers, and acknowledges a write. Then the disk of its
// abandoned history, which has more commits, is restored under the same witness.
func TestDiskFromAbandonedHistoryRecoversBeforeVoting(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		early := s.Nodes[nodeA].CopyDisk()
		for range 100 {
			s.write(nodeA, key, "abandoned")
		}
		abandoned := s.Nodes[nodeA].CopyDisk()
		s.rebootFrom(nodeA, early)
		s.recoverNode(nodeA)
		s.writeOnly(nodeB, key, "value", nodeA, nodeB)

		s.Nodes[nodeA].RestoreDisk(abandoned)
		s.Nodes[nodeA].Start()
		require.False(s.t, s.Nodes[nodeA].IsVoting())
		s.Partition(nodeB)
		s.requireReadOrRefusal(key, "value", nodeA, nodeC)
		s.requireFinalValue(key, "value")
	})
}

// With only a majority up, A is killed when its log is ahead of its witness. No
// recovery could finish with one peer, so A must vote as soon as it restarts.
func TestNodeKilledDuringCommitVotesAtOnce(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.Nodes[nodeC].Kill()
		// The next commit must be that of the write, and not that of a new mark.
		mark := s.Nodes[nodeA].GetStatus().ProposalBound
		s.WaitUntil("the mark has advanced", func() bool { return s.Nodes[nodeA].GetStatus().ProposalBound > mark })
		killed := make(chan struct{})
		s.Nodes[nodeA].SetDiskHook(func(operation errorfs.Op) error {
			if testcluster.IsLogSync(operation) {
				<-killed
			}
			return nil
		})
		result := s.startWrite(nodeB, key, "unacknowledged")
		s.Nodes[nodeA].Kill()
		close(killed)
		require.Error(s.t, <-result)

		s.Nodes[nodeA].Start()
		require.False(s.t, s.getLocalEntry(nodeA, key).Version.IsZero(), "the commit was not replayed")
		require.True(s.t, s.Nodes[nodeA].IsVoting())
		s.write(nodeA, key, "value")
		s.requireRead(nodeB, key, "value")
	})
}
