package quorum_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// The disk finishes all waiting reads together once a second, as it does for lookups that need the same block.
func TestFewRequestsWaitForADiskThatIsKnownToBeSlow(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		const longRoundTrip, readCount = 20 * time.Millisecond, 1500
		node := cluster.Nodes[0]
		cluster.SetAllLinks(testcluster.Link{Delay: longRoundTrip / 2})
		node.SetDiskHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			}
			return nil
		})
		defer node.SetDiskHook(nil)
		readTiles(t, node, 500)
		latencies := readTiles(t, node, readCount)
		require.LessOrEqual(t, latencies[readCount*99/100], 4*longRoundTrip,
			"a wait for a round, the round, and the read from a peer")
	})
}
