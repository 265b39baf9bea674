package quorum_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

func TestUploadsLeaveBoundedChunksInAHungDisk(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, resumed := cluster.Nodes[0], make(chan struct{})
		defer close(resumed)
		var hungCount atomic.Int32
		node.SetDiskHook(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, ".partial") {
				hungCount.Add(1)
				<-resumed
			}
			return nil
		})
		for range 270 {
			_, err := node.GetCoordinator().UploadBlob(t.Context(), strings.NewReader("part"))
			require.NoError(t, err)
			synctest.Wait() // The peers may finish before the local write begins.
		}
		require.EqualValues(t, 256, hungCount.Load())
	})
}

func TestUploadEndsIfTheLocalDiskHangsAfterAPeerWasDropped(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, started := cluster.Nodes[0], time.Now()
		node.SetDiskHook(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, ".partial") {
				time.Sleep(time.Until(started.Add(time.Minute)))
			}
			return nil
		})
		cluster.Partition(2)
		time.AfterFunc(time.Second, cluster.Heal)
		_, err := node.GetCoordinator().UploadBlob(t.Context(), strings.NewReader("part"))
		duration := time.Since(started)
		time.Sleep(time.Minute)
		require.NoError(t, err)
		require.Less(t, duration, 15*time.Second)
	})
}
