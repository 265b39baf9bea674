package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/scheduler"
	"plenum/internal/testcluster"
)

// The copy of each scan takes over eight minutes. TestTilesAreFoundDuringLongPass has an object without blobs.
func TestMultipartObjectIsFoundDuringLongPass(t *testing.T) {
	options := testcluster.Options{Size: 2, ManualRepair: true, ConfigureScheduler: limitCatchUp(scheduler.Rate{Bytes: 64 << 10})}
	runCluster(t, options, func(t *testing.T, h *harness) {
		first := h.writeScan([]int{1}, "oscan", 32)
		h.Nodes[0].StartRepair()
		time.Sleep(10 * time.Second)
		second := h.writeScan([]int{1}, "osecond", 32)
		time.Sleep(30 * time.Second)
		multipart, tile := h.writeScan([]int{1}, "omultipart", 1), h.newTile("otile")
		h.write([]int{1}, tile)
		time.Sleep(5 * time.Minute)
		h.requireHeld(0, multipart)
		h.requireHeld(0, tile)
		require.Zero(t, h.getEntry(0, first.Key).Version)

		// The scans share the rate. The end of the long pass cancels the copy of the second, which the next pass repeats.
		time.Sleep(15 * time.Minute)
		h.requireHeld(0, first)
		time.Sleep(10 * time.Minute)
		h.requireHeld(0, second)
	})
}
