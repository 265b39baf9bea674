package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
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
		require.True(s.t, s.followAdvice())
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
		require.True(s.t, s.followAdvice())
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
