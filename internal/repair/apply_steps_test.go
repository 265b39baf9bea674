package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// 900 records are below the size of a bulk copy, so one stream fetches them at once.
func TestPulledRecordsAreCommittedInStepsBesideTileReads(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		const recordCount, stepCount = 900, 4
		defer startWrites(func() { h.Nodes[0].GetView().Scheduler.ObserveRead(time.Now()) })()
		time.Sleep(2 * time.Second)
		h.write(h.getMembers(0), h.newItems(0, recordCount, 1)...)
		commitCount := h.Nodes[0].GetStore().GetMetrics().Commits
		h.Nodes[0].StartRepair()
		h.WaitUntil("all is pulled", func() bool { return h.getReport(0).Counters.RecordsPulled == recordCount })
		require.GreaterOrEqual(t, h.Nodes[0].GetStore().GetMetrics().Commits-commitCount, uint64(stepCount))
		require.Equal(t, h.Nodes[1].GetStatus().Digest, h.Nodes[0].GetStatus().Digest)
	})
}

func TestRestartedMemberStartsToPullWithoutWaitingForItsTurn(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.Nodes[0].Kill()
		item := h.newItem("okey", nil)
		h.write(h.getMembers(0), item)
		h.Nodes[0].Start()
		time.Sleep(3 * time.Second) // A turn takes 5 s.
		h.requireHeld(0, item)
	})
}
