package quorum_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

func TestReadWhoseWriteBackFindsNoSpaceCanBeRetried(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		body := strings.Repeat("tile", 1<<20)
		applyItemsDirectly(t, cluster, []int{0, 1}, 10, newItem("okey", body))
		cluster.Partition(1)
		cluster.Nodes[2].SetDiskBytes(1) // Freeing the reserve then leaves no space either.
		time.Sleep(5 * time.Second)
		_, _, err := readBody(t, cluster.Nodes[0], quorum.ConsistencyQuorum, "okey")
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
		require.NotErrorIs(t, err, quorum.ErrDiskFull)
		require.ErrorContains(t, err, "no space")

		cluster.Heal()
		requireBody(t, cluster.Nodes[0], body)
	})
}
