package quorum_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

const (
	copiedBlobSize = 12*replica.BlobChunkSize + 17
	// maxCopyTime allows for one read that is repeated only because it hangs.
	maxCopyTime = 2 * time.Second
)

// delayChunks makes each chunk from member take delay, as a slow link or a hung disk does.
func delayChunks(cluster *testcluster.Cluster, member int, delay time.Duration) {
	cluster.Observe(testcluster.Replies("ReadBlob").To(member).And(func(*testcluster.Message) bool {
		time.Sleep(delay)
		return false
	}))
}

// runWithEachFaultySource runs test on seven nodes for each of sources, with a slow link and with a hung disk.
func runWithEachFaultySource(t *testing.T, sources []int, test func(t *testing.T, cluster *testcluster.Cluster, injectFault func())) {
	for _, member := range sources {
		for _, delay := range []time.Duration{800 * time.Millisecond, 20 * time.Second} {
			t.Run(fmt.Sprintf("member %d takes %v", member, delay), func(t *testing.T) {
				runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
					defer time.Sleep(delay) // The delayed calls must end before the test.
					test(t, cluster, func() { delayChunks(cluster, member, delay) })
				})
			})
		}
	}
}

// uploadToFirstFour returns a record whose blob only nodes 0 to 3 have. It leaves them partitioned from the others.
func uploadToFirstFour(t *testing.T, cluster *testcluster.Cluster, content string) replica.Item {
	cluster.Partition(4, 5, 6)
	blob, err := cluster.Nodes[1].GetCoordinator().UploadBlob(t.Context(), strings.NewReader(content))
	require.NoError(t, err)
	item := newItem("okey", "")
	item.Blobs, item.Size = []record.Blob{blob}, blob.Size
	return item
}

// replaceFourthHolder leaves no majority that has the blob of uploadToFirstFour.
func replaceFourthHolder(cluster *testcluster.Cluster) {
	time.Sleep(time.Second)
	cluster.Nodes[3].Kill()
	cluster.Heal()
	time.Sleep(3 * time.Second)
}

// requireWriteBackInTime reads the record through node, and then its content.
func requireWriteBackInTime(t *testing.T, node *testcluster.Node, content string) {
	started := time.Now()
	_, err := node.GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{"okey"}, make([]quorum.Value, 1))
	require.NoError(t, err)
	require.Less(t, time.Since(started), maxCopyTime)
	require.NotZero(t, node.GetCoordinator().GetMetrics().WriteBacks)
	requireBody(t, node, content)
}

func TestBlobWriteBackDependsOnNoSingleSource(t *testing.T) {
	content := generateContent(copiedBlobSize)
	runWithEachFaultySource(t, []int{0, 1}, func(t *testing.T, cluster *testcluster.Cluster, injectFault func()) {
		require.NoError(t, writeItems(t, cluster.Nodes[1], uploadToFirstFour(t, cluster, content)))
		replaceFourthHolder(cluster)
		injectFault()
		requireWriteBackInTime(t, cluster.Nodes[4], content)
	})
}

func TestCommitOfAnEarlierBlobDependsOnNoSingleSource(t *testing.T) {
	content := generateContent(copiedBlobSize)
	runWithEachFaultySource(t, []int{0}, func(t *testing.T, cluster *testcluster.Cluster, injectFault func()) {
		item := uploadToFirstFour(t, cluster, content)
		replaceFourthHolder(cluster)
		injectFault()
		started := time.Now()
		require.NoError(t, writeItems(t, cluster.Nodes[4], item))
		require.Less(t, time.Since(started), maxCopyTime)
		requireBody(t, cluster.Nodes[4], content)
	})
}

func TestUploadCompletesItsMajorityWithoutAHungLocalDisk(t *testing.T) {
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		defer time.Sleep(20 * time.Second)
		hangEnd := time.Now().Add(20 * time.Second)
		delayContentReads(cluster.Nodes[0], func() time.Duration { return time.Until(hangEnd) })
		started := time.Now()
		_, err := uploadWithStragglers(t, cluster, generateContent(copiedBlobSize), 3)
		require.NoError(t, err)
		require.Less(t, time.Since(started), maxCopyTime)
	})
}

