package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// requireDamagedEverywhere checks that a quorum read of key fails with ErrDamaged on every member.
func (h *harness) requireDamagedEverywhere(key string) {
	h.t.Helper()
	for member, node := range h.Nodes {
		_, err := node.GetCoordinator().Read(h.t.Context(), quorum.ConsistencyQuorum, []string{key}, make([]quorum.Value, 1))
		require.ErrorIs(h.t, err, quorum.ErrDamaged, "member %d", member)
	}
}

// Member 0 reboots from a copy of its disk from just before the write. Member 1 has a damaged copy, and any other holders are wiped.
func TestWriteWithOneDamagedCopyAndOneUnseenRollbackIsNotReverted(t *testing.T) {
	runSizes(t, []int{2, 3, 5, 7}, func(t *testing.T, h *harness) {
		h.StopRepair()
		h.write(h.getMembers(), h.newTile("okey"))
		tile, disk := h.newTile("okey"), h.Nodes[0].CopyDisk()
		holders := h.getMembers()[:len(h.Nodes)/2+1]
		h.write(holders, tile)
		h.damage(1, tile)
		for _, node := range h.Nodes {
			node.LosePower()
		}
		h.Nodes[0].RestoreDisk(disk)
		for _, member := range holders[2:] {
			h.Nodes[member].WipeDisk()
		}
		for _, node := range h.Nodes {
			node.Start()
		}
		h.StartRepair()
		for range 2 {
			time.Sleep(2 * time.Minute)
			h.WaitUntilVoting()
			h.requireDamagedEverywhere(tile.Key)
			h.reboot(h.getMembers()...)
		}
	})
}

// The disks equal those in TestWriteWithOneDamagedCopyAndOneUnseenRollbackIsNotReverted.
func TestDamagedFailedWriteOnOneOfThreeMembersBlocksItsKeyUntilTheNextWrite(t *testing.T) {
	runSizes(t, []int{2, 3}, func(t *testing.T, h *harness) {
		h.StopRepair()
		acknowledged, failed := h.newTile("okey"), h.newTile("okey")
		h.write(h.getMembers(), acknowledged)
		h.write([]int{1}, failed)
		h.damage(1, failed)
		h.reboot(h.getMembers()...)
		time.Sleep(time.Minute)
		h.WaitUntilVoting()
		h.requireDamagedEverywhere(failed.Key)

		next := h.newTile("okey")
		next.Version = record.Version{} // The coordinator proposes one.
		write, err := h.Nodes[0].GetCoordinator().BeginWrite(t.Context(), []string{next.Key}, nil)
		require.NoError(t, err)
		require.NoError(t, write.Commit(t.Context(), nil, []replica.Item{next}))
		h.WaitUntilConverged()
		next.Version = h.getEntry(0, next.Key).GetWriteVersion()
		for member := range h.Nodes {
			h.requireHeld(member, next)
		}
	})
}

// damageTwiceAndRestoreTwice writes tile to holders of seven members, and damages it on members 2 and 3. Members 0 and 1 then
// start from copies of their disks from before the write, the first unseenCount of them after a reboot, which removes the witness.
func (h *harness) damageTwiceAndRestoreTwice(tile replica.Item, holders []int, unseenCount int) {
	disks := []testcluster.Disk{h.Nodes[0].CopyDisk(), h.Nodes[1].CopyDisk()}
	h.write(holders, tile)
	h.damage(2, tile)
	h.damage(3, tile)
	for member, disk := range disks {
		if member < unseenCount {
			h.Nodes[member].LosePower()
		}
		h.Nodes[member].RestoreDisk(disk)
		h.Nodes[member].Start()
	}
}

func TestWriteThatIsDamagedTwiceAndRolledBackTwiceIsNotRevertedIfARollbackIsSeen(t *testing.T) {
	t.Parallel()
	for unseenCount := range 2 {
		t.Run(fmt.Sprint(unseenCount), func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 7}, func(t *testing.T, h *harness) {
				h.StopRepair()
				older, tile := h.newTile("okey"), h.newTile("okey")
				h.write(h.getMembers(), older)
				h.damageTwiceAndRestoreTwice(tile, []int{0, 1, 2, 3}, unseenCount)
				h.StartRepair()
				time.Sleep(time.Minute)
				h.WaitUntilVoting()
				h.requireDamagedEverywhere(tile.Key)
			})
		})
	}
}

// After two unseen rollbacks, every member has the same state whether the write was acknowledged or has failed. That is outside
// the fault model. In both cases all members must return to the whole previous version, and count the damaged copies that they abandon.
func TestWriteThatIsDamagedTwiceAndRolledBackTwiceUnseenEqualsAFailedWrite(t *testing.T) {
	t.Parallel()
	for name, holders := range map[string][]int{"acknowledged": {0, 1, 2, 3}, "failed": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 7}, func(t *testing.T, h *harness) {
				h.StopRepair()
				older, tile := h.newTile("okey"), h.newTile("okey")
				h.write(h.getMembers(), older)
				h.damageTwiceAndRestoreTwice(tile, holders, 2)
				for member, node := range h.Nodes {
					expected, status := older, node.GetStatus()
					if member == 2 || member == 3 {
						expected = tile
					}
					require.Equal(t, record.HashRecord(expected.Key, expected.Version), status.Digest, "member %d", member)
					require.False(t, status.DataLost, "member %d", member)
				}
				h.StartRepair()
				h.WaitUntilConverged()
				for member := range h.Nodes {
					h.requireHeld(member, older)
				}
				for _, member := range []int{2, 3} {
					require.EqualValues(t, 1, h.getReport(member).Counters.RecordsReverted)
				}
			})
		})
	}
}
