package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// 900 records are below the size of a bulk copy, so one stream fetches them in turn.
func TestPulledRecordsAreCommittedInStepsDuringOverload(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		const recordCount, stepCount = 900, 4
		defer startWrites(func() { h.Nodes[0].GetView().Scheduler.ObserveOverload() })()
		time.Sleep(2 * time.Second)
		h.write(h.getMembers(0), h.newItems(0, recordCount, 1)...)
		commitCount := h.Nodes[0].GetStore().GetMetrics().Commits
		h.Nodes[0].StartRepair()
		h.WaitUntil("all is pulled", func() bool { return h.getReport(0).Counters.RecordsPulled == recordCount })
		require.GreaterOrEqual(t, h.Nodes[0].GetStore().GetMetrics().Commits-commitCount, uint64(stepCount))
		require.Equal(t, h.Nodes[1].GetStatus().Digest, h.Nodes[0].GetStatus().Digest)
	})
}
