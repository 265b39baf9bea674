package quorum_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

// hideTime is long enough for each member to hide its committed tombstones.
const hideTime = 5 * time.Second

var listEverything = quorum.ListOptions{Prefix: "o", Limit: 1000}

// runLargeCluster is runCluster with the store's default length of a hidden run.
func runLargeCluster(t *testing.T, size int, test func(t *testing.T, cluster *testcluster.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, testcluster.New(t, testcluster.Options{Size: size, ManualRepair: true, ConfigureStore: func(options *store.Options) {
			options.MinHiddenTombstones, options.RunLength, options.MemTableBytes, options.SegmentBytes = 32, 1000, 8<<20, 8<<20
		}}))
	})
}

func generateItems(prefix string, count int, isLive bool) (items []replica.Item) {
	for index := range count {
		item := newItem(fmt.Sprintf("%s%03d/%06d", prefix, index/100, index), "")
		item.Tombstone = !isLive
		items = append(items, item)
	}
	return items
}

// requireCheapListing requires that few entries are read, on all members, for a listing through each running node.
func requireCheapListing(t *testing.T, cluster *testcluster.Cluster, options quorum.ListOptions, expected ...string) {
	t.Helper()
	for _, node := range cluster.Nodes {
		if !node.IsRunning() {
			continue
		}
		replies := cluster.Observe(testcluster.Replies("List").From(node.Member).And(func(message *testcluster.Message) bool {
			return message.Request.(*replica.ListRequest).VerifiedEnd == ""
		}))
		queryCount := node.GetCoordinator().GetMetrics().Queries
		require.Equal(t, expected, listAll(t, node, options), "node %d", node.Member)
		replies.Disable()
		var entryCount uint64
		for _, message := range replies.GetMessages() {
			if message.Err == nil {
				entryCount += message.Reply.(*replica.ListReply).Digest.Count
			}
		}
		require.Less(t, len(replies.GetMessages()), len(cluster.Nodes), "replies to node %d", node.Member)
		require.LessOrEqual(t, int(entryCount), 2*(options.Limit+1)+len(cluster.Nodes)*len(expected), "entries for node %d", node.Member)
		require.Equal(t, queryCount, node.GetCoordinator().GetMetrics().Queries, "reads of node %d", node.Member)
	}
}

// One member is down, and two have missed the deletes of different prefixes.
func TestListingCostFollowsTheResultWhateverAMinorityHasMissed(t *testing.T) {
	const count = 20_000
	runLargeCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[6].Kill()
		applyItemsDirectly(t, cluster, []int{0, 1, 2, 3, 4, 5}, 10, newItem("oz", "live"))
		for laggard, prefix := range []string{"oa", "ob"} {
			applyItemsDirectly(t, cluster, []int{laggard}, 100, generateItems(prefix, count, true)...)
			applyItemsDirectly(t, cluster, []int{1 - laggard, 2, 3, 4, 5}, 1e6, generateItems(prefix, count, false)...)
		}
		time.Sleep(hideTime)
		guard := &record.KeyVersion{Key: "oz", Version: record.Version{Time: 1}}
		requireCheapListing(t, cluster, listEverything, "oz")
		requireCheapListing(t, cluster, quorum.ListOptions{Prefix: "o", Delimiter: "/", Limit: 100}, "oz")
		requireCheapListing(t, cluster, quorum.ListOptions{Prefix: "oa", Limit: 1, Guard: guard})

		cluster.Nodes[2].Restart()
		time.Sleep(hideTime)
		requireCheapListing(t, cluster, listEverything, "oz")
	})
}

func TestListingFindsWritesAmongHiddenTombstones(t *testing.T) {
	runLargeCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		tombstones := generateItems("o", 10_000, false)
		applyItemsDirectly(t, cluster, []int{0, 1, 2}, 10, tombstones...)
		time.Sleep(hideTime)
		var expected []string
		for index := 0; index < len(tombstones); index += 333 {
			for _, key := range []string{tombstones[index].Key, tombstones[index].Key + "+"} {
				require.NoError(t, writeItems(t, cluster.Nodes[index%3], newItem(key, "value")))
				expected = append(expected, key)
				require.Equal(t, expected, listAll(t, cluster.Nodes[0], listEverything))
			}
		}
		time.Sleep(hideTime)
		requireCheapListing(t, cluster, listEverything, expected...)
	})
}

