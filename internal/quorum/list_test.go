package quorum_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// listAll pages through prefix and returns the keys and common prefixes.
func listAll(t *testing.T, node *testcluster.Node, options quorum.ListOptions) (names []string) {
	for {
		page, err := node.GetCoordinator().List(t.Context(), quorum.ConsistencyQuorum, options)
		require.NoError(t, err)
		pageNames := slices.Clone(page.CommonPrefixes)
		for _, live := range page.Records {
			pageNames = append(pageNames, live.Key)
		}
		slices.Sort(pageNames)
		if names = append(names, pageNames...); !page.Truncated {
			return names
		}
		require.Len(t, pageNames, options.Limit)
		last := names[len(names)-1]
		if options.Start = last + "\x00"; slices.Contains(page.CommonPrefixes, last) {
			options.Start = record.GetPrefixEnd(last)
		}
	}
}

// Every write lands on a random majority, so each replica misses different writes and deletes.
func TestListingMatchesAModelWhenReplicasDiverge(t *testing.T) {
	for seed := range uint64(40) {
		runCluster(t, 5, func(t *testing.T, cluster *testcluster.Cluster) {
			random, live := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
			for version := range uint64(120) {
				key := "o"
				for range 1 + random.IntN(4) {
					key += string("ab/"[random.IntN(3)])
				}
				item := newTombstone(key)
				if live[key] = random.IntN(5) < 2; live[key] {
					item = newItem(key, "value")
				}
				applyItemsDirectly(t, cluster, random.Perm(5)[:3], 10+version, item)
				if seed%4 > 1 && version%20 == 0 {
					time.Sleep(hideTime)
				}
			}
			cluster.Nodes[4].Kill()
			options := quorum.ListOptions{Prefix: []string{"o", "oa"}[seed%2], Delimiter: []string{"", "/", "/", "ab"}[random.IntN(4)], Limit: 1 + random.IntN(5)}
			var expected []string
			for key, isLive := range live {
				if rest, matches := strings.CutPrefix(key, options.Prefix); matches && isLive {
					if group, _, found := strings.Cut(rest, options.Delimiter); found && options.Delimiter != "" {
						key = options.Prefix + group + options.Delimiter
					}
					expected = append(expected, key)
				}
			}
			slices.Sort(expected)
			require.Equal(t, slices.Compact(expected), listAll(t, cluster.Nodes[0], options), "seed %d", seed)
		})
	}
}

func TestListingCrossesAnOutdatedGroupInFewRoundTrips(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		var items, tombstones []replica.Item
		for index := range 5000 {
			key := fmt.Sprintf("odeleted/%04d", index)
			items, tombstones = append(items, newItem(key, "value")), append(tombstones, newTombstone(key))
		}
		applyItemsDirectly(t, cluster, []int{0, 1, 2}, 10, append(items, newItem("olive/key", "value"))...)
		applyItemsDirectly(t, cluster, []int{1, 2}, 10_000, tombstones...)
		requests := cluster.Observe(testcluster.Requests("List"))
		require.Equal(t, []string{"olive/"}, listAll(t, cluster.Nodes[0], quorum.ListOptions{Prefix: "o", Delimiter: "/", Limit: 1}))
		require.Less(t, len(requests.GetMessages()), 30)
	})
}

func TestListingWritesBackWhatItShows(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		applyItemsDirectly(t, cluster, []int{0, 1, 2}, 10, newItem("odeleted", "value"))
		applyItemsDirectly(t, cluster, []int{0}, 20, newTombstone("odeleted"), newItem("onew", "value"))
		cluster.Nodes[2].Kill()
		options := quorum.ListOptions{Prefix: "o", Limit: 10}
		require.Equal(t, []string{"onew"}, listAll(t, cluster.Nodes[1], options))
		cluster.Nodes[0].Kill()
		cluster.Nodes[2].Start()
		require.Equal(t, []string{"onew"}, listAll(t, cluster.Nodes[2], options))
	})
}

func TestListingIsRefusedWhileOnlyUnreachableMembersHoldALostWrite(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, cluster *testcluster.Cluster) {
		items := []replica.Item{newItem("okey", "acknowledged")}
		applyItemsDirectly(t, cluster, []int{1, 2}, 10, items...)
		require.NoError(t, cluster.Nodes[0].GetStore().MarkSuspect([]record.KeyVersion{items[0].KeyVersion()}))
		cluster.Partition(1, 2)
		options := quorum.ListOptions{Prefix: "o", Limit: 10}
		_, err := cluster.Nodes[3].GetCoordinator().List(t.Context(), quorum.ConsistencyQuorum, options)
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
		page, err := cluster.Nodes[3].GetCoordinator().List(t.Context(), quorum.ConsistencyAvailable, options)
		require.NoError(t, err)
		require.True(t, page.PossiblyStale)

		cluster.Heal()
		require.Equal(t, []string{"okey"}, listAll(t, cluster.Nodes[3], options))
	})
}
