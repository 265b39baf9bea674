package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// The simulation omits this case, because it destroys every copy of an acknowledged write.
// The periodic checkpoint of B does not run, so only the recovery of A can show that the backup is old.
func TestMarkOfAFullNodeOutlastsTheRestoreOfTheOnlyHolder(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeB, key, "old")
		backup := s.Nodes[nodeB].CopyDisk()
		s.setFreeBytes(fullDiskFreeBytes, nodeC)
		s.write(nodeB, key, "new")
		copies := s.Drop(testcluster.Requests("Fetch")) // The full nodes would copy the record into their reserves.
		s.Nodes[nodeA].WipeDisk()
		s.rebootFull(nodeA)
		s.recoverNode(nodeA)
		require.Positive(s.t, s.Nodes[nodeA].GetStatus().DamagedCount)

		s.rebootFrom(nodeB, backup)
		copies.Disable()
		s.setFreeBytes(emptyDiskFreeBytes, nodeA, nodeC)
		s.StartRepair()
		s.WaitUntilVoting()
		time.Sleep(time.Minute)
		for member := range s.Nodes {
			value, err := s.tryRead(member, key)
			require.ErrorContains(s.t, err, "no intact copy", "node %d has read %q", member, value)
		}
	})
}
