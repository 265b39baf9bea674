package quorum_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// runWithFailingCopy runs test on three nodes, once for each reason for which a copy to node 2 fails at once.
// Nodes 0 and 1 hold the blob of item.
func runWithFailingCopy(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster, item replica.Item)) {
	for name, injectFault := range map[string]func(*testcluster.Cluster){
		"full queue": func(cluster *testcluster.Cluster) { cluster.Refuse(testcluster.Requests("WriteBlob").To(2)) },
		"full disk":  func(cluster *testcluster.Cluster) { cluster.Nodes[2].FillDisk(1 << 19) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
				item := uploadWithout(t, cluster, 2, replica.BlobChunkSize)
				injectFault(cluster)
				test(t, cluster, item)
			})
		})
	}
}

// uploadWithout returns a record whose blob all nodes but excludedMember hold.
func uploadWithout(t *testing.T, cluster *testcluster.Cluster, excludedMember, size int) replica.Item {
	refusals := cluster.Refuse(testcluster.Requests("WriteBlob").To(excludedMember))
	defer refusals.Disable()
	blob, err := cluster.Nodes[0].GetCoordinator().UploadBlob(t.Context(), strings.NewReader(generateContent(size)))
	require.NoError(t, err)
	time.Sleep(3 * time.Second)
	item := newItem("okey", "")
	item.Blobs, item.Size = []record.Blob{blob}, blob.Size
	return item
}

func delayMessages(cluster *testcluster.Cluster, filter testcluster.Filter, delay time.Duration) {
	cluster.Observe(filter.And(func(*testcluster.Message) bool {
		time.Sleep(delay)
		return false
	}))
}

func TestWriteWaitsForASlowVoteAfterAFailedCopy(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, 3 * time.Second} {
		runWithFailingCopy(t, func(t *testing.T, cluster *testcluster.Cluster, item replica.Item) {
			defer time.Sleep(delay) // The delayed calls must end before the test.
			delayMessages(cluster, testcluster.Replies("Apply").To(1), delay)
			require.NoError(t, writeItems(t, cluster.Nodes[0], item))
		})
	}
}

func TestWriteWaitsForASlowCopyAfterAFailedCopy(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, cluster *testcluster.Cluster) {
		refusals := cluster.Refuse(testcluster.Requests("WriteBlob").To(4))
		item := uploadWithout(t, cluster, 3, copiedBlobSize)
		cluster.Nodes[2].Kill()
		delayMessages(cluster, testcluster.Requests("WriteBlob").To(3), 3*time.Second)
		startTime := time.Now()
		require.NoError(t, writeItems(t, cluster.Nodes[0], item))
		require.Greater(t, time.Since(startTime), 30*time.Second)
		refusals.Disable()
		requireBody(t, cluster.Nodes[3], generateContent(copiedBlobSize))
	})
}

func TestDeniedWriteIsRetriedAfterAFailedCopy(t *testing.T) {
	runWithFailingCopy(t, func(t *testing.T, cluster *testcluster.Cluster, item replica.Item) {
		write, err := cluster.Nodes[0].GetCoordinator().BeginWrite(t.Context(), []string{item.Key}, nil)
		require.NoError(t, err)
		time.Sleep(time.Millisecond)
		condition := quorum.Condition{Check: func(*record.Record) error { return nil }}
		prepares := cluster.Refuse(testcluster.Requests("Query", "Propose").From(1).To(2))
		_, err = cluster.Nodes[1].GetCoordinator().BeginConditionalWrite(t.Context(), item.Key, nil, condition)
		require.NoError(t, err)
		prepares.Disable()
		defer time.Sleep(time.Second) // The delayed calls must end before the test.
		delayMessages(cluster, testcluster.Replies("Apply").To(1), 50*time.Millisecond)
		require.NoError(t, write.Commit(t.Context(), nil, []replica.Item{item}))
	})
}

func TestWriteIsRefusedIfAVoteHangsAfterAFailedCopy(t *testing.T) {
	runWithFailingCopy(t, func(t *testing.T, cluster *testcluster.Cluster, item replica.Item) {
		defer cluster.Hold(testcluster.Requests("Apply").To(1)).Release()
		startTime := time.Now()
		require.ErrorIs(t, writeItems(t, cluster.Nodes[0], item), quorum.ErrNoQuorum)
		require.Less(t, time.Since(startTime), 12*time.Second)
	})
}

func TestWriteBesideAFullDiskWaitsOnlyForAMemberThatAnswersHeartbeats(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		content := generateContent(1 << 20)
		cluster.Nodes[2].FillDisk(1 << 19)
		time.Sleep(3 * time.Second)
		time.AfterFunc(3*time.Second, cluster.Hold(testcluster.Requests("Apply").To(1)).Release)
		require.NoError(t, writeItems(t, cluster.Nodes[0], newItem("okey", content)))

		defer cluster.Hold(testcluster.Requests().To(1)).Release()
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		require.ErrorIs(t, writeItems(t, cluster.Nodes[0], newItem("okey", content)), quorum.ErrNoQuorum)
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}
