package quorum_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

const (
	tileBucket = "tiles"
	tileCount  = 200
	// roundTrip is the latency of each link in runTileCluster.
	roundTrip = 500 * time.Microsecond
)

// makeTile returns bodies that alternate between the index, the log and body files.
func makeTile(index int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%09d ", index), []int{1, 70, 400}[index%3])
}

func putTile(t *testing.T, node *testcluster.Node, key string, body []byte) error {
	_, err := node.GetCatalog().PutObject(t.Context(), testcluster.NewRootCaller(), tileBucket, key,
		catalog.Attributes{}, testcluster.NewContent(body), catalog.Condition{})
	return err
}

func getTile(t *testing.T, node *testcluster.Node, key string) ([]byte, error) {
	_, body, err := node.GetCatalog().GetObject(t.Context(), testcluster.NewRootCaller(), tileBucket, key,
		func(object *catalog.Object, _ bool) (catalog.Range, error) {
			return catalog.Range{Length: object.Size}, nil
		})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// runTileCluster runs test on a cluster with tileCount tiles, whose node 0 has cold caches.
func runTileCluster(t *testing.T, size int, test func(t *testing.T, cluster *testcluster.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Size: size, ConfigureStore: func(options *store.Options) { options.CacheBytes = 1 }})
		node := cluster.Nodes[0]
		require.NoError(t, node.GetCatalog().CreateBucket(t.Context(), testcluster.NewRootCaller(), tileBucket))
		for index := range tileCount {
			require.NoError(t, putTile(t, node, fmt.Sprint(index), makeTile(index)))
		}
		cluster.WaitUntilConverged()
		require.NoError(t, node.GetStore().Flush(t.Context()))
		node.Restart()
		cluster.WaitUntilVoting()
		cluster.SetAllLinks(testcluster.Link{Delay: roundTrip / 2})
		time.Sleep(time.Second)
		defer node.HealDisk()
		test(t, cluster)
	})
}

// readTiles reads 250 tiles a second through node, and returns the sorted latencies.
func readTiles(t *testing.T, node *testcluster.Node, readCount int) []time.Duration {
	latencies := make([]time.Duration, readCount)
	var readers sync.WaitGroup
	for index := range readCount {
		readers.Go(func() {
			started := time.Now()
			body, err := getTile(t, node, fmt.Sprint(index%tileCount))
			latencies[index] = time.Since(started)
			assert.NoError(t, err)
			assert.Equal(t, string(makeTile(index%tileCount)), string(body))
		})
		time.Sleep(4 * time.Millisecond)
	}
	readers.Wait()
	slices.Sort(latencies)
	return latencies
}

func hasDiskStall(node *testcluster.Node) bool {
	return slices.ContainsFunc(node.GetRepairer().GetReport().Stalls, func(stall repair.Stall) bool {
		return stall.Job == "index lookups" || stall.Job == "body reads"
	})
}

func TestReadsDoNotWaitForTheServingNodesDisk(t *testing.T) {
	for name, stallDisk := range map[string]func(*testcluster.Node){
		"slow": func(node *testcluster.Node) { node.SlowDisk(50 * time.Millisecond) },
		"hung": (*testcluster.Node).HangDisk,
	} {
		t.Run(name, func(t *testing.T) {
			runTileCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
				node := cluster.Nodes[0]
				stallDisk(node)
				latencies := readTiles(t, node, 1250)
				require.Less(t, latencies[len(latencies)-1], 30*roundTrip, "a read waited for the disk")
				require.Less(t, node.CountWaitingDiskOperations(), 32)
				require.True(t, hasDiskStall(node))
				require.Positive(t, node.GetCoordinator().GetMetrics().BypassedLookups)
				require.True(t, node.GetCoordinator().IsReady(), "requests succeed through the peers")

				node.HealDisk()
				cluster.WaitUntil("the stall has ended", func() bool { return !hasDiskStall(node) })
				remoteReads := node.GetCoordinator().GetMetrics().RemoteBodyReads
				readTiles(t, node, tileCount)
				require.Equal(t, remoteReads, node.GetCoordinator().GetMetrics().RemoteBodyReads)
			})
		})
	}
}

func TestWritesAndScansDoNotWaitForTheServingNodesDisk(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, scan := cluster.Nodes[0], bytes.Repeat([]byte("scan"), record.MaxBodySize/4+1)
		require.NoError(t, putTile(t, cluster.Nodes[1], "scan", scan))
		cluster.WaitUntilConverged()
		node.HangDisk()
		started := time.Now()
		body, err := getTile(t, node, "scan")
		require.NoError(t, err)
		require.True(t, bytes.Equal(scan, body))
		for index := range 20 {
			require.NoError(t, putTile(t, node, fmt.Sprint(index), []byte("new")))
			_, err := node.GetCatalog().PutObject(t.Context(), testcluster.NewRootCaller(), tileBucket, fmt.Sprint("absent", index),
				catalog.Attributes{}, testcluster.NewContent(makeTile(index)), catalog.Condition{IfAbsent: true})
			require.NoError(t, err)
			body, err := getTile(t, node, fmt.Sprint(index))
			require.NoError(t, err)
			require.Equal(t, "new", string(body))
		}
		require.Less(t, time.Since(started), time.Second)
	})
}

func TestListingDoesNotWaitForTheDiskWhileThePeersStillSeemDown(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0]
		cluster.Partition(0)
		_, err := getTile(t, node, "0")
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
		cluster.Heal()
		node.HangDisk()
		started := time.Now()
		page, err := node.GetCoordinator().List(t.Context(), quorum.ConsistencyQuorum, quorum.ListOptions{Prefix: "o", Limit: 1000})
		require.NoError(t, err)
		require.Len(t, page.Records, tileCount)
		require.Less(t, time.Since(started), time.Second)
	})
}