func TestWriteDuringTheVerificationOfItsRunIsListed(t *testing.T) {
	runLargeCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		tombstones := generateItems("o", 1000, false)
		verifications := cluster.Hold(testcluster.Replies("List"))
		applyItemsDirectly(t, cluster, []int{0, 1, 2}, 10, tombstones...)
		time.Sleep(2 * time.Second)
		require.NotEmpty(t, verifications.GetMessages())
		require.NoError(t, writeItems(t, cluster.Nodes[0], newItem(tombstones[500].Key, "value")))
		verifications.Release()
		time.Sleep(hideTime)
		requireCheapListing(t, cluster, listEverything, tombstones[500].Key)
	})
}

// Only node 0 holds the newer tombstone, and only node 2 the live record. If node 0 hid that
// tombstone, a listing could report the key as absent before a read returned the record.
func TestTombstoneOnAMinorityStaysInItsPages(t *testing.T) {
	runLargeCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		tombstones := generateItems("o", 1000, false)
		key := tombstones[500].Key
		applyItemsDirectly(t, cluster, []int{0, 1, 2}, 10, slices.Delete(tombstones, 500, 501)...)
		applyItemsDirectly(t, cluster, []int{0, 2}, 5000, newItem(key, "acknowledged"))
		applyItemsDirectly(t, cluster, []int{0}, 6000, newTombstone(key))
		time.Sleep(hideTime)
		page, err := cluster.Nodes[0].GetStore().List(t.Context(), &replica.ListRequest{Prefix: "o", Limit: 1})
		require.NoError(t, err)
		require.EqualValues(t, 1, page.Digest.Count)

		cluster.Partition(2)
		require.Empty(t, listAll(t, cluster.Nodes[1], listEverything))
		cluster.Heal()
		cluster.Partition(0)
		body, _, err := readBody(t, cluster.Nodes[2], quorum.ConsistencyQuorum, key)
		require.NoError(t, err)
		require.Equal(t, "absent", body)
	})
}

func TestPossiblyStaleListingPrefersAHiddenTombstoneToAnOlderRecord(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, cluster *testcluster.Cluster) {
		applyItemsDirectly(t, cluster, []int{0, 1, 2, 3, 4}, 10, newItem("okey", "value"))
		applyItemsDirectly(t, cluster, []int{1, 2, 3, 4}, 20, newTombstone("okey"))
		time.Sleep(hideTime)
		cluster.Partition(0, 1)
		page, err := cluster.Nodes[0].GetCoordinator().List(t.Context(), quorum.ConsistencyAvailable, listEverything)
		require.NoError(t, err)
		require.True(t, page.PossiblyStale)
		require.Empty(t, page.Records)
	})
}

func TestListingsAvoidAMemberThatWasFoundBehind(t *testing.T) {
	runLargeCluster(t, 5, func(t *testing.T, cluster *testcluster.Cluster) {
		applyItemsDirectly(t, cluster, []int{0, 1, 2, 3, 4}, 10, newItem("oz", "live"))
		applyItemsDirectly(t, cluster, []int{0}, 100, generateItems("oa", 2000, true)...)
		applyItemsDirectly(t, cluster, []int{1, 2, 3, 4}, 1e6, generateItems("oa", 2000, false)...)
		time.Sleep(hideTime)
		require.Equal(t, []string{"oz"}, listAll(t, cluster.Nodes[0], listEverything))
		synctest.Wait()

		replies := cluster.Observe(testcluster.Replies("List").From(0))
		require.Equal(t, []string{"oz"}, listAll(t, cluster.Nodes[0], listEverything))
		replies.Disable()
		var isOmitted []bool
		for _, message := range replies.GetMessages() {
			isOmitted = append(isOmitted, message.Reply.(*replica.ListReply).Omitted)
		}
		require.Equal(t, []bool{false, true, true}, isOmitted)

		cluster.Partition(3, 4)
		require.Equal(t, []string{"oz"}, listAll(t, cluster.Nodes[0], listEverything), "a majority needs that member")
	})
}
