package quorum_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

func hangBodyDisk(node *testcluster.Node, duration time.Duration) {
	endTime := time.Now().Add(duration)
	node.SetDiskHook(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".body") {
			time.Sleep(time.Until(endTime))
		}
		return nil
	})
}

// A read overlaps a write, which its query finds only on node 0. That node then stalls, while the write reaches all others.
func TestReadDoesNotWaitForTheStalledFirstHolderOfACompletedWrite(t *testing.T) {
	const linkDelay, stallDuration = time.Millisecond, 20 * time.Second
	faults := map[string]func(cluster *testcluster.Cluster){
		"frozen node": func(cluster *testcluster.Cluster) {
			time.AfterFunc(stallDuration, cluster.Hold(testcluster.Requests().To(0)).Release)
		},
		"hung body disk": func(cluster *testcluster.Cluster) { hangBodyDisk(cluster.Nodes[0], stallDuration) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
				defer time.Sleep(stallDuration) // The stalled calls must end before the test.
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

// The write's coordinator freezes before any other node has the write, so the read must start again without it.
func TestReadDoesNotWaitForTheFrozenOnlyHolderOfAWrite(t *testing.T) {
	const linkDelay, stallDuration = time.Millisecond, 20 * time.Second
	for _, nodeCount := range []int{3, 7} {
		runCluster(t, nodeCount, func(t *testing.T, cluster *testcluster.Cluster) {
			defer time.Sleep(stallDuration) // The stalled calls must end before the test.
			cluster.SetAllLinks(testcluster.Link{Delay: linkDelay})
			oldContent, nodes := generateContent(32<<10), []int{0, 1, 2, 3, 4, 5, 6}[:nodeCount]
			applyItemsDirectly(t, cluster, nodes, 1, newItem("okey", oldContent))
			applyItemsDirectly(t, cluster, []int{0}, 2, newItem("okey", generateContent(64<<10)))
			lateQueries := cluster.Hold(testcluster.Requests().To(nodes[nodeCount/2+1:]...))
			time.AfterFunc(3*linkDelay/2, func() {
				time.AfterFunc(stallDuration, cluster.Hold(testcluster.Requests().To(0)).Release)
				time.AfterFunc(5*linkDelay, lateQueries.Release)
			})

			startTime := time.Now()
			requireBody(t, cluster.Nodes[1], oldContent)
			require.Less(t, time.Since(startTime), 250*time.Millisecond)
		})
	}
}

// A failed write has reached only node 0, whose body disk then hangs. That node still answers each query with the write.
func TestReadDoesNotWaitForTheHungDiskOfAFailedWrite(t *testing.T) {
	const stallDuration = time.Minute
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		defer time.Sleep(stallDuration) // The stalled calls must end before the test.
		applyItemsDirectly(t, cluster, []int{0, 1, 2}, 1, newItem("okey", generateContent(32)))
		applyItemsDirectly(t, cluster, []int{0}, 2, newItem("okey", generateContent(64<<10)))
		hangBodyDisk(cluster.Nodes[0], stallDuration)

		startTime := time.Now()
		_, _, err := readBody(t, cluster.Nodes[0], quorum.ConsistencyQuorum, "okey")
		duration := time.Since(startTime)
		xfail.ExpectFailure(t, `is not less than "2s"`, func(t require.TestingT) {
			require.Less(t, duration, 2*time.Second)
			require.NoError(t, err)
		})
	})
}