func TestBlobCopySucceedsIfAllSourcesAreSlow(t *testing.T) {
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		defer time.Sleep(20 * time.Second)
		content := generateContent(replica.BlobChunkSize + 17)
		item := uploadToFirstFour(t, cluster, content)
		replaceFourthHolder(cluster)
		for member := range 3 {
			delayChunks(cluster, member, 9990*time.Millisecond)
		}
		require.NoError(t, writeItems(t, cluster.Nodes[4], item))
	})
}

const concurrentCopyCount = 16

// measureConcurrentWriteBacks returns how long node 4 takes to read concurrentCopyCount records after injectFault,
// and the first error of a read. Each read copies a blob of chunksPerBlob chunks from nodes 0 to 2 to nodes 4 to 6.
func measureConcurrentWriteBacks(t *testing.T, cluster *testcluster.Cluster, chunksPerBlob int, injectFault func()) (time.Duration, error) {
	content := generateContent(chunksPerBlob * replica.BlobChunkSize)
	cluster.Partition(4, 5, 6)
	for index := range concurrentCopyCount {
		writeScan(t, cluster.Nodes[1], fmt.Sprint("oscan", index), content)
	}
	replaceFourthHolder(cluster)
	injectFault()
	started := time.Now()
	var reads errgroup.Group
	for index := range concurrentCopyCount {
		reads.Go(func() error {
			keys := []string{fmt.Sprint("oscan", index)}
			_, err := cluster.Nodes[4].GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, keys, make([]quorum.Value, 1))
			return err
		})
	}
	err := reads.Wait()
	return time.Since(started), err
}

// limitInboundLink makes each chunk occupy the link to node 4 for chunkTransferTime, in segmentCount segments that
// interleave with those of other chunks. It adds the chunks to chunkCount.
func limitInboundLink(cluster *testcluster.Cluster, chunkTransferTime time.Duration, segmentCount int, chunkCount *atomic.Int64) {
	link := make(chan struct{}, 1)
	cluster.Observe(testcluster.Replies("ReadBlob").From(4).And(func(message *testcluster.Message) bool {
		if message.Err == nil && message.To != 4 {
			chunkCount.Add(1)
			for range segmentCount {
				link <- struct{}{}
				time.Sleep(chunkTransferTime / time.Duration(segmentCount))
				<-link
			}
		}
		return false
	}))
}

func TestConcurrentBlobWriteBacksDoNotOverloadASlowLink(t *testing.T) {
	const (
		chunkTransferTime = 140 * time.Millisecond // 60 Mbit/s
		chunksPerBlob     = 2
	)
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		defer time.Sleep(time.Minute) // The delayed calls must end before the test.
		var chunkCount atomic.Int64
		_, err := measureConcurrentWriteBacks(t, cluster, chunksPerBlob, func() { limitInboundLink(cluster, chunkTransferTime, 1, &chunkCount) })
		require.NoError(t, err)
		require.Less(t, chunkCount.Load(), int64(2*concurrentCopyCount*chunksPerBlob))
	})
}

func TestConcurrentBlobWriteBacksSucceedOnASaturatedLink(t *testing.T) {
	const chunkTransferTime = 2100 * time.Millisecond // 4 Mbit/s
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		defer time.Sleep(10 * time.Minute) // The delayed calls must end before the test.
		_, err := measureConcurrentWriteBacks(t, cluster, 2, func() { limitInboundLink(cluster, chunkTransferTime, 16, new(atomic.Int64)) })
		require.NoError(t, err)
	})
}

func TestConcurrentBlobWriteBacksBypassTwoHungSources(t *testing.T) {
	const hangDuration = 20 * time.Second
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		defer time.Sleep(hangDuration) // The delayed calls must end before the test.
		duration, err := measureConcurrentWriteBacks(t, cluster, 1, func() {
			delayChunks(cluster, 0, hangDuration)
			delayChunks(cluster, 1, hangDuration)
		})
		require.NoError(t, err)
		require.Less(t, duration, 10*time.Second, "a read has waited for the timeout of a chunk")
	})
}
