package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

func TestAvailableModeWaitsForItsFirstVoter(t *testing.T) {
	requests := map[string]func(t *testing.T, node *testcluster.Node){
		"read": func(t *testing.T, node *testcluster.Node) {
			body, _, err := readBody(t, node, quorum.ConsistencyAvailable, "okey")
			require.NoError(t, err)
			require.Equal(t, "value", body)
		},
		"listing": func(t *testing.T, node *testcluster.Node) {
			page, err := node.GetCoordinator().List(t.Context(), quorum.ConsistencyAvailable, listEverything)
			require.NoError(t, err)
			require.Len(t, page.Records, 1)
		},
	}
	for name, request := range requests {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
				require.NoError(t, writeItems(t, cluster.Nodes[1], newItem("okey", "value")))
				time.Sleep(time.Second) // Either peer may answer, and one may lack the write when it is acknowledged.
				cluster.Nodes[0].WipeDisk()
				cluster.Nodes[0].Start()
				cluster.SetAllLinks(testcluster.Link{Delay: 200 * time.Millisecond})
				request(t, cluster.Nodes[0])
			})
		})
	}
}

func TestWriteToManyKeysWaitsBehindBodiesUnlessPeersAreSilent(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		time.AfterFunc(4*time.Second, cluster.Hold(testcluster.Requests("Propose")).Release)
		require.NoError(t, writeItems(t, cluster.Nodes[0], generateItems("o", 17, false)...))

		defer cluster.Hold(testcluster.Requests().From(0).To(1, 2)).Release()
		started := time.Now()
		require.ErrorIs(t, writeItems(t, cluster.Nodes[0], generateItems("o", 17, false)...), quorum.ErrNoQuorum)
		require.Less(t, time.Since(started), 2*time.Second)
	})
}
