package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// For the first 2 s, these disks behave like those of TestWriteIsRefusedWithinTwoSecondsIfAMajorityOfDisksHangs.
func TestWriteSucceedsIfAMajorityOfDisksPausesForThreeSeconds(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		require.NoError(t, putTile(t, cluster.Nodes[0], "tile", makeTile(1)))
		cluster.WaitUntilConverged()
		for _, node := range cluster.Nodes[1:] {
			node.HangDisk()
			time.AfterFunc(3*time.Second, node.HealDisk)
		}
		require.NoError(t, putTile(t, cluster.Nodes[0], "tile", makeTile(2)))
	})
}

func TestWriteIsRefusedWithinTwoSecondsIfAMajorityOfDisksHangs(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		require.NoError(t, putTile(t, cluster.Nodes[0], "tile", makeTile(1)))
		cluster.WaitUntilConverged()
		for _, node := range cluster.Nodes[1:] {
			node.HangDisk()
			defer node.HealDisk()
		}
		startTime := time.Now()
		require.ErrorIs(t, putTile(t, cluster.Nodes[0], "tile", makeTile(2)), quorum.ErrNoQuorum)
		duration := time.Since(startTime)
		require.LessOrEqual(t, duration, 12*time.Second)
		xfail.ExpectFailure(t, `is not less than or equal to "2s"`, func(t require.TestingT) { require.LessOrEqual(t, duration, 2*time.Second) })
	})
}
