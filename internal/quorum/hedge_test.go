package quorum_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// A killed process is silent until the kernel has freed its memory, and only then are its sockets closed.
func TestReadsOfABusyKeyStayFastWhileAMinorityIsSilent(t *testing.T) {
	runTileCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.SetAllLinks(testcluster.Link{Delay: roundTrip / 4, Jitter: roundTrip})
		latencies := make([]time.Duration, 3000)
		var clients sync.WaitGroup
		for index := range latencies {
			if index == 500 {
				for _, node := range cluster.Nodes[4:] {
					node.Pause()
					defer node.Resume()
				}
			}
			node := cluster.Nodes[index%4]
			if index%21 == 0 {
				clients.Go(func() { assert.NoError(t, putTile(t, node, "1", makeTile(1))) })
			}
			clients.Go(func() {
				started := time.Now()
				_, err := getTile(t, node, "1")
				latencies[index] = time.Since(started)
				assert.NoError(t, err)
			})
			time.Sleep(200 * time.Microsecond)
		}
		clients.Wait()
		require.Less(t, slices.Max(latencies), 30*roundTrip)
		afterHedges := slices.Sorted(slices.Values(latencies[1000:]))
		require.Less(t, afterHedges[len(afterHedges)*98/100], 10*roundTrip, "a divided round waited for the silent members")
	})
}
