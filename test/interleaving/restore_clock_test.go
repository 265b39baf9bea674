package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// TestBackupOfDiscardedHistoryDoesNotOverruleTheCluster with clocks that are a day slow when the cluster is restored.
func TestDiscardedHistoryStaysDiscardedAfterARestoreWithSlowClocks(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "restored")
		first := s.copyDisks([]int{nodeA})
		for range 3 {
			s.rebootAll()
			s.requireFinalValue(key, "restored")
		}
		s.write(nodeA, "o/discarded", "discarded")
		s.requireFinalValue("o/discarded", "discarded")
		second := s.Nodes[nodeA].CopyDisk()

		s.setClockOffsets(-24 * time.Hour)
		s.returnClusterTo(first)
		s.setClockOffsets(0)
		s.write(nodeB, "o/new", "new")
		s.requireFinalValue("o/discarded", absent)

		s.rebootFromCopies([]testcluster.Disk{second})
		time.Sleep(settleTime)
		s.followAdvice()
		keys := s.listKeys(nodeB, 10)
		xfail.ExpectFailure(s.t, func(t require.TestingT) { require.ElementsMatch(t, []string{key, "o/new"}, keys) })
	})
}
