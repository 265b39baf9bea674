package quorum_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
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

func TestLargeRoundDoesNotWaitForItsSlowestPeer(t *testing.T) {
	const readCount, oneWayDelay = 32, 2 * time.Millisecond
	for pausedMember := 1; pausedMember < 7; pausedMember++ {
		runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
			// Every majority without pausedMember has the new version, but the reading node has the old one.
			applyItemsDirectly(t, cluster, []int{0}, 1, newItem("okey", "old"))
			applyItemsDirectly(t, cluster, []int{1, 2, 3, 4, 5, 6}, 2, newItem("okey", "new"))
			cluster.SetAllLinks(testcluster.Link{Delay: oneWayDelay})
			node := cluster.Nodes[0]
			readAbsentKey := func() {
				_, _, err := readBody(t, node, quorum.ConsistencyQuorum, "oabsent")
				assert.NoError(t, err)
			}
			for range 100 { // The node learns the round time.
				readAbsentKey()
			}
			var clients sync.WaitGroup
			started := time.Now()
			clients.Go(readAbsentKey)
			// The replies of that round are in transit, and the following reads form the next round.
			time.Sleep(oneWayDelay * 3 / 2)
			cluster.Nodes[pausedMember].Pause()
			defer cluster.Nodes[pausedMember].Resume()
			for range readCount {
				clients.Go(func() {
					readAbsentKey()
					assert.Equal(t, 4*oneWayDelay, time.Since(started))
				})
			}
			requireBody(t, node, "new")
			clients.Wait()
		})
	}
}
