package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func TestSlotFileIsExactAlthoughWritesOverlapItsCopy(t *testing.T) {
	runStoreTest(t, Options{SlotCount: 1 << 14}, func(t *testing.T, h *harness) {
		var items []replica.Item
		applyBatch := func() {
			for range 1100 {
				items = append(items, makeObject(fmt.Sprint("o", len(items)), uint64(len(items)+1), 0))
			}
			h.apply(items[len(items)-1100:]...)
		}
		applyBatch()
		applyBatch()
		require.NoError(t, h.index.AdvanceSlotFile(background, h.index.GetOverview().Position.Segment, applyBatch))
		require.Greater(t, len(items), 3*1100, "writes between the steps of the copy")
		expected := h.getSlotDigests(items)
		h.restart()
		require.Equal(t, expected, h.getSlotDigests(items))
		require.Zero(t, h.index.GetMetrics().SlotScans)
	})
}
