package scheduler

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fillWindow acquires all free slots, and returns their number. The last attempt is canceled while it waits.
func fillWindow(t *testing.T, w *Window) (slotCount int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for w.AcquireSlot(ctx) == nil {
		slotCount++
	}
	return slotCount
}

func TestWindowFollowsTheDurationOfTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Window
		require.Equal(t, initialWindowSlots, fillWindow(t, &w))
		w.ObserveTransfer(time.Millisecond)
		require.Equal(t, 6, fillWindow(t, &w))
		w.ObserveTransfer(2 * maxTransferTime)
		for range 5 {
			w.ReleaseSlot()
		}
		require.Equal(t, 1, fillWindow(t, &w), "transfers that take twice as long halve the window")
		w.ObserveTransfer(time.Minute)
		for range 4 {
			w.ReleaseSlot()
		}
		require.Equal(t, 1, fillWindow(t, &w))
		w.ReleaseSlot()
		time.Sleep(windowLifetime)
		require.Equal(t, initialWindowSlots, fillWindow(t, &w), "an idle window starts again")
	})
}
