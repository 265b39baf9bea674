package quorum_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// hangBlobWrites blocks each write to a blob file of node until release is called. Its index keeps working.
func hangBlobWrites(node *testcluster.Node) (release func()) {
	released := make(chan struct{})
	node.SetDiskHook(func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		if isWrite && strings.Contains(operation.Path, "blobs/") {
			<-released
		}
		return nil
	})
	return func() { close(released) }
}

// If node 0 treated the blob as local after its write-back, the read of each chunk would wait for the lock of the hung write.
func TestReadAfterABlobWriteBackDoesNotWaitForTheHungLocalDisk(t *testing.T) {
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		defer hangBlobWrites(cluster.Nodes[0])()
		content := generateContent(copiedBlobSize)
		blob, err := cluster.Nodes[1].GetCoordinator().UploadBlob(t.Context(), strings.NewReader(content))
		require.NoError(t, err)
		time.Sleep(3 * time.Second)
		item := newItem("okey", "")
		item.Blobs, item.Size = []record.Blob{blob}, blob.Size
		// Every majority of nodes 0 to 4 sees the record, and none has committed it.
		applyItemsDirectly(t, cluster, []int{1, 2, 3}, 1, item)
		cluster.Partition(5, 6)
		time.Sleep(3 * time.Second)

		startTime := time.Now()
		requireBody(t, cluster.Nodes[0], content)
		duration := time.Since(startTime)
		require.NotZero(t, cluster.Nodes[0].GetCoordinator().GetMetrics().WriteBacks)
		require.Less(t, duration, maxCopyTime)
	})
}

// Six of the seven nodes have space, so the client should retry (503) and not be told that the disks are full (507).
func TestUploadBesideOneFullAndThreeHungDisksIsNotReportedAsFull(t *testing.T) {
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[3].FillDisk(1 << 19)
		for _, node := range cluster.Nodes[4:] {
			defer hangBlobWrites(node)()
		}
		_, err := cluster.Nodes[0].GetCoordinator().UploadBlob(t.Context(), strings.NewReader(generateContent(2*replica.BlobChunkSize)))
		require.NotErrorIs(t, err, quorum.ErrDiskFull)
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
	})
}