func TestSlowDiskServesWhenNoPeerCanReplaceIt(t *testing.T) {
	for _, size := range []int{1, 3} {
		runTileCluster(t, size, func(t *testing.T, cluster *testcluster.Cluster) {
			node := cluster.Nodes[0]
			node.SlowDisk(20 * time.Millisecond)
			if size > 1 {
				cluster.Nodes[2].Kill() // Node 0 does not know yet that its vote is needed.
			}
			for index := range 30 {
				body, err := getTile(t, node, fmt.Sprint(index*5))
				require.NoError(t, err)
				require.Equal(t, makeTile(index*5), body)
			}
			require.True(t, node.GetCoordinator().IsReady())
		})
	}
}

func TestNodeIsNotReadyWhileAMajorityNeedsItsHungDisk(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0]
		node.HangDisk()
		cluster.Nodes[2].Kill()
		time.Sleep(time.Second)
		for index := range 3 {
			started := time.Now()
			_, err := getTile(t, node, fmt.Sprint(index))
			require.ErrorIs(t, err, quorum.ErrNoQuorum)
			require.LessOrEqual(t, time.Since(started), 2*time.Second)
		}
		require.False(t, node.GetCoordinator().IsReady())
		node.HealDisk()
		cluster.WaitUntil("node 0 is ready", node.GetCoordinator().IsReady)
	})
}

func TestReadsHoldBoundedMemoryInAHungDiskWhileThePeersAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readerCount = 8
		cluster := testcluster.New(t, testcluster.Options{Size: 3, ManualRepair: true})
		node := cluster.Nodes[0]
		require.NoError(t, node.GetCatalog().CreateBucket(t.Context(), testcluster.NewRootCaller(), tileBucket))
		require.NoError(t, putTile(t, node, "tile", make([]byte, record.MaxBodySize)))
		cluster.WaitUntilConverged()
		readTile := func() {
			_, err := getTile(t, node, "tile")
			assert.NoError(t, err)
		}
		readTile()
		node.HangDisk()
		defer node.HealDisk()
		for range readerCount {
			readTile() // After these, a read goes to the disk only as a hedge.
		}
		initialCount := node.CountWaitingDiskOperations()
		peerReads := cluster.Hold(testcluster.Requests("ReadBody").From(0).To(1, 2))
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(readTile)
		}
		time.Sleep(2 * time.Second)
		assert.LessOrEqual(t, node.CountWaitingDiskOperations()-initialCount, 1, "whole bodies that wait for the disk")
		peerReads.Release()
		readers.Wait()
	})
}

func TestWritesHoldBoundedMemoryInAHungDisk(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, body := cluster.Nodes[0], make([]byte, record.MaxBodySize)
		localApplies := cluster.Hold(testcluster.Requests("Apply").From(0).To(0))
		defer localApplies.Release()
		for range 36 {
			require.NoError(t, putTile(t, node, "tile", body))
		}
		require.Len(t, localApplies.GetMessages(), 32, "256 MiB")
	})
}

// Node 0 does not vote, so each of its reads needs a body that is overwritten within a round trip.
func TestReadsOfABusyKeyOutrunItsOverwrites(t *testing.T) {
	runTileCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0]
		node.StopRepair()
		require.NoError(t, node.GetStore().StopVoting("test"))
		cluster.SetAllLinks(testcluster.Link{Delay: 10 * time.Millisecond})
		for member := 1; member < 7; member++ {
			for other := 1; other < 7; other++ {
				cluster.SetLink(member, other, testcluster.Link{})
			}
		}
		var acknowledged atomic.Int64
		var clients sync.WaitGroup
		for index := 1; index <= 1800; index++ {
			clients.Go(func() {
				assert.NoError(t, putTile(t, cluster.Nodes[1], "busy", makeTile(3*index+1)))
				acknowledged.Add(1)
			})
			if acknowledged.Load() > 0 && index%10 == 0 {
				clients.Go(func() {
					body, err := getTile(t, node, "busy")
					if assert.NoError(t, err) {
						assert.Equal(t, bytes.Repeat(body[:10], 70), body)
					}
				})
			}
			time.Sleep(time.Second / 1800)
		}
		clients.Wait()
	})
}

func TestReadOfAnOverwrittenVersionDoesNotWaitForASilentHolder(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, cluster *testcluster.Cluster) {
		applyItemsDirectly(t, cluster, []int{1, 2, 3, 4}, 1, newItem("okey", "old"))
		coordinator, values := cluster.Nodes[0].GetCoordinator(), make([]quorum.Value, 1)
		_, err := coordinator.Read(t.Context(), quorum.ConsistencyQuorum, []string{"okey"}, values)
		require.NoError(t, err)
		applyItemsDirectly(t, cluster, []int{1, 2, 3, 4}, 2, newTombstone("okey"), newTombstone("other"))
		for _, node := range cluster.Nodes[1:] {
			node.Restart() // It forgets the replaced version.
		}
		defer cluster.Hold(testcluster.Requests("ReadBody").To(1, 2)).Release()
		started := time.Now()
		_, err = coordinator.OpenBody(t.Context(), &values[0], 0, 3)
		require.ErrorIs(t, err, quorum.ErrBodyGone)
		require.Less(t, time.Since(started), 100*time.Millisecond)
		require.NoError(t, coordinator.ReadNewer(t.Context(), &values[0]))
		require.True(t, values[0].Tombstone)
	})
}
