package quorum_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

func TestWriteWaitsOneSecondForTheFullQueuesOfAMajority(t *testing.T) {
	for _, size := range []int{16, 333_000} {
		runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
			content, applies := generateContent(size), testcluster.Requests("Apply").To(1, 2)
			time.AfterFunc(950*time.Millisecond, cluster.Refuse(applies).Disable)
			require.NoError(t, writeItems(t, cluster.Nodes[0], newItem("okey", content)))
			requireBody(t, cluster.Nodes[1], content)

			cluster.Refuse(applies)
			startTime := time.Now()
			require.ErrorIs(t, writeItems(t, cluster.Nodes[0], newItem("okey", content)), quorum.ErrOverloaded)
			require.InDelta(t, 1, time.Since(startTime).Seconds(), 0.05)
		})
	}
}

func TestWriteIsNotRepeatedForTheFullQueueOfAMinority(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		refusals := cluster.Refuse(testcluster.Requests("Apply").To(2))
		require.NoError(t, writeItems(t, cluster.Nodes[0], newItem("okey", "content")))
		synctest.Wait()
		requestCount := len(refusals.GetMessages())
		time.Sleep(2 * time.Second)
		require.Len(t, refusals.GetMessages(), requestCount)
	})
}
