package quorum_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

const missedRecordCount = 3000

// runWithLargePromiseTable is runCluster with so many promise slots that the keys of a batch rarely deny each other.
func runWithLargePromiseTable(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, testcluster.New(t, testcluster.Options{Size: 3, ManualRepair: true, ConfigureStore: func(options *store.Options) {
			options.SlotCount, options.RunLength, options.MemTableBytes, options.SegmentBytes = 1<<17, 1000, 8<<20, 8<<20
		}}))
	})
}

func generateTiles(count int) []replica.Item {
	items := generateItems("oa", count, true)
	for index := range items {
		items[index] = newItem(items[index].Key, fmt.Sprintf("%01000d", index))
	}
	return items
}

// storeAsTentative leaves items as votes on node 0 and on the stopped node 1, and as tentative on node 2.
func storeAsTentative(t *testing.T, cluster *testcluster.Cluster, items []replica.Item) {
	laggard := cluster.Nodes[2]
	time.Sleep(time.Second) // Its mark becomes durable.
	laggard.Kill()
	require.NoError(t, writeItems(t, cluster.Nodes[0], items...))
	cluster.Nodes[1].Kill()
	time.Sleep(2 * time.Second)
	laggard.Start()
	_, err := laggard.GetStore().Apply(t.Context(), &replica.ApplyRequest{Origin: laggard.GetView().CaptureOrigin(), Items: items})
	require.NoError(t, err)
	require.EqualValues(t, len(items), laggard.GetStatus().TentativeCount)
}

func countBodyBytes(applies *testcluster.Rule) (byteCount int) {
	for _, message := range applies.GetMessages() {
		for _, item := range message.Request.(*replica.ApplyRequest).Items {
			byteCount += len(item.Body)
		}
	}
	return byteCount
}

func observeWriteBacks(cluster *testcluster.Cluster) *testcluster.Rule {
	return cluster.Observe(testcluster.Requests("Apply").And(func(message *testcluster.Message) bool {
		return message.Request.(*replica.ApplyRequest).WriteBack
	}))
}

func requireBatchedWriteBacks(t *testing.T, writeBacks *testcluster.Rule) {
	t.Helper()
	require.Less(t, len(writeBacks.GetMessages()), missedRecordCount/10)
	require.Less(t, countBodyBytes(writeBacks), missedRecordCount*100)
}

func requireTiles(t *testing.T, node *testcluster.Node, tiles []replica.Item) {
	t.Helper()
	for index := 0; index < len(tiles); index += 97 {
		body, _, err := readBody(t, node, quorum.ConsistencyQuorum, tiles[index].Key)
		require.NoError(t, err)
		require.Equal(t, string(tiles[index].Body), body)
	}
}

func TestListingCommitsTentativeRecordsInBatches(t *testing.T) {
	runWithLargePromiseTable(t, func(t *testing.T, cluster *testcluster.Cluster) {
		tiles := generateTiles(missedRecordCount / 2)
		storeAsTentative(t, cluster, slices.Concat(tiles, generateItems("ob", missedRecordCount/2, false)))
		writeBacks := observeWriteBacks(cluster)
		require.Len(t, listAll(t, cluster.Nodes[0], listEverything), len(tiles))
		requireBatchedWriteBacks(t, writeBacks)
		require.Zero(t, cluster.Nodes[2].GetStatus().TentativeCount)
		requireTiles(t, cluster.Nodes[2], tiles)
	})
}

// Node 2 refuses as an earlier release does, and node 1 does not answer writes.
func TestBatchOfReproposalsWaitsForNoHungDiskDuringAnUpgrade(t *testing.T) {
	runWithLargePromiseTable(t, func(t *testing.T, cluster *testcluster.Cluster) {
		tiles := generateTiles(100)
		storeAsTentative(t, cluster, tiles)
		time.Sleep(5 * time.Second) // The records become idle.
		refusals := cluster.RefuseWithError(testcluster.Requests("Apply").To(2).And(testcluster.HasOmittedBody), replica.ErrUnclassified)
		cluster.Hold(testcluster.Requests("Apply").To(1).And(testcluster.HasOmittedBody))
		started := time.Now()
		require.Len(t, listAll(t, cluster.Nodes[0], listEverything), len(tiles))
		require.Less(t, time.Since(started), 5*time.Second)
		require.NotEmpty(t, refusals.GetMessages())
		requireTiles(t, cluster.Nodes[2], tiles)
	})
}

func TestBatchThatMeetsTheBatchOfARivalSendsNoBodies(t *testing.T) {
	runWithLargePromiseTable(t, func(t *testing.T, cluster *testcluster.Cluster) {
		tiles := generateTiles(500)
		storeAsTentative(t, cluster, tiles)
		time.Sleep(5 * time.Second) // The records become idle.
		writeBacks := observeWriteBacks(cluster)
		readTiles := func(member int) <-chan error {
			keys, result := make([]string, len(tiles)), make(chan error, 1)
			for index := range tiles {
				keys[index] = tiles[index].Key
			}
			go func() {
				_, err := cluster.Nodes[member].GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, keys, make([]quorum.Value, len(keys)))
				result <- err
			}()
			return result
		}
		prepares := cluster.Hold(testcluster.Requests("Query", "Propose").From(0).And(func(message *testcluster.Message) bool {
			return len(message.Request.(*replica.QueryRequest).Proposals) > 0
		}))
		first := readTiles(0)
		cluster.WaitForMessages(prepares, 1)
		synctest.Wait() // The prepares to the other members may not have been sent yet.
		prepares.Disable()
		rivalBatch := cluster.Hold(testcluster.Requests("Apply").From(2).To(0))
		rival := readTiles(2)
		cluster.WaitForMessages(rivalBatch, 1)
		time.Sleep(100 * time.Millisecond)
		prepares.Release()
		time.Sleep(10 * time.Millisecond)
		rivalBatch.Release()
		require.NoError(t, <-first)
		require.NoError(t, <-rival)
		requireBatchedWriteBacks(t, writeBacks)
	})
}

