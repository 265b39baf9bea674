package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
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

func TestWriteIsRefusedWithinTwoSecondsOnceAMajorityOfDisksIsKnownToHang(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		require.NoError(t, putTile(t, cluster.Nodes[0], "tile", makeTile(1)))
		cluster.WaitUntilConverged()
		for _, node := range cluster.Nodes[1:] {
			node.HangDisk()
		}
		for _, limit := range []time.Duration{12 * time.Second, 2 * time.Second, 2 * time.Second} {
			startTime := time.Now()
			require.ErrorIs(t, putTile(t, cluster.Nodes[0], "tile", makeTile(2)), quorum.ErrNoQuorum)
			require.LessOrEqual(t, time.Since(startTime), limit)
		}

		for _, node := range cluster.Nodes[1:] {
			node.HealDisk()
		}
		require.NoError(t, putTile(t, cluster.Nodes[0], "tile", makeTile(3)))
		time.Sleep(time.Second)
		for _, node := range cluster.Nodes[1:] {
			node.HangDisk()
			time.AfterFunc(3*time.Second, node.HealDisk)
		}
		require.NoError(t, putTile(t, cluster.Nodes[0], "tile", makeTile(4)), "the members still count as hung")
	})
}
