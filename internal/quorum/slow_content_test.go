package quorum_test

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// openContent returns a range of the current version of key.
func openContent(t *testing.T, node *testcluster.Node, key string, offset, length int64) (*quorum.Body, error) {
	values := make([]quorum.Value, 1)
	if _, err := node.GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{key}, values); err != nil {
		return nil, err
	}
	return node.GetCoordinator().OpenBody(t.Context(), &values[0], offset, length)
}

func assertContent(t *testing.T, node *testcluster.Node, key, expected string) {
	if body, err := openContent(t, node, key, 0, int64(len(expected))); assert.NoError(t, err) {
		defer body.Close()
		actual, err := io.ReadAll(body)
		assert.NoError(t, err)
		assert.True(t, expected == string(actual), "content of %q differs", key)
	}
}

func writeScan(t *testing.T, node *testcluster.Node, key, content string) {
	blob, err := node.GetCoordinator().UploadBlob(t.Context(), strings.NewReader(content))
	require.NoError(t, err)
	scan := newItem(key, "")
	scan.Blobs, scan.Size = []record.Blob{blob}, blob.Size
	require.NoError(t, writeItems(t, node, scan))
	synctest.Wait()
}

// delayContentReads makes the reads of body files and blobs on node take the result of getDelay, one after the other.
func delayContentReads(node *testcluster.Node, getDelay func() time.Duration) {
	device := make(chan struct{}, 1)
	node.SetDiskHook(func(operation errorfs.Op) error {
		isContent := strings.HasSuffix(operation.Path, ".body") || strings.Contains(operation.Path, "blobs/")
		if isContent && operation.Kind == errorfs.OpFileReadAt {
			device <- struct{}{}
			time.Sleep(getDelay())
			<-device
		}
		return nil
	})
}

func TestScanDownloadsLeaveASlowLocalDisk(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, content := cluster.Nodes[0], generateContent(9<<20)
		writeScan(t, node, "oscan", content)
		delayContentReads(node, func() time.Duration { return time.Second })
		assertContent(t, node, "oscan", content[:5<<20])
		time.Sleep(2 * time.Second)
		started := time.Now()
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() { assertContent(t, node, "oscan", content[:5<<20]) })
			time.Sleep(time.Millisecond)
		}
		readers.Wait()
		assert.Less(t, time.Since(started), time.Second)
		time.Sleep(time.Minute)
	})
}

func TestShortStallOfAllDisksRefusesNoRead(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		node, content := cluster.Nodes[0], generateContent(9<<20)
		writeScan(t, node, "oscan", content)
		stallEnd := time.Now().Add(600 * time.Millisecond)
		delayContentReads(node, func() time.Duration {
			if remaining := time.Until(stallEnd); remaining > 0 && remaining <= 500*time.Millisecond {
				return remaining
			}
			return 100 * time.Microsecond
		})
		var readers sync.WaitGroup
		for range 800 {
			readers.Go(func() { assertContent(t, node, "oscan", content[:1000]) })
			time.Sleep(time.Millisecond)
		}
		readers.Wait()
	})
}

func TestDownloadAvoidsAPeerWithASlowLink(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		content := generateContent(12 << 20)
		cluster.Partition(2)
		writeScan(t, cluster.Nodes[0], "oscan", content)
		cluster.Heal()
		time.Sleep(time.Second)
		// Replies with content are held, and short messages pass.
		held := cluster.Hold(testcluster.Replies("ReadBlob").To(0))
		var slowCount atomic.Int64
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			for range 200 {
				time.Sleep(500 * time.Millisecond)
				previous := held
				slowCount.Add(int64(len(previous.GetMessages())))
				previous.Release()
				held = cluster.Hold(testcluster.Replies("ReadBlob").To(0))
			}
		}()
		for range 4 {
			assertContent(t, cluster.Nodes[2], "oscan", content)
		}
		<-finished
		require.LessOrEqual(t, slowCount.Load(), int64(8), "chunks of 48 that were asked of the slow peer")
	})
}

func TestOverwriteDoesNotEndASlowDownload(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, content := cluster.Nodes[0], generateContent(2<<20)
		require.NoError(t, writeItems(t, node, newItem("otile", content)))
		synctest.Wait()
		body, err := openContent(t, node, "otile", 0, int64(len(content)))
		require.NoError(t, err)
		body.LimitChunks(64<<10, 0)
		require.NoError(t, writeItems(t, node, newItem("otile", "new")))
		time.Sleep(time.Minute)
		actual, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, content == string(actual))

		usedBytes := node.GetUsedBytes()
		require.NoError(t, body.Close())
		time.Sleep(time.Minute)
		require.Less(t, node.GetUsedBytes(), usedBytes-1<<20)
	})
}

func TestTileRangeOfAScanIsLoadedBeforeItsFirstByte(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		const offset, length = 1<<20 - 1000, 3 << 20
		node, content := cluster.Nodes[0], generateContent(9<<20)
		writeScan(t, node, "oscan", content)
		delayContentReads(node, func() time.Duration { return 100 * time.Millisecond })
		body, err := openContent(t, node, "oscan", offset, length)
		require.NoError(t, err)
		defer body.Close()
		started := time.Now()
		actual, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, content[offset:][:length] == string(actual))
		require.Zero(t, time.Since(started))
	})
}

func TestWriteBacksHoldBoundedMemoryAndDelayNoSmallOne(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		const maxCount = replica.MaxUnacknowledgedBytes / record.MaxBodySize
		content := generateContent(record.MaxBodySize)
		applyItemsDirectly(t, cluster, []int{0}, 1, newItem("osmall", "small"))
		cluster.Partition(1)
		held := cluster.Hold(testcluster.Requests("Apply").To(2).And(func(m *testcluster.Message) bool {
			return m.Request.(*replica.ApplyRequest).Items[0].Key != "osmall"
		}))
		var readers sync.WaitGroup
		for index := range maxCount + 1 {
			key := fmt.Sprint("otile", index)
			applyItemsDirectly(t, cluster, []int{0}, uint64(10+index), newItem(key, content))
			readers.Go(func() { assertContent(t, cluster.Nodes[0], key, content[:100]) })
		}
		time.Sleep(time.Second)
		assert.Equal(t, maxCount, len(held.GetMessages()))
		assertContent(t, cluster.Nodes[0], "osmall", "small")
		held.Release()
		readers.Wait()
	})
}

func TestReadOfAMissedScanWaitsBehindOtherCopies(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		const scanCount = 17
		node, content := cluster.Nodes[0], generateContent(2<<20+1)
		cluster.Partition(2)
		for index := range scanCount {
			writeScan(t, node, fmt.Sprint("oscan", index), content)
		}
		cluster.Heal()
		cluster.Nodes[1].Kill()
		time.Sleep(time.Second)
		cluster.Nodes[2].SetDiskHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".partial") {
				time.Sleep(2 * time.Second)
			}
			return nil
		})
		var readers sync.WaitGroup
		for index := range scanCount {
			readers.Go(func() { assertContent(t, node, fmt.Sprint("oscan", index), content[:100]) })
		}
		readers.Wait()
	})
}
