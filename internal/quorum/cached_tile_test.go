package quorum_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/members"
	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// cachedStore reports every range as cached. The file system of a test cluster has no page cache.
type cachedStore struct{ replica.Local }

func (cachedStore) EstimateRead(*replica.LocalEntry, int64, int64) replica.ReadEstimate {
	return replica.ReadEstimate{HasBody: true, IsCached: true}
}

func TestOnlyAnUncachedLocalTileNeedsMemoryForItsWholeSize(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, item := cluster.Nodes[0], newItem("otile", strings.Repeat("x", 4<<20))
		require.NoError(t, writeItems(t, node, item))
		cluster.WaitUntilConverged()
		values := make([]quorum.Value, 1)
		_, err := node.GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{item.Key}, values)
		require.NoError(t, err)
		require.True(t, node.GetCoordinator().IsUnchunked(&values[0]))

		view := node.GetView()
		cached := quorum.New(&members.Cluster{
			Names: view.Names, Replicas: view.Replicas, Local: cachedStore{view.Local}, Scheduler: view.Scheduler,
		}, quorum.Options{})
		defer cached.Close()
		require.False(t, cached.IsUnchunked(&values[0]))
	})
}
