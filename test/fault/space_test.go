package fault

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/test/harness"
	"plenum/test/history"
)

// measureDiskUse returns the bytes that the file system has allocated to the node.
func measureDiskUse(node *harness.Node) (allocatedBytes int64) {
	// Errors are about files that the node has just deleted.
	_ = filepath.Walk(node.GetDataDirectory(), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return allocatedBytes
}

const smallDiskBytes = 192 << 20

// newSmallDiskCluster starts three nodes, each on a tmpfs of smallDiskBytes.
func newSmallDiskCluster(t *testing.T) *cluster {
	return newCluster(t, 3, func(node *harness.Node) { mountSmallDisk(t, node.GetDataDirectory(), smallDiskBytes) })
}

// mountSmallDisk creates path, and mounts a tmpfs there until the test ends.
func mountSmallDisk(t *testing.T, path string, capacityBytes int64) {
	require.NoError(t, os.MkdirAll(path, 0o700))
	if err := syscall.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprintf("size=%d", capacityBytes)); err != nil {
		harness.ReportMissingTool(t, "cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH)) })
}

// fillDisks takes every free byte of each node's file system, as another program would.
func (c *cluster) fillDisks() {
	for _, node := range c.Nodes {
		file, err := os.CreateTemp(node.GetDataDirectory(), "other")
		require.NoError(c.t, err)
		_, err = file.Write(make([]byte, smallDiskBytes))
		require.ErrorIs(c.t, err, syscall.ENOSPC)
		require.NoError(c.t, file.Close())
	}
}

func TestClusterDeletesAndRebootsAtZeroFreeBytes(t *testing.T) {
	t.Parallel()
	const roundCount, keysPerRound, objectBytes = 2, 20, 256 << 10
	c := newSmallDiskCluster(t)
	var keys []string
	for index := range (roundCount + 1) * keysPerRound {
		keys = append(keys, fmt.Sprintf("tile/%d", index))
		c.putObject(keys[index], objectBytes)
	}
	c.WaitUntilConverged()
	for round := range roundCount {
		c.fillDisks()
		deletion := c.recorder.DeleteKeys(t.Context(), round, keys[round*keysPerRound:][:keysPerRound])
		require.True(t, deletion.IsSuccess(), deletion.Error)

		c.killNodes(getIndexes(len(c.Nodes))...)
		c.fillDisks()
		for _, node := range c.Nodes {
			node.RemoveWitness()
			node.Start()
		}
		c.waitUntilVoting()
		read := c.recorder.Read(t.Context(), history.Operation{Kind: history.KindGet, Key: keys[len(keys)-1]})
		require.Equal(t, http.StatusOK, read.Status, read.Error)
	}
	c.checkHistory()
}

func TestFullDiskRefusesWritesAndServesReadsAndDeletes(t *testing.T) {
	t.Parallel()
	const objectBytes = 1 << 20
	for name, isFilledByOthers := range map[string]bool{"filled by objects": false, "filled by another program": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSmallDiskCluster(t)
			var keys []string
			putNextObject := func() *history.Operation {
				keys = append(keys, fmt.Sprintf("tile/%d", len(keys)))
				return c.recorder.Put(t.Context(), history.Target{Endpoint: len(keys) % len(c.Nodes), Key: keys[len(keys)-1]}, objectBytes)
			}
			if isFilledByOthers {
				for range 64 {
					c.retryUntilSuccess(putNextObject)
				}
				c.WaitUntilConverged()
				c.fillDisks()
			}
			var refusal *history.Operation
			c.WaitUntil("a write is refused with 507", func() bool {
				refusal = putNextObject()
				return refusal.Status == http.StatusInsufficientStorage
			})
			require.Equal(t, "InsufficientStorage", refusal.Code)
			t.Logf("write %d was refused: %s", len(keys), refusal.Error)

			for index, key := range keys {
				c.WaitUntil("a read is answered", func() bool {
					return c.recorder.Read(t.Context(), history.Operation{Kind: history.KindGet, Endpoint: index % len(c.Nodes), Key: key}).Label != ""
				})
			}

			// Deleting every other object leaves no segment empty.
			var deleted []string
			for index := 0; index < len(keys); index += 2 {
				deleted = append(deleted, keys[index])
			}
			c.deleteKeys(deleted)
			for range len(deleted) / 2 {
				c.retryUntilSuccess(putNextObject)
			}
			c.checkHistory()
		})
	}
}

func TestDiskUseAndTombstonesLevelOff(t *testing.T) {
	t.Parallel()
	// Each step overwrites one object, creates another and deletes an older one.
	// One stage writes more than maxDiskBytes and deletes more than maxTombstoneCount.
	const (
		liveKeyCount, objectBytes, stepInterval = 32, 48 << 10, 20 * time.Millisecond
		stageCount, stepsPerStage               = 3, 1000
		maxDiskBytes, maxTombstoneCount         = 80 << 20, 800
	)
	c := newCluster(t, 3, nil)
	var stepCount atomic.Int64
	stopLoad := c.startLoad(func(ctx context.Context) {
		for step := 0; ctx.Err() == nil; step++ {
			next := time.After(stepInterval)
			getTarget := func(prefix string, index int) history.Target {
				return history.Target{Endpoint: step % len(c.Nodes), Key: fmt.Sprint(prefix, index)}
			}
			create := c.recorder.Put
			if step%10 == 0 {
				create = c.recorder.PutMultipart
			}
			c.recorder.Put(t.Context(), getTarget("overwritten/", step%liveKeyCount), objectBytes)
			create(t.Context(), getTarget("created/", step+liveKeyCount), objectBytes)
			if c.recorder.Delete(t.Context(), getTarget("created/", step)).IsSuccess() {
				stepCount.Add(1)
			}
			<-next
		}
	})
	var lastLogTime time.Time
	for stage := range int64(stageCount * *roundCount) {
		c.WaitUntil(fmt.Sprintf("stage %d ends", stage+1), func() bool {
			var diskBytes int64
			var tombstoneCount uint64
			steps := stepCount.Load()
			for index, node := range c.WaitForStatus("all nodes vote", func(_, _ *admin.NodeStatus) bool { return true }) {
				diskBytes, tombstoneCount = max(diskBytes, measureDiskUse(c.Nodes[index])), max(tombstoneCount, node.TombstoneCount)
			}
			if time.Since(lastLogTime) > 4*time.Second {
				lastLogTime = time.Now()
				t.Logf("%5.0fs: %5d MiB written, %4d MiB on disk; %6d deletes, %4d tombstones",
					c.recorder.GetTime().Seconds(), steps*2*objectBytes>>20, diskBytes>>20, steps, tombstoneCount)
			}
			require.LessOrEqual(t, diskBytes, int64(maxDiskBytes))
			require.LessOrEqual(t, tombstoneCount, uint64(maxTombstoneCount))
			return steps >= (stage+1)*stepsPerStage
		})
	}
	stopLoad()
	c.WaitForStatus("no tombstone is left", func(node, _ *admin.NodeStatus) bool { return node.TombstoneCount == 0 })
	c.checkHistory()
}
