package quorum_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

func TestFailureBesideVotingNodesDoesNotCallThemUnavailable(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		defer cluster.Hold(testcluster.Requests("Apply").From(0)).Release()
		err := writeItems(t, cluster.Nodes[0], newItem("okey", "value"))
		require.True(t, cluster.Nodes[0].GetCoordinator().IsReady())
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
		require.ErrorContains(t, err, "no majority completed the request")
	})
}
