package quorum_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func TestStoreLocallyWaitsForADiskInSlowStart(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, keys := cluster.Nodes[0], []string{"afirst", "asecond"}
		applyItemsDirectly(t, cluster, []int{1, 2}, 0, newItem(keys[0], "revoked"), newItem(keys[1], "revoked"))
		values := make([]quorum.Value, len(keys))
		// The peers read, so that no read repair reaches node 0 before StoreLocally.
		cluster.Partition(0)
		_, err := cluster.Nodes[1].GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, keys, values)
		require.NoError(t, err)
		cluster.Heal()

		// This call is overdue for long enough to begin a slow start when it ends.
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

func TestSlowStartOfLocalListingsEnds(t *testing.T) {
	runTileCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0]
		listTiles := func() {
			options := quorum.ListOptions{Prefix: "o", Limit: 10}
			_, err := node.GetCoordinator().List(t.Context(), quorum.ConsistencyQuorum, options)
			assert.NoError(t, err)
		}
		node.HangDisk()
		listTiles()
		time.Sleep(200 * time.Millisecond)
		node.HealDisk()
		time.Sleep(10 * time.Second)

		node.SlowDisk(10 * time.Microsecond) // The listings must overlap.
		isWithoutLocalPage := func(message *testcluster.Message) bool {
			request := message.Request.(*replica.ListRequest)
			return request.Prefix == "o" && request.Known == nil
		}
		requests := cluster.Observe(testcluster.Requests("List").From(0).And(isWithoutLocalPage))
		var clients sync.WaitGroup
		for range 16 {
			clients.Go(listTiles)
		}
		clients.Wait()
		require.Empty(t, requests.GetMessages())
	})
}
