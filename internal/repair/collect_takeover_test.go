package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

func TestMissedPurgeConvergesWhileDeletedKeysAreWrittenAgain(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		items := h.newItems(0, 1000, 1)
		lost := h.Drop(testcluster.Requests("Purge").From(0).To(2))
		h.write(h.getMembers(), h.newTombstones(items...)...)
		h.WaitUntil("two members have purged", func() bool {
			return h.Nodes[0].GetStatus().TombstoneCount+h.Nodes[1].GetStatus().TombstoneCount == 0
		})
		// The restart ends the collector's retries.
		h.Nodes[0].Kill()
		lost.Release()
		h.Nodes[0].Start()
		for _, item := range items[:300] {
			time.Sleep(time.Second)
			h.write(h.getMembers(), h.newItem(item.Key, nil))
		}
		require.Zero(t, h.Nodes[2].GetStatus().TombstoneCount)
	})
}
