package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// listDamagedWrites returns the writes that the last member lists, and their blockers by key.
func (h *harness) listDamagedWrites() (writes []record.KeyVersion, blockers map[string]string) {
	h.t.Helper()
	listed, err := h.Nodes[len(h.Nodes)-1].GetRepairer().ListDamagedWrites(h.t.Context())
	require.NoError(h.t, err)
	blockers = map[string]string{}
	for _, write := range listed {
		writes, blockers[write.Key] = append(writes, record.KeyVersion{Key: write.Key, Version: write.Lost}), write.Blocker
	}
	return writes, blockers
}

func (h *harness) revertWrites(writes ...record.KeyVersion) {
	h.t.Helper()
	require.NoError(h.t, h.Nodes[len(h.Nodes)-1].GetRepairer().RevertDamagedWrites(h.t.Context(), writes))
}

// damageOnMinority writes each of tiles to the largest minority, or to one of two members, and damages those copies.
func (h *harness) damageOnMinority(tiles ...replica.Item) {
	for member := range max(1, (len(h.Nodes)-1)/2) {
		h.write([]int{member}, tiles...)
		for _, tile := range tiles {
			h.damage(member, tile)
		}
	}
}

func (h *harness) rebootAllAndSettle() {
	h.reboot(h.getMembers()...)
	time.Sleep(time.Minute)
	h.WaitUntilVoting()
}

func TestRevertRestoresThePreviousVersionOnEveryMember(t *testing.T) {
	runSizes(t, []int{2, 3, 5, 7}, func(t *testing.T, h *harness) {
		h.StopRepair()
		previous, intact := h.newTile("ooverwritten"), h.newTile("ointact")
		h.write(h.getMembers(), previous, intact)
		overwrite, created := h.newTile(previous.Key), h.newTile("ocreated")
		h.damageOnMinority(overwrite, created)
		h.rebootAllAndSettle()
		writes, blockers := h.listDamagedWrites()
		require.Equal(t, []record.KeyVersion{created.KeyVersion(), overwrite.KeyVersion()}, writes)
		require.Equal(t, map[string]string{created.Key: "", overwrite.Key: ""}, blockers)
		h.requireDamagedEverywhere(overwrite.Key)

		h.revertWrites(writes...)
		for _, node := range h.Nodes {
			values := make([]quorum.Value, 2)
			_, err := node.GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{previous.Key, created.Key}, values)
			if len(h.Nodes) > 2 { // Otherwise a read needs the member with the damaged copy.
				require.NoError(t, err)
				require.Equal(t, previous.Version, values[0].GetWriteVersion())
				require.False(t, values[1].IsLive())
			}
		}
		h.WaitUntilConverged()
		h.rebootAllAndSettle()
		for member := range h.Nodes {
			h.requireHeld(member, previous)
			h.requireHeld(member, intact)
			require.False(t, h.getEntry(member, created.Key).IsLive())
		}
		require.Len(t, h.Nodes[0].ReadQuarantine(), 2)
		writes, _ = h.listDamagedWrites()
		require.Empty(t, writes)
	})
}

func TestRevertLeavesALaterWriteOfTheKey(t *testing.T) {
	runSizes(t, []int{3}, func(t *testing.T, h *harness) {
		h.StopRepair()
		h.write(h.getMembers(), h.newTile("ointact"), h.newTile("odamaged"))
		h.damageOnMinority(h.newTile("ointact"), h.newTile("odamaged"))
		h.rebootAllAndSettle()
		writes, _ := h.listDamagedWrites()
		require.Len(t, writes, 2)

		h.StopRepair()
		intact, damaged := h.newTile("ointact"), h.newTile("odamaged")
		h.write(h.getMembers(), intact)
		h.damageOnMinority(damaged)
		h.rebootAllAndSettle()
		h.revertWrites(writes...)
		time.Sleep(time.Minute)
		h.requireHeld(0, intact)
		h.requireDamagedEverywhere(damaged.Key)
	})
}

func TestRevertRefusesAWriteThatAMajorityHasStored(t *testing.T) {
	runSizes(t, []int{1, 3}, func(t *testing.T, h *harness) {
		h.StopRepair()
		h.write(h.getMembers(), h.newTile("okey"))
		tile := h.newTile("okey")
		for member := range len(h.Nodes)/2 + 1 {
			h.write([]int{member}, tile)
			h.damage(member, tile)
		}
		h.rebootAllAndSettle()
		writes, blockers := h.listDamagedWrites()
		require.Contains(t, blockers[tile.Key], "a majority has stored it")
		h.revertWrites(writes...)
		time.Sleep(time.Minute)
		h.requireDamagedEverywhere(tile.Key)
	})
}

func TestRevertWaitsForEveryMemberAndBodyDisk(t *testing.T) {
	options := testcluster.Options{Size: 3, BodyDiskCount: 2}
	runCluster(t, options, func(t *testing.T, h *harness) {
		h.StopRepair()
		h.write(h.getMembers(), h.newTile("okey"))
		tile := h.newItem("okey", make([]byte, 200_000))
		h.write([]int{0}, tile)
		disk := h.getFullestBodyDisk(0)
		disk.SetFailed(true)
		h.rebootAllAndSettle()
		writes, blockers := h.listDamagedWrites()
		require.Contains(t, blockers[tile.Key], "mount that disk")
		h.revertWrites(writes...)
		h.requireDamagedEverywhere(tile.Key)

		h.Nodes[0].Kill()
		require.ErrorContains(t, h.Nodes[2].GetRepairer().RevertDamagedWrites(t.Context(), writes), "not voting: node00")
		disk.SetFailed(false)
		h.Nodes[0].Start()
		h.WaitUntilConverged()
		h.requireHeld(2, tile)
	})
}

// listFinalKeys lists as a client does, through the last member.
func (h *harness) listFinalKeys() (keys []string, err error) {
	options := quorum.ListOptions{Prefix: "o", Limit: 10, NeedsFinalRecords: true}
	page, err := h.Nodes[len(h.Nodes)-1].GetCoordinator().List(h.t.Context(), quorum.ConsistencyQuorum, options)
	for index := 0; err == nil && index < len(page.Records); index++ {
		keys = append(keys, page.Records[index].Key)
	}
	return keys, err
}

func TestListingShowsNoWriteThatAnOperatorCanRevert(t *testing.T) {
	runSizes(t, []int{2, 3, 5, 7}, func(t *testing.T, h *harness) {
		h.StopRepair()
		acknowledged, failed := h.newTile("oacknowledged"), h.newTile("ofailed")
		majority := h.getMembers()[:len(h.Nodes)/2+1]
		h.write(majority, acknowledged)
		for _, member := range majority {
			h.damage(member, acknowledged)
		}
		h.damageOnMinority(failed)
		h.rebootAllAndSettle()
		_, err := h.listFinalKeys()
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
		require.ErrorContains(t, err, "plenum vouch --revert-damaged")

		h.revertWrites(acknowledged.KeyVersion(), failed.KeyVersion())
		time.Sleep(time.Minute)
		keys, err := h.listFinalKeys()
		require.NoError(t, err)
		require.Equal(t, []string{acknowledged.Key}, keys)
	})
}
