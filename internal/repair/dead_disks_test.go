package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
	"plenum/test/xfail"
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
				values := make([]quorum.Value, 1)
				_, err := h.Nodes[6].GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{failed.Key}, values)
				requireAcknowledged := func(t require.TestingT) {
					require.NoError(t, err)
					require.Equal(t, acknowledged.Version, values[0].GetWriteVersion())
				}
				if deadCount == 2 {
					requireAcknowledged(t)
				} else {
					xfail.ExpectFailure(t, requireAcknowledged)
				}
			})
		})
	}
}
