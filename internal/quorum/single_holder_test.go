package quorum_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

const holderStallDuration = 20 * time.Second

// holderFaults stall node 0 for holderStallDuration.
var holderFaults = map[string]func(cluster *testcluster.Cluster){
	"frozen node": func(cluster *testcluster.Cluster) {
		time.AfterFunc(holderStallDuration, cluster.Hold(testcluster.Requests().To(0)).Release)
	},
	"hung body disk": func(cluster *testcluster.Cluster) {
		endTime := time.Now().Add(holderStallDuration)
		cluster.Nodes[0].SetDiskHook(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, ".body") {
				time.Sleep(time.Until(endTime))
			}
			return nil
		})
	},
}

// A read overlaps a write, which its query finds only on node 0. That node then stalls, while the write reaches all others.
func TestReadDoesNotWaitForTheStalledFirstHolderOfACompletedWrite(t *testing.T) {
	const linkDelay = time.Millisecond
	for name, injectFault := range holderFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
				defer time.Sleep(holderStallDuration) // The stalled calls must end before the test.
				cluster.SetAllLinks(testcluster.Link{Delay: linkDelay})
				content := generateContent(64 << 10)
				applyItemsDirectly(t, cluster, []int{0}, 1, newItem("okey", content))
				lateQueries := cluster.Hold(testcluster.Requests().To(4, 5, 6))
				go func() {
					time.Sleep(3 * linkDelay / 2) // Nodes 0 to 3 have answered the query.
					injectFault(cluster)
					time.Sleep(5 * linkDelay)
					applyItemsDirectly(t, cluster, []int{1, 2, 3, 4, 5, 6}, 1, newItem("okey", content))
					lateQueries.Release()
				}()

				startTime := time.Now()
				requireBody(t, cluster.Nodes[1], content)
				require.Less(t, time.Since(startTime), 250*time.Millisecond)
			})
		})
	}
}

// readBesideOnlyHolder reads a key whose last write has reached only node 0. That node stalls after the query.
func readBesideOnlyHolder(t *testing.T, nodeCount, reader int, faultName string) (duration time.Duration, err error) {
	const linkDelay = time.Millisecond
	runCluster(t, nodeCount, func(t *testing.T, cluster *testcluster.Cluster) {
		defer time.Sleep(holderStallDuration) // The stalled calls must end before the test.
		cluster.SetAllLinks(testcluster.Link{Delay: linkDelay})
		oldContent, newContent, nodes := generateContent(32<<10), generateContent(64<<10), []int{0, 1, 2, 3, 4, 5, 6}[:nodeCount]
		applyItemsDirectly(t, cluster, nodes, 1, newItem("okey", oldContent))
		applyItemsDirectly(t, cluster, []int{0}, 2, newItem("okey", newContent))
		lateQueries := cluster.Hold(testcluster.Requests().To(nodes[nodeCount/2+1:]...))
		time.AfterFunc(3*linkDelay/2, func() {
			holderFaults[faultName](cluster)
			time.AfterFunc(5*linkDelay, lateQueries.Release)
		})

		startTime := time.Now()
		var body string
		body, _, err = readBody(t, cluster.Nodes[reader], quorum.ConsistencyQuorum, "okey")
		duration = time.Since(startTime)
		require.True(t, err != nil || body == oldContent || body == newContent, "read %d other bytes", len(body))
	})
	return duration, err
}

func TestReadDoesNotWaitForTheFrozenOnlyHolderOfAWrite(t *testing.T) {
	for _, nodeCount := range []int{3, 7} {
		duration, err := readBesideOnlyHolder(t, nodeCount, 1, "frozen node")
		require.NoError(t, err)
		require.Less(t, duration, 250*time.Millisecond)
	}
}

// Node 0 still answers each query with the write.
func TestReadDoesNotWaitForTheHungDiskOfAFailedWrite(t *testing.T) {
	for _, nodeCount := range []int{3, 7} {
		for _, reader := range []int{0, 1} {
			duration, err := readBesideOnlyHolder(t, nodeCount, reader, "hung body disk")
			require.NoError(t, err)
			require.Less(t, duration, 500*time.Millisecond, "through node %d of %d", reader, nodeCount)
		}
	}
}
