package quorum_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// runWithRequiredCopy runs test on five nodes. Nodes 0 to 2 hold the blob of item, node 2 is down, and Apply hangs on
// node 4, so the majority needs a copy to node 3. Each chunk of that copy takes chunkTime.
func runWithRequiredCopy(t *testing.T, chunkTime time.Duration, test func(t *testing.T, cluster *testcluster.Cluster, item replica.Item)) {
	runCluster(t, 5, func(t *testing.T, cluster *testcluster.Cluster) {
		refusals := cluster.Refuse(testcluster.Requests("WriteBlob").To(4))
		item := uploadWithout(t, cluster, 3, copiedBlobSize)
		refusals.Disable()
		cluster.Nodes[2].Kill()
		defer time.Sleep(2 * time.Minute) // The delayed calls must end before the test.
		defer cluster.Hold(testcluster.Requests("Apply").To(4)).Release()
		delayMessages(cluster, testcluster.Requests("WriteBlob").To(3), chunkTime)
		test(t, cluster, item)
	})
}

func TestCopyRoundAsksAMemberThatHasReturned(t *testing.T) {
	runWithRequiredCopy(t, 3*time.Second, func(t *testing.T, cluster *testcluster.Cluster, item replica.Item) {
		time.AfterFunc(5*time.Second, cluster.Nodes[2].Start)
		startTime := time.Now()
		require.NoError(t, writeItems(t, cluster.Nodes[0], item))
		require.Less(t, time.Since(startTime), 30*time.Second, "the copy to node 3 takes 39 s")
	})
}

// interruptCopy stops node 3 of runWithRequiredCopy during its first blob, and starts it again.
func interruptCopy(cluster *testcluster.Cluster) {
	time.Sleep(5 * time.Second)
	cluster.Nodes[3].Kill()
	time.Sleep(4 * time.Second)
	cluster.Nodes[3].Start()
}

func TestCopyRoundAsksAReturnedHolderAfterAnInterruptedCopy(t *testing.T) {
	runWithRequiredCopy(t, 3*time.Second, func(t *testing.T, cluster *testcluster.Cluster, item replica.Item) {
		var restarts sync.WaitGroup
		defer restarts.Wait()
		restarts.Go(func() {
			interruptCopy(cluster)
			cluster.Nodes[2].Start()
		})
		require.NoError(t, writeItems(t, cluster.Nodes[0], item))
	})
}

func TestCopyRoundRepeatsAnInterruptedCopy(t *testing.T) {
	runWithRequiredCopy(t, 3*time.Second, func(t *testing.T, cluster *testcluster.Cluster, item replica.Item) {
		var restarts sync.WaitGroup
		defer restarts.Wait()
		restarts.Go(func() { interruptCopy(cluster) })
		require.NoError(t, writeItems(t, cluster.Nodes[0], item))
	})
}

func TestCopyRoundEndsAfterAFailedCopyIfAMemberKeepsFailing(t *testing.T) {
	runWithRequiredCopy(t, 0, func(t *testing.T, cluster *testcluster.Cluster, item replica.Item) {
		cluster.Refuse(testcluster.Requests("WriteBlob").To(3))
		cluster.Refuse(testcluster.Requests("Apply").To(2))
		cluster.Nodes[2].Start()
		startTime := time.Now()
		require.ErrorIs(t, writeItems(t, cluster.Nodes[0], item), quorum.ErrNoQuorum)
		require.Less(t, time.Since(startTime), 15*time.Second)
	})
}

func TestCopyRoundEndsIfOnlyAHungMemberIsPending(t *testing.T) {
	runWithRequiredCopy(t, 0, func(t *testing.T, cluster *testcluster.Cluster, item replica.Item) {
		// Node 3 answers the first round, and hangs from its first chunk on.
		chunks := cluster.Observe(testcluster.Requests("WriteBlob").To(3))
		defer cluster.Hold(testcluster.Requests("Apply").To(3).And(func(*testcluster.Message) bool {
			return len(chunks.GetMessages()) > 0
		})).Release()
		startTime := time.Now()
		require.ErrorIs(t, writeItems(t, cluster.Nodes[0], item), quorum.ErrNoQuorum)
		require.Less(t, time.Since(startTime), 3*time.Minute)
	})
}

func TestCopyRoundWaitsForASlowCopyAndASlowVote(t *testing.T) {
	runWithRequiredCopy(t, 9*time.Second, func(t *testing.T, cluster *testcluster.Cluster, item replica.Item) {
		time.AfterFunc(5*time.Second, func() {
			delayMessages(cluster, testcluster.Requests("Apply").From(0).To(3), 100*time.Second)
		})
		startTime := time.Now()
		require.NoError(t, writeItems(t, cluster.Nodes[0], item))
		require.Greater(t, time.Since(startTime), 3*time.Minute)
	})
}
