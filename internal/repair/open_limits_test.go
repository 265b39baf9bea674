package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// Of the four holders, two have a damaged copy, and two reboot from a copy of their disk from just before the write.
func TestWriteThatIsDamagedTwiceAndRolledBackTwiceIsNotReverted(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 7}, func(t *testing.T, h *harness) {
		h.StopRepair()
		older, tile := h.newTile("okey"), h.newTile("okey")
		h.write(h.getMembers(), older)
		disks := []testcluster.Disk{h.Nodes[0].CopyDisk(), h.Nodes[1].CopyDisk()}
		h.write([]int{0, 1, 2, 3}, tile)
		h.damage(2, tile)
		h.damage(3, tile)
		for member, disk := range disks {
			h.Nodes[member].LosePower()
			h.Nodes[member].RestoreDisk(disk)
			h.Nodes[member].Start()
		}
		h.StartRepair()
		time.Sleep(time.Minute)
		h.WaitUntilVoting()
		_, err := h.Nodes[6].GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{tile.Key}, make([]quorum.Value, 1))
		xfail.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
	})
}
