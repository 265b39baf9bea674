package interleaving

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

// B cannot call A, so it learns the checkpoints of A only from the requests of A.
func TestCheckpointReachesPeerThatCannotPoll(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.Nodes[nodeC].Kill()
		s.Drop(testcluster.Requests().From(nodeB).To(nodeA))
		s.StartRepair()
		time.Sleep(checkpointTime)
		before := s.Nodes[nodeA].GetStatus().Checkpoint
		s.write(nodeA, key, "value")
		time.Sleep(checkpointTime)
		require.True(s.t, before.Less(s.Nodes[nodeB].GetStatus().Checkpoints[nodeA]))
	})
}

// A and B acknowledge a write. After a power loss A has a disk from before it, which no
// member knows, and the body disk of B is unavailable for a while.
func TestUnavailableBodyDiskDoesNotProveThatAWriteFailed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &script{t: t, Cluster: testcluster.New(t, testcluster.Options{Size: 3, ManualRepair: true, BodyDiskCount: 2})}
		backup := s.Nodes[nodeA].CopyDisk()
		s.writeOnly(nodeA, key, "value", nodeA, nodeB)
		bodyDisk := s.Nodes[nodeB].BodyDisks[0]
		if bodyDisk.GetStatus().UsedBytes == 0 {
			bodyDisk = s.Nodes[nodeB].BodyDisks[1]
		}
		require.Positive(t, bodyDisk.GetStatus().UsedBytes)

		s.Nodes[nodeA].RestoreDisk(backup)
		s.Nodes[nodeB].Kill()
		bodyDisk.SetFailed(true)
		s.rebootAll()
		s.StartRepair()
		time.Sleep(settleTime)
		s.requireReadOrRefusal(key, "value", nodeA, nodeB, nodeC)
		bodyDisk.SetFailed(false)
		s.Nodes[nodeB].Restart()
		s.requireFinalValue(key, "value")
	})
}

// Only the backup of A has an acknowledged write. B has replaced its copy with a failed one,
// which has rotted unnoticed.
func TestStaleDiskKeepsRecordWhoseOverwriteIsDamaged(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.writeOnly(nodeA, key, "acknowledged", nodeA, nodeB)
		backup := s.Nodes[nodeA].CopyDisk()
		s.write(nodeA, "o/purged", absent)
		s.Nodes[nodeA].StartRepair()
		s.WaitUntil("the tombstone is purged", func() bool { return s.Nodes[nodeB].GetStatus().TombstoneCount == 0 })
		s.Nodes[nodeA].StopRepair()
		s.writeOnly(nodeB, key, "failed", nodeB)
		require.Equal(s.t, 1, s.Nodes[nodeB].CorruptContent([]byte("<<failed>>")))

		s.rebootFrom(nodeA, backup)
		s.recoverNode(nodeA)
		require.Equal(s.t, "acknowledged", string(s.getLocalEntry(nodeA, key).Metadata))
		require.Equal(s.t, s.getLocalEntry(nodeB, key).Version, s.getLocalEntry(nodeA, key).Suspect)
	})
}

// B is down while A and C acknowledge a write, and C is unreachable when A is rolled back.
// A and B then have exactly the state that they would have if the write had never been sent, so no store
// can return it. A restored disk must not serve without a vouch, and the write must come back with C.
func TestRollbackThatNoReachablePeerHasSeenLosesNoWrite(t *testing.T) {
	t.Parallel()
	for _, hasMemory := range []bool{false, true} {
		runScript(t, 3, func(s *script) {
			s.Nodes[nodeB].Kill()
			snapshot := s.Nodes[nodeA].TakeSnapshot()
			s.Nodes[nodeA].Start()
			s.StartRepair()
			s.write(nodeC, key, "value")
			time.Sleep(checkpointTime)

			s.Partition(nodeC)
			if s.Nodes[nodeA].RestoreSnapshot(snapshot); !hasMemory {
				s.Nodes[nodeA].LosePower()
			}
			s.Nodes[nodeA].Start()
			s.Nodes[nodeB].Start()
			s.StartRepair()
			time.Sleep(settleTime)
			if !hasMemory {
				s.requireNoQuorum()
				require.Contains(s.t, s.Nodes[nodeA].GetRepairer().GetReport().NextAction, "no reachable member's disk was replaced or restored")
				require.NoError(s.t, s.Nodes[nodeA].GetRepairer().Vouch(s.t.Context()))
			}
			s.write(nodeA, "o/after-vouch", "after")

			if s.Heal(); !hasMemory {
				s.overruleVouch(nodeC)
			}
			s.requireFinalValue(key, "value")
			s.requireFinalValue("o/after-vouch", "after")
		})
	}
}

// The power fails before any commit follows the write's frame, so no later frame proves that it was synced.
func TestLastFrameThatRotsAcrossAPowerLossHidesNoWrite(t *testing.T) {
	t.Parallel()
	keepBodiesInLog := func(options *store.Options) { options.MaxLogBodyBytes = bodySize }
	runScriptWithStore(t, 1, keepBodiesInLog, func(s *script) {
		require.NoError(s.t, s.tryWriteItems(nodeA, newItem(key, "new")))
		s.Nodes[nodeA].LosePower()
		require.Equal(s.t, 1, s.Nodes[nodeA].CorruptContent([]byte("<<new>>")))
		s.Nodes[nodeA].Start()
		s.recoverNode(nodeA)
		value, err := s.tryRead(nodeA, key)
		require.ErrorIs(s.t, err, quorum.ErrDamaged, "read %q", value)
	})
}
