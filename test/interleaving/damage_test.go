package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// A failed PUT is only on A, and its body is corrupted. Then every node loses
// power. No one can supply that body, and nothing may wait for it. Of three nodes, A and one
// that is rolled back unseen could have acknowledged it, so there the key awaits its next write.
func TestCorruptFailedWriteBlocksNothing(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 4, 5} {
		runScript(t, size, func(s *script) {
			s.write(nodeA, key, "acknowledged")
			s.writeOnly(nodeA, key, "failed", nodeA)
			s.corruptValue(nodeA, "failed")
			s.requireRead(nodeA, key, "acknowledged")
			require.Equal(s.t, []string{key}, s.listKeys(nodeA, 10))
			s.rebootAll()
			if size > 3 {
				s.requireFinalValue(key, "acknowledged")
				return
			}
			s.StartRepair()
			time.Sleep(settleTime)
			_, err := s.tryRead(nodeB, key)
			require.ErrorIs(s.t, err, quorum.ErrDamaged)
			s.write(nodeB, key, "next")
			s.requireFinalValue(key, "next")
		})
	}
}

// A, B and C of five hold a write. A is wiped, B's copy is corrupted and C is
// unreachable. A certifies B, D and E, none of which can give it the write.
func TestNodeRecoveredFromDamagedDonorDoesNotVoteOldValue(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.write(nodeC, key, "old")
		s.writeOnly(nodeC, key, "new", nodeA, nodeB, nodeC)
		s.corruptValue(nodeB, "new")
		s.Partition(nodeC)
		s.Nodes[nodeA].WipeDisk()
		s.Nodes[nodeA].Start()
		s.recoverNode(nodeA)

		s.Partition(nodeB)
		s.StartRepair()
		for range 2 {
			s.requireReadOrRefusal(key, "new", nodeA, nodeD, nodeE)
			time.Sleep(settleTime)
		}
		s.requireFinalValue(key, "new")
	})
}

// A acknowledges a write and its copy is corrupted. Its repair finds only the
// older value on B and C, and installs that. Then B acknowledges the write, which
// now has one copy.
func TestAcknowledgmentOfRevertedWriteIsNotCounted(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeC, key, "old")
		old := s.getLocalEntry(nodeA, key).Version
		delayed := s.Hold(testcluster.Requests("Apply").To(nodeB))
		s.Drop(testcluster.Requests("Apply").To(nodeC))
		result := s.startWrite(nodeC, key, "new")
		s.corruptValue(nodeA, "new")
		s.Nodes[nodeA].StartRepair()
		s.WaitUntil("A installs the older value", func() bool { return s.getLocalEntry(nodeA, key).Version == old })
		require.Empty(s.t, result, "the write ended before the last acknowledgment")

		// The writer may send the write to A again, which would be a new copy.
		s.Drop(testcluster.Requests("Apply").From(nodeC).To(nodeA))
		delayed.Release()
		require.Error(s.t, <-result)
	})
}

// A has a corrupt failed write with a high version. Before each message of its
// repair in turn, the key is deleted at a lower version, and collection runs. A
// must not both accept the tombstone as superseded and then install the deleted
// value that its repair has read.
func TestDamageRepairDoesNotRestoreDeletedValue(t *testing.T) {
	t.Parallel()
	forEachStep(t, func(s *script, step int) bool {
		s.write(nodeB, key, "deleted")
		s.Nodes[nodeA].SetClockOffset(time.Hour)
		s.writeOnly(nodeA, key, "failed", nodeA)
		s.corruptValue(nodeA, "failed")
		held, reached := s.holdFromStep(nodeA, step, func() bool { return !s.getLocalEntry(nodeA, key).Damaged })

		queries := s.Drop(testcluster.Requests("Query").From(nodeB).To(nodeA))
		s.write(nodeB, key, absent)
		queries.Release()
		s.Nodes[nodeB].StartRepair()
		time.Sleep(collectionTime)
		held.Release()
		s.requireFinalValue(key, absent)
		return reached
	})
}

// A failed PUT is only on A, and its body is corrupted. With C unreachable, A and
// B cannot tell whether it was acknowledged. If a listing showed the key, the key
// would later vanish with no delete, when A's repair reverts the write.
func TestListingDoesNotShowWriteThatIsLaterReverted(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.writeOnly(nodeA, key, "failed", nodeA)
		s.corruptValue(nodeA, "failed")
		s.Partition(nodeC)
		coordinator, options := s.Nodes[nodeB].GetCoordinator(), quorum.ListOptions{Prefix: "o/", Limit: 10}
		_, err := coordinator.List(s.t.Context(), quorum.ConsistencyQuorum, options)
		require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
		page, err := coordinator.List(s.t.Context(), quorum.ConsistencyAvailable, options)
		require.NoError(s.t, err)
		require.True(s.t, page.PossiblyStale)

		s.Heal()
		require.Empty(s.t, s.listKeys(nodeB, 10))
		s.requireFinalValue(key, absent)
	})
}

// A alone holds a reproposal, which shares the body of the acknowledged write. That body
// is corrupted, and A has promised a higher version since. It must return to the write
// with a new copy of the body, and not vote for it without a proof.
func TestRevertedReproposalKeepsItsWrite(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		initial := s.getLocalEntry(nodeA, key)
		reproposal := newItem(key, "initial")
		reproposal.Record = initial.Repropose(s.getNextVersion())
		s.applyDirectly(nodeA, reproposal)
		s.promise(nodeA)
		s.corruptValue(nodeA, "initial")

		queries := s.Drop(testcluster.Requests("Query").From(nodeA).And(func(m *testcluster.Message) bool {
			keys := m.Request.(*replica.QueryRequest).Keys
			return len(keys) > 0 && keys[0].Version == initial.Version
		}))
		s.Nodes[nodeA].StartRepair()
		s.WaitUntil("A reverts the reproposal", func() bool { return !s.getLocalEntry(nodeA, key).Damaged })
		require.Equal(s.t, initial.Version, s.getLocalEntry(nodeA, key).Version)
		require.True(s.t, s.getLocalEntry(nodeA, key).Tentative)
		queries.Release()
		s.requireOutcome("initial")
	})
}
