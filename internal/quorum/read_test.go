package quorum_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

func TestEveryClusterSizeToleratesAMinority(t *testing.T) {
	for _, size := range []int{1, 2, 3, 4, 7, 15} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runCluster(t, size, func(t *testing.T, cluster *testcluster.Cluster) {
				majority := size/2 + 1
				for _, node := range cluster.Nodes[majority:] {
					node.Kill()
				}
				require.NoError(t, writeItems(t, cluster.Nodes[0], newItem("okey", "value")))
				requireBody(t, cluster.Nodes[majority-1], "value")
				if size == 1 {
					return
				}
				cluster.Nodes[majority-1].Kill()
				_, _, err := readBody(t, cluster.Nodes[0], quorum.ConsistencyQuorum, "okey")
				require.ErrorIs(t, err, quorum.ErrNoQuorum)
				require.ErrorIs(t, writeItems(t, cluster.Nodes[0], newTombstone("okey")), quorum.ErrNoQuorum)
			})
		})
	}
}

func TestReadWritesBackAMinorityWinner(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, cluster *testcluster.Cluster) {
		applyItemsDirectly(t, cluster, []int{0, 1, 2, 3, 4}, 10, newItem("okey", "old"))
		applyItemsDirectly(t, cluster, []int{1}, 20, newItem("okey", "new"))
		cluster.Nodes[3].Kill()
		cluster.Nodes[4].Kill()
		requireBody(t, cluster.Nodes[0], "new")
		require.Equal(t, 3, countHolders(t, cluster, "okey", 20))
	})
}

func TestReadRepairsALaggard(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, cluster *testcluster.Cluster) {
		applyItemsDirectly(t, cluster, []int{1, 2, 3, 4}, 20, newItem("okey", "new"))
		requireBody(t, cluster.Nodes[0], "new")
		require.Zero(t, cluster.Nodes[0].GetCoordinator().GetMetrics().WriteBacks)
		cluster.WaitUntil("node 0 holds the record", func() bool { return countHolders(t, cluster, "okey", 20) == 5 })
	})
}

func TestPausedPeersDelayAReadByOneHedgeAndOnlyOnce(t *testing.T) {
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		require.NoError(t, writeItems(t, cluster.Nodes[0], newItem("okey", "value")))
		time.Sleep(time.Second)
		for _, node := range cluster.Nodes[1:4] {
			node.Pause()
		}
		started := time.Now()
		for range 100 {
			requireBody(t, cluster.Nodes[0], "value")
		}
		require.Less(t, time.Since(started), 5*time.Millisecond, "virtual time")
		require.EqualValues(t, 1, cluster.Nodes[0].GetCoordinator().GetMetrics().HedgedRounds)
	})
}

func TestSilentMajorityIsRefusedInTimeAndAvailableModeIsLabeled(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		applyItemsDirectly(t, cluster, []int{0, 1, 2}, 10, newItem("okey", "old"))
		_, possiblyStale, err := readBody(t, cluster.Nodes[0], quorum.ConsistencyAvailable, "okey")
		require.NoError(t, err)
		require.False(t, possiblyStale)

		applyItemsDirectly(t, cluster, []int{1, 2}, 20, newItem("okey", "new"))
		cluster.Nodes[1].Pause()
		cluster.Nodes[2].Pause()
		started := time.Now()
		body, possiblyStale, err := readBody(t, cluster.Nodes[0], quorum.ConsistencyAvailable, "okey")
		require.NoError(t, err)
		require.True(t, possiblyStale)
		require.Equal(t, "old", body)
		_, _, err = readBody(t, cluster.Nodes[0], quorum.ConsistencyQuorum, "okey")
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
		require.Less(t, time.Since(started), 2*time.Second, "virtual time")
		require.False(t, cluster.Nodes[0].GetCoordinator().IsReady())
	})
}

func TestRecoveringNodeNeitherVotesNorAnswersFromItsDisk(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		applyItemsDirectly(t, cluster, []int{0, 1, 2}, 10, newItem("okey", "old"))
		applyItemsDirectly(t, cluster, []int{1, 2}, 20, newItem("okey", "new"))
		require.NoError(t, cluster.Nodes[0].GetStore().StopVoting("test"))
		requireBody(t, cluster.Nodes[0], "new")
		cluster.Nodes[1].Kill()
		_, _, err := readBody(t, cluster.Nodes[2], quorum.ConsistencyQuorum, "okey")
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
		cluster.Nodes[2].Kill()
		_, _, err = readBody(t, cluster.Nodes[0], quorum.ConsistencyAvailable, "okey")
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
	})
}

func TestConcurrentReadsShareRounds(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		for index := range 100 {
			applyItemsDirectly(t, cluster, []int{0, 1, 2}, uint64(10+index), newItem(fmt.Sprint("o", index), fmt.Sprint(index)))
		}
		held := cluster.Hold(testcluster.Requests("Query"))
		var readers sync.WaitGroup
		for index := range 100 {
			readers.Go(func() {
				body, _, err := readBody(t, cluster.Nodes[0], quorum.ConsistencyQuorum, fmt.Sprint("o", index))
				assert.NoError(t, err)
				assert.Equal(t, fmt.Sprint(index), body)
			})
		}
		synctest.Wait()
		held.Release()
		readers.Wait()
		require.LessOrEqual(t, cluster.Nodes[0].GetCoordinator().GetMetrics().Rounds, uint64(4))
	})
}

func TestDamagedBodyComesFromAPeerOrIsAnError(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		const marker = "bytes that will rot"
		body := strings.Repeat("x", 3<<20) + marker
		applyItemsDirectly(t, cluster, []int{0, 1, 2}, 10, newItem("okey", body))
		require.Equal(t, 1, cluster.Nodes[0].CorruptContent([]byte(marker)))
		requireBody(t, cluster.Nodes[0], body)

		for _, node := range cluster.Nodes {
			node.CorruptContent([]byte(marker))
		}
		_, _, err := readBody(t, cluster.Nodes[1], quorum.ConsistencyQuorum, "okey")
		require.Error(t, err)
		for _, consistency := range []quorum.Consistency{quorum.ConsistencyQuorum, quorum.ConsistencyAvailable} {
			_, _, err = readBody(t, cluster.Nodes[1], consistency, "okey")
			require.ErrorIs(t, err, quorum.ErrDamaged)
		}
		page, err := cluster.Nodes[1].GetCoordinator().List(t.Context(), quorum.ConsistencyQuorum, quorum.ListOptions{Prefix: "o", Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Records, 1)
		require.NoError(t, writeItems(t, cluster.Nodes[2], newItem("okey", "replacement")))
		requireBody(t, cluster.Nodes[0], "replacement")
	})
}

func TestDamageIsRetryableWhileAnIntactCopyMayBeUnreachable(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		body := strings.Repeat("x", 1000) + "bytes that will rot"
		applyItemsDirectly(t, cluster, []int{0, 1}, 10, newItem("okey", body))
		require.Equal(t, 1, cluster.Nodes[0].CorruptContent([]byte("bytes that will rot")))
		cluster.Nodes[1].Kill()
		_, _, err := readBody(t, cluster.Nodes[2], quorum.ConsistencyQuorum, "okey")
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
	})
}
