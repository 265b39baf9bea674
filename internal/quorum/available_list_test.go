package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

func TestAvailableListingOfAMemberThatIsBehindNeedsNoPeer(t *testing.T) {
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		applyItemsDirectly(t, cluster, []int{0, 1, 2, 3, 4, 5, 6}, 10, newItem("okey", "value"))
		applyItemsDirectly(t, cluster, []int{1, 2, 3, 4, 5, 6}, 100, generateItems("oa", 20, true)...)
		// On slow links, the hedge delays of six peers exceed the time that the listing waits for a majority.
		cluster.SetAllLinks(testcluster.Link{Delay: 10 * time.Millisecond})
		for range 100 {
			requireBody(t, cluster.Nodes[0], "value")
		}
		require.Len(t, listAll(t, cluster.Nodes[0], listEverything), 21)

		defer cluster.Hold(testcluster.Requests().From(0).To(1, 2, 3, 4, 5, 6)).Release()
		started := time.Now()
		page, err := cluster.Nodes[0].GetCoordinator().List(t.Context(), quorum.ConsistencyAvailable, listEverything)
		require.NoError(t, err)
		require.True(t, page.PossiblyStale)
		require.Equal(t, "okey", page.Records[len(page.Records)-1].Key)
		require.Less(t, time.Since(started), 300*time.Millisecond)
	})
}
