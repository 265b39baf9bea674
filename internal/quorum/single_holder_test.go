package quorum_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// A read overlaps a write, which its query finds only on node 0. That node then stalls, while the write reaches all others.
func TestReadDoesNotWaitForTheStalledFirstHolderOfACompletedWrite(t *testing.T) {
	const linkDelay, stallDuration = time.Millisecond, 20 * time.Second
	faults := map[string]func(cluster *testcluster.Cluster){
		"frozen node": func(cluster *testcluster.Cluster) {
			time.AfterFunc(stallDuration, cluster.Hold(testcluster.Requests().To(0)).Release)
		},
		"hung body disk": func(cluster *testcluster.Cluster) {
			endTime := time.Now().Add(stallDuration)
			cluster.Nodes[0].SetDiskHook(func(operation errorfs.Op) error {
				if strings.HasSuffix(operation.Path, ".body") {
					time.Sleep(time.Until(endTime))
				}
				return nil
			})
		},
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
				duration := time.Since(startTime)
				xfail.ExpectFailure(t, `is not less than "250ms"`, func(t require.TestingT) { require.Less(t, duration, 250*time.Millisecond) })
			})
		})
	}
}
