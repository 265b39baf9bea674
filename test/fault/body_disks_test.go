package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/test/harness"
	"plenum/test/history"
)

// newBodyDiskCluster starts three nodes with diskCount body directories, each made by create.
func newBodyDiskCluster(t *testing.T, diskCount int, create func(path string)) *cluster {
	return newCluster(t, 3, func(node *harness.Node) {
		for index := range diskCount {
			path := filepath.Join(node.Directory, fmt.Sprint("disk-", index))
			create(path)
			node.Config.Storage.BodyDirectories = append(node.Config.Storage.BodyDirectories, path)
		}
	})
}

func TestReplacedBodyDiskFailsNoRequestAndCostsOnlyItsShare(t *testing.T) {
	t.Parallel()
	const diskCount, initialCount, objectBytes = 3, 900, 20 << 10
	c := newBodyDiskCluster(t, diskCount, func(path string) { require.NoError(t, os.MkdirAll(path, 0o700)) })
	var objectCount atomic.Int64
	putObject := func(endpoint int) {
		target := history.Target{Endpoint: endpoint, Key: fmt.Sprint(objectCount.Load())}
		write := c.recorder.Put(t.Context(), target, objectBytes)
		assert.True(t, write.IsSuccess(), "%s", write)
		objectCount.Add(1)
	}
	for index := range initialCount {
		putObject(index % len(c.Nodes))
	}
	before := c.WaitUntilConverged()[0]
	stopLoad := c.startLoad(func(ctx context.Context) {
		for step := 0; ctx.Err() == nil; step++ {
			if step%10 == 0 {
				putObject(step % len(c.Nodes))
			}
			key := fmt.Sprint(rand.Int64N(objectCount.Load()))
			request := history.Operation{Kind: history.KindGet, Endpoint: step % len(c.Nodes), Key: key}
			read := c.recorder.Read(t.Context(), request)
			assert.True(t, read.IsSuccess(), "%s", read)
			time.Sleep(10 * time.Millisecond)
		}
	})

	path := before.BodyDisks[1].Path
	require.NoError(t, os.Rename(path, path+".dead"))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.NoError(t, os.RemoveAll(path+".dead"))
	require.NoError(t, os.WriteFile(filepath.Join(path, bodies.NewDiskName), nil, 0o600))
	c.WaitUntil("the new disk is in use", func() bool {
		_, err := os.Stat(filepath.Join(path, bodies.NewDiskName))
		return err != nil
	})
	// The other disks may have taken all copies before that, so the new one may need the load's writes.
	c.WaitForStatus("the bodies are copied back, and the new disk holds some", func(node, first *admin.NodeStatus) bool {
		return node.DamagedCount == 0 && first.BodyDisks[1].UsedBytes > 0
	})
	stopLoad()

	after := c.WaitUntilConverged()[0]
	for _, disk := range after.BodyDisks {
		require.Equal(t, replica.DiskOK, disk.State, disk.Path)
	}
	require.Positive(t, after.BodyDisks[1].UsedBytes)
	require.Equal(t, before.Incarnation, after.Incarnation, "the node has not stopped voting")
	// The old disk may have got any of the later objects.
	bytesPerObject := (before.BodyDisks[0].UsedBytes + before.BodyDisks[1].UsedBytes + before.BodyDisks[2].UsedBytes) /
		initialCount
	shareCount := before.BodyDisks[1].UsedBytes / bytesPerObject
	copiedCount := (after.Repair.Counters.BytesPulled - before.Repair.Counters.BytesPulled) / objectBytes
	t.Logf("the disk had %d of %d objects, and %d of %d were copied",
		shareCount, initialCount, copiedCount, objectCount.Load())
	require.InEpsilon(t, initialCount/diskCount, shareCount, 0.2)
	require.Positive(t, copiedCount)
	require.LessOrEqual(t, copiedCount, shareCount+(objectCount.Load()-initialCount)/2)
	c.checkHistory()
}

func TestDeletingInterleavedAcquisitionsMakesRoomOnNearlyFullDisks(t *testing.T) {
	t.Parallel()
	const (
		diskCount, diskBytes, rigCount = 2, 64 << 20, 8
		// With its checksums, a tile fills 64 KiB. Sixteen acquisitions fill 85% of the disks.
		tileBytes, storedTileBytes, tileCount = 63 << 10, 64 << 10, 109
	)
	c := newBodyDiskCluster(t, diskCount, func(path string) { mountSmallDisk(t, path, diskBytes) })
	var acquisitions [][]string
	// writeAcquisitions divides the tiles of count acquisitions among the rigs, which write at once.
	writeAcquisitions := func(count int) {
		var keys []string
		for range count {
			acquisitions = append(acquisitions, nil)
		}
		for tile := range tileCount {
			for index := len(acquisitions) - count; index < len(acquisitions); index++ {
				keys = append(keys, fmt.Sprintf("acquisition-%d/%d", index, tile))
				acquisitions[index] = append(acquisitions[index], keys[len(keys)-1])
			}
		}
		var rigs sync.WaitGroup
		for rig := range rigCount {
			rigs.Go(func() {
				for index := rig; index < len(keys); index += rigCount {
					write := c.recorder.Put(t.Context(), history.Target{Endpoint: rig % len(c.Nodes), Key: keys[index]}, tileBytes)
					assert.True(t, write.IsSuccess(), "%s", write)
				}
			})
		}
		rigs.Wait()
	}
	getFreeBytes := func(node *admin.NodeStatus) int64 { return node.BodyDisks[0].FreeBytes + node.BodyDisks[1].FreeBytes }
	writeAcquisitions(rigCount)
	writeAcquisitions(rigCount)
	initial := c.WaitUntilConverged()
	require.InDelta(t, 0.15, float64(getFreeBytes(&initial[0]))/(diskCount*diskBytes), 0.01)

	// Four more acquisitions exceed the free space, and each deleted one has live neighbors.
	for oldest := range 4 {
		c.deleteKeys(slices.Clone(acquisitions[oldest]))
		writeAcquisitions(1)
		c.WaitUntilConverged()
		c.WaitForStatus("95% of the deleted bytes are free", func(node, _ *admin.NodeStatus) bool {
			return getFreeBytes(node) >= getFreeBytes(&initial[0])-tileCount*storedTileBytes/20
		})
	}
	c.checkHistory()
}
