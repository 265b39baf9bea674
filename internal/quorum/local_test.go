package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func TestStoreLocallyWaitsForADiskOnProbation(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, keys := cluster.Nodes[0], []string{"afirst", "asecond"}
		applyItemsDirectly(t, cluster, []int{1, 2}, 0, newItem(keys[0], "revoked"), newItem(keys[1], "revoked"))
		values := make([]quorum.Value, len(keys))
		// The peers read, so that no read repair reaches node 0 before StoreLocally.
		cluster.Partition(0)
		_, err := cluster.Nodes[1].GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, keys, values)
		require.NoError(t, err)
		cluster.Heal()

		// This call is overdue for long enough to start a probation when it ends.
		node.HangDisk()
		require.Error(t, node.GetCoordinator().StoreLocally(&values[0]))
		time.Sleep(time.Second)
		node.HealDisk()
		time.Sleep(10 * time.Millisecond)

		node.SlowDisk(time.Millisecond)
		defer node.HealDisk()
		require.NoError(t, node.GetCoordinator().StoreLocally(&values[1]))
		node.LosePower()
		node.HealDisk()
		node.Start()
		var entry replica.LocalEntry
		require.NoError(t, node.GetStore().Lookup(keys[1], &entry))
		require.Equal(t, values[1].Version, entry.Version)
	})
}
