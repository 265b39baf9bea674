package repair_test

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

func TestVouchDoesNotCountEmptiedDisk(t *testing.T) {
	t.Parallel()
	for name, purged := range map[string]bool{"before any purge": false, "after a purge": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
				if purged {
					h.write(h.getMembers(), h.newTombstones(h.newTile("odeleted"))...)
					h.WaitUntilCollected()
				}
				h.StopRepair()
				tile := h.newTile("okey")
				h.write([]int{1, 2}, tile)
				h.Nodes[2].LosePower()
				h.Nodes[1].WipeDisk()
				// The second reboot finds a data directory that is no longer empty.
				for range 2 {
					h.reboot(0, 1)
					time.Sleep(5 * time.Second)
					require.ErrorContains(t, h.Nodes[0].GetRepairer().Vouch(t.Context()), "node01")
					require.NotContains(t, h.getReport(0).NextAction, "plenum vouch")
					require.False(t, slices.ContainsFunc(h.Nodes, (*testcluster.Node).IsVoting))
				}

				h.Nodes[2].Start()
				h.WaitUntilConverged()
				h.requireHeld(1, tile)
				h.Nodes[2].LosePower()
				h.reboot(0, 1)
				time.Sleep(5 * time.Second)
				require.NoError(t, h.Nodes[0].GetRepairer().Vouch(t.Context()))
			})
		})
	}
}

func TestRebuiltIndexWithoutVotingPeerWaitsForOperator(t *testing.T) {
	runSizes(t, []int{1, 3}, func(t *testing.T, h *harness) {
		items := h.newItems(0, 100, 1)
		h.write(h.getMembers(), items...)
		for _, node := range h.Nodes {
			// The commit of these records is damaged, and a later one shows the gap.
			require.NoError(t, node.GetStore().MergeProposalBound(node.GetStatus().ProposalBound+1))
			node.Kill()
			require.Positive(t, node.CorruptContent([]byte(items[0].Key)))
			request, err := node.GetFS().Create(path.Join(testcluster.DataDirectory, "REBUILD"), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, request.Close())
		}
		for _, node := range h.Nodes {
			node.Start()
		}
		time.Sleep(time.Minute)
		require.Zero(t, h.Nodes[0].GetStatus().Digest.Count)
		require.False(t, slices.ContainsFunc(h.Nodes, (*testcluster.Node).IsVoting))
		require.Contains(t, h.getReport(0).Blocker, "index was rebuilt")
	})
}

func TestVouchFailsIfACutLinkPreventsRecovery(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 7}, func(t *testing.T, h *harness) {
		for _, node := range h.Nodes {
			node.LosePower()
		}
		h.SetLink(3, 4, testcluster.Link{Cut: true})
		h.reboot(0, 1, 2, 3, 4)
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, h.Nodes[0].GetRepairer().Vouch(t.Context()), "node03 cannot reach node04")
		require.NoError(t, h.Nodes[3].GetRepairer().Vouch(t.Context()))
		require.True(t, h.Nodes[3].IsVoting())
	})
}
