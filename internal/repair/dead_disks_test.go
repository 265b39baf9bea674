package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

func TestFailedWriteOnDeadDisksHidesNoObjectAfterAPowerLoss(t *testing.T) {
	for _, deadCount := range []int{2, 3} {
		t.Run(fmt.Sprint(deadCount), func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 7}, func(t *testing.T, h *harness) {
				h.StopRepair()
				acknowledged, failed := h.newTile("okey"), h.newTile("okey")
				h.write(h.getMembers(), acknowledged)
				for member := range deadCount {
					h.write([]int{member}, failed)
					h.damage(member, failed)
				}
				h.reboot(h.getMembers()...)
				time.Sleep(time.Minute)
				h.WaitUntilVoting()
				// The disks equal those after an acknowledged write and one unseen rollback, so an operator must decide.
				if deadCount == 3 {
					h.requireDamagedEverywhere(failed.Key)
					writes, _ := h.listDamagedWrites()
					h.revertWrites(writes...)
				}
				values := make([]quorum.Value, 1)
				_, err := h.Nodes[6].GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{failed.Key}, values)
				require.NoError(t, err)
				require.Equal(t, acknowledged.Version, values[0].GetWriteVersion())
			})
		})
	}
}
