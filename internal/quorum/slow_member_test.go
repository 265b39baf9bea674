package quorum_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// A slow node finds many reads late, and so has no budget left for repeating one.
func TestWriteBackLeavesASlowLocalDiskWithoutABudget(t *testing.T) {
	const keyCount = 400
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		node, content := cluster.Nodes[0], generateContent(20<<10)
		newItems := func(body string) (items []replica.Item) {
			for index := range keyCount {
				items = append(items, newItem(fmt.Sprint("o", index), body))
			}
			return items
		}
		// No version has a majority.
		applyItemsDirectly(t, cluster, []int{3, 4}, 1, newItems("old")...)
		applyItemsDirectly(t, cluster, []int{0, 1, 2}, 1+keyCount, newItems(content)...)
		cluster.SetAllLinks(testcluster.Link{Delay: time.Millisecond})
		time.Sleep(time.Second)
		var isHealed atomic.Bool
		defer isHealed.Store(true)
		delayContentReads(node, func() time.Duration { return map[bool]time.Duration{false: 2 * time.Second}[isHealed.Load()] })
		for index := range keyCount {
			started, values := time.Now(), make([]quorum.Value, 1)
			_, err := node.GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{fmt.Sprint("o", index)}, values)
			require.NoError(t, err)
			require.Less(t, time.Since(started), 100*time.Millisecond, "read %d", index)
		}
	})
}

// measureReads returns the sorted latencies of reads through node 0, while the last slowCount members pause for a third of the time.
func measureReads(t *testing.T, rate, slowCount int, maxPause time.Duration) (latencies []time.Duration) {
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.SetAllLinks(testcluster.Link{Delay: time.Millisecond, Jitter: time.Millisecond})
		var isStopped atomic.Bool
		var pauses, readers sync.WaitGroup
		defer pauses.Wait()
		defer isStopped.Store(true)
		for index, node := range cluster.Nodes[7-slowCount:] {
			pauses.Go(func() {
				for random := rand.New(rand.NewPCG(1, uint64(index))); !isStopped.Load(); {
					node.Pause()
					time.Sleep(time.Duration(random.Int64N(int64(maxPause))))
					node.Resume()
					time.Sleep(time.Duration(random.Int64N(int64(2 * maxPause))))
				}
			})
		}
		latencies = make([]time.Duration, 10*rate)
		for index := range latencies {
			readers.Go(func() {
				started := time.Now()
				_, _, err := readBody(t, cluster.Nodes[0], quorum.ConsistencyQuorum, "oabsent")
				assert.NoError(t, err)
				latencies[index] = time.Since(started)
			})
			time.Sleep(time.Second / time.Duration(rate))
		}
		readers.Wait()
	})
	return slices.Sorted(slices.Values(latencies[rate:]))
}

func TestMinorityThatKeepsPausingDoesNotDelayTheReadsOfAnotherNode(t *testing.T) {
	healthy, slowed := measureReads(t, 1000, 0, 0), measureReads(t, 1000, 3, 100*time.Millisecond)
	index := len(healthy) * 99 / 100
	require.Less(t, slowed[index], healthy[index]*3/2)
}