func TestOnlyTombstonesAreReproposedInTheBackgroundWhileAMemberIsDown(t *testing.T) {
	runWithLargePromiseTable(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const tileCount = 100
		storeAsTentative(t, cluster, slices.Concat(generateTiles(tileCount), generateItems("ob", missedRecordCount, false)))
		writeBacks := observeWriteBacks(cluster)
		time.Sleep(2 * hideTime)
		require.EqualValues(t, tileCount, cluster.Nodes[2].GetStatus().TentativeCount)
		requireBatchedWriteBacks(t, writeBacks)
		require.Empty(t, listAll(t, cluster.Nodes[2], quorum.ListOptions{Prefix: "ob", Limit: 1}))
	})
}

func TestRestoredClusterCommitsItsRecordsInBatches(t *testing.T) {
	runWithLargePromiseTable(t, func(t *testing.T, cluster *testcluster.Cluster) {
		tiles := generateTiles(missedRecordCount)
		require.NoError(t, writeItems(t, cluster.Nodes[0], tiles...))
		cluster.StartRepair()
		time.Sleep(5 * time.Second)
		writeBacks := observeWriteBacks(cluster)
		cluster.Nodes[0].LosePower()
		cluster.Nodes[1].WipeDisk()
		cluster.Nodes[2].WipeDisk()
		for _, node := range cluster.Nodes {
			node.Start()
		}
		cluster.StartRepair()
		require.NoError(t, cluster.Nodes[0].GetRepairer().AcceptLoss(t.Context()))
		cluster.WaitUntilVoting()
		cluster.WaitUntilConverged()
		require.NotEmpty(t, writeBacks.GetMessages())
		requireBatchedWriteBacks(t, writeBacks)
		cluster.Nodes[0].Kill()
		cluster.Nodes[1].Restart()
		requireTiles(t, cluster.Nodes[1], tiles)
	})
}

func TestReadOfATentativeTileSendsItsBodyToNoHolder(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		body := strings.Repeat("tile", 100_000)
		storeAsTentative(t, cluster, []replica.Item{newItem("okey", body)})
		writeBacks := observeWriteBacks(cluster)
		requireBody(t, cluster.Nodes[0], body)
		requireBody(t, cluster.Nodes[2], body)
		require.NotEmpty(t, writeBacks.GetMessages())
		require.Zero(t, countBodyBytes(writeBacks))
	})
}

func TestOmittedBodyIsTakenOnlyFromTheSameWrite(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		node, stored := cluster.Nodes[0], []replica.Item{newItem("okey", "stored")}
		applyItemsDirectly(t, cluster, []int{0}, 10, stored...)
		otherWrite, otherKey := stored[0].Record, stored[0].Record
		otherWrite.Version, otherKey.Key = otherWrite.Version.Next(), "oabsent"
		request := &replica.ApplyRequest{Origin: node.GetView().CaptureOrigin(), Items: make([]replica.Item, 3)}
		request.Items[0].Record, request.Items[1].Record = otherWrite, otherKey
		request.Items[2].Record = stored[0].Repropose(otherWrite.Version.Next())
		_, err := node.GetStore().Apply(t.Context(), request)
		require.ErrorContains(t, err, "has a body of 0 bytes")

		request.WriteBack = true
		reply, err := node.GetStore().Apply(t.Context(), request)
		require.NoError(t, err)
		expected := []replica.ApplyResult{{Outcome: replica.BlobsMissing}, {Outcome: replica.BlobsMissing}, {Changed: true}}
		require.Equal(t, expected, reply.Results)
		requireBody(t, node, "stored")
	})
}

func TestBatchOfReproposalsUndoesNoConcurrentWrite(t *testing.T) {
	steps := map[string]testcluster.Filter{
		"prepare": func(message *testcluster.Message) bool {
			request, isQuery := message.Request.(*replica.QueryRequest)
			return isQuery && len(request.Proposals) > 1
		},
		"apply": func(message *testcluster.Message) bool {
			request, isApply := message.Request.(*replica.ApplyRequest)
			return isApply && len(request.Items) > 1
		},
	}
	for name, step := range steps {
		t.Run(name, func(t *testing.T) {
			runWithLargePromiseTable(t, func(t *testing.T, cluster *testcluster.Cluster) {
				storeAsTentative(t, cluster, append(generateItems("ob", 100, false), newTombstone("okey")))
				held := cluster.Hold(testcluster.Requests().And(step))
				cluster.WaitForMessages(held, 2)
				require.NoError(t, writeItems(t, cluster.Nodes[0], newItem("okey", "written")))
				held.Release()
				time.Sleep(hideTime)
				require.Zero(t, cluster.Nodes[2].GetStatus().TentativeCount)
				require.Equal(t, []string{"okey"}, listAll(t, cluster.Nodes[2], listEverything))
				requireBody(t, cluster.Nodes[2], "written")
			})
		})
	}
}
