package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/bodies"
)

// sendScan stores item as a sender does, which repeats a blob after ErrGone or if the apply reports it missing.
// It clears each chunk after its call, as the reuse of a buffer would.
func (h *harness) sendScan(item replica.Item) error {
	blob := item.Blobs[0]
	for offset, content := int64(0), getBlobContent(blob); ; {
		request := &replica.WriteBlobRequest{ID: blob.ID, Offset: offset, Last: offset+replica.BlobChunkSize >= blob.Size}
		request.Data = append(request.Data, content[offset:min(offset+replica.BlobChunkSize, blob.Size)]...)
		_, err := h.WriteBlob(background, request)
		clear(request.Data)
		if offset += replica.BlobChunkSize; errors.Is(err, replica.ErrGone) {
			offset = 0
		} else if err != nil {
			return err
		} else if request.Last {
			if reply, err := h.tryApply(item); err != nil || reply.Results[0].Outcome == replica.Stored {
				return err
			}
			offset = 0
		}
	}
}

// diskWorkload uses every kind of call on every disk.
type diskWorkload struct {
	tiles              []replica.Item
	scan               replica.Item
	deletedTiles       []replica.Item
	deletedScans       map[string][]replica.Item
	deletedPathOnDisk1 string
}

func (h *harness) prepareDiskWorkload() *diskWorkload {
	w := &diskWorkload{deletedTiles: h.applyObjects(6, tileSize), deletedScans: h.applyScans(20)}
	blob := h.makeBlobForFirstDisk()
	blob.Size = replica.BlobChunkSize + 3000
	w.scan, w.deletedPathOnDisk1 = makeBlobObject("onewscan", 200, blob), h.findBlobPath(w.deletedScans["disk1"][0].Blobs[0].ID)
	for index := range uint64(6) {
		w.tiles = append(w.tiles, makeObject(fmt.Sprint("onew", index), 100+index, tileSize))
	}
	time.Sleep(time.Minute)
	return w
}

func (w *diskWorkload) run(h *harness) {
	assert.NoError(h.t, h.sendScan(w.scan))
	deleted := slices.Concat(w.deletedTiles, w.deletedScans["disk0"][:1], w.deletedScans["disk1"][:1])
	items := w.tiles
	for index, item := range deleted {
		items = append(items, makeTombstone(item.Key, 300+uint64(index)))
	}
	_, err := h.tryApply(items...)
	assert.NoError(h.t, err)
	for isComplete := false; !isComplete && err == nil; {
		var progress replica.ScrubProgress
		progress, err = h.ScrubNext(background, 1<<30)
		isComplete = progress.PassComplete
	}
	assert.NoError(h.t, err)
	time.Sleep(2 * time.Minute) // The collectors and the checks run.
}

// The disk hangs from each operation of the workload on: in all of them, or in the writes as a frozen file system does.
func TestStoreWorksAndRestartsBesideADiskThatHangsAtAnyOperation(t *testing.T) {
	t.Parallel()
	for _, isFrozen := range []bool{false, true} {
		t.Run(fmt.Sprint("frozen=", isFrozen), func(t *testing.T) {
			t.Parallel()
			firstIndex := int64(0)
			for hasHung := true; hasHung && !t.Failed(); firstIndex++ {
				synctest.Test(t, func(t *testing.T) { hasHung = runWorkloadBesideAHang(t, firstIndex, isFrozen) })
			}
			require.Greater(t, firstIndex, int64(15), "the workload has too few operations")
			t.Logf("the last hang began at operation %d", firstIndex-1)
		})
	}
}

func runWorkloadBesideAHang(t *testing.T, firstIndex int64, isFrozen bool) (hasHung bool) {
	h := newHarness(t, vfs.NewCrashableMem(), threeDisks)
	defer func() { _ = h.Close() }() // The assertions cover its result.
	h.vote()
	w := h.prepareDiskWorkload()
	var operationCount atomic.Int64
	resume := h.blockOperations(func(operation errorfs.Op) bool {
		isSelected := isOnDisk0(operation) && (!isFrozen || operation.Kind.ReadOrWrite() == errorfs.OpIsWrite)
		return isSelected && operationCount.Add(1) > firstIndex
	})
	defer resume()
	requireClosedWithin(t, startTask(func() { w.run(h) }), 10*time.Minute)
	if operationCount.Load() <= firstIndex {
		return false
	}
	require.Zero(t, h.getStatus().DamagedCount)
	_, err := h.disk.Stat(w.deletedPathOnDisk1)
	require.Error(t, err, "the blob of another disk has not been deleted")
	afterPowerLoss := h.cloneDisk()

	require.ErrorContains(t, h.Close(), "has not returned")
	h.open(h.disk)
	resume()
	time.Sleep(3 * time.Minute)
	for range 2 {
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
		h.requireStored(w.tiles...)
		h.requireScans(map[string][]replica.Item{"disk0": w.deletedScans["disk0"][1:2]}) // It also verifies all content.
		require.Equal(t, w.scan.Record, h.lookup(w.scan.Key).Record)
		reply, err := h.ReadBlob(background, &replica.ReadBlobRequest{ID: w.scan.Blobs[0].ID, Offset: replica.BlobChunkSize - 100, Length: 200})
		require.NoError(t, err)
		require.Equal(t, getBlobContent(w.scan.Blobs[0])[replica.BlobChunkSize-100:][:200], reply.Data)
		h.kill()
		h.open(afterPowerLoss)
		time.Sleep(time.Second)
	}
	return true
}

func TestAbandonedRemovalDoesNotDestroyABlobThatIsNeededAgain(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		scan := makeBlobObject("oscan", 1, h.makeBlobForFirstDisk())
		require.NoError(t, h.sendScan(scan))
		path := h.findBlobPath(scan.Blobs[0].ID)
		resume := h.blockOperations(selectOperation(errorfs.OpRemove, path))
		defer resume()
		h.apply(makeTombstone(scan.Key, 2))
		time.Sleep(time.Minute)
		h.requireStates(replica.DiskStalled, replica.DiskOK, replica.DiskOK)

		copied := makeBlobObject("ocopy", 3, scan.Blobs...)
		require.NoError(t, h.sendScan(copied))
		resume()
		time.Sleep(time.Minute)
		h.requireContent(copied, getBlobContent(copied.Blobs[0]))
	})
}

func TestBlobOnAStalledDiskIsDeletedAfterTheStall(t *testing.T) {
	options := threeDisks
	options.NewBlobGrace = time.Minute
	runStoreTest(t, options, func(t *testing.T, h *harness) {
		scans := h.applyScans(20)["disk0"]
		resume := h.hangFirstDisk(true)
		defer resume()
		for index, scan := range scans {
			h.apply(makeTombstone(scan.Key, 100+uint64(index)))
		}
		time.Sleep(10 * time.Minute)
		resume()
		time.Sleep(5 * time.Minute)
		names, err := h.disk.List("/disk0/" + bodies.BlobsName)
		require.NoError(t, err)
		require.Equal(t, []string{"GENERATION"}, names)
	})
}

func TestBlobThatIsLostBesideAStalledDiskIsMarked(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		scans := h.applyScans(20)
		lost, hidden := scans["disk1"][0], scans["disk0"][0]
		require.NoError(t, h.disk.Remove(h.findBlobPath(lost.Blobs[0].ID)))
		defer h.blockOperations(func(operation errorfs.Op) bool { return strings.HasPrefix(operation.Path, "/disk0/"+bodies.BlobsName) })()
		for _, scan := range []replica.Item{hidden, lost} {
			_, missing, err := h.blobs.Locate(background, scan.Blobs)
			require.NoError(t, err)
			require.Equal(t, scan.Blobs, missing)
		}
		require.True(t, h.lookup(lost.Key).Damaged)
		require.True(t, h.lookup(hidden.Key).IsVote())
		_, err := h.ReadBlob(background, &replica.ReadBlobRequest{ID: hidden.Blobs[0].ID, Length: 1})
		require.ErrorIs(t, err, replica.ErrOverloaded)
		require.True(t, h.EstimateRead(h.lookup(hidden.Key), 0, 1).HasStalled)
		require.False(t, h.EstimateRead(h.lookup(scans["disk2"][0].Key), 0, 1).HasStalled)
		h.requireContent(scans["disk2"][0], getBlobContent(scans["disk2"][0].Blobs[0]))
	})
}

func TestScrubMarksABadSectorWhoseReadsOutlastTheStallTimeout(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		tile, scan := makeObject("otile", 1, tileSize), makeBlobObject("oscan", 2, h.writeBlob(1, 3000))
		h.apply(tile, scan)
		for _, path := range []string{h.getBodyPath(h.lookup(tile.Key).Location), h.findBlobPath(scan.Blobs[0].ID)} {
			h.inject(func(operation errorfs.Op) error {
				if operation.Kind != errorfs.OpFileReadAt || operation.Path != path {
					return nil
				}
				time.Sleep(time.Minute)
				return syscall.EIO
			})
			h.scrub()
			time.Sleep(10 * time.Minute)
		}
		require.True(t, h.lookup(tile.Key).Damaged)
		require.True(t, h.lookup(scan.Key).Damaged)
	})
}

func TestDiskWithAHungReadServesClientsAndRefusesCopies(t *testing.T) {
	runStoreTest(t, bodyDiskLayouts["body disk"].options, func(t *testing.T, h *harness) {
		items := h.applyObjects(2, tileSize)
		offset := h.lookup(items[0].Key).Location.Offset
		defer h.blockOperations(func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileReadAt && isOnDisk0(operation) && operation.Offset == offset
		})()
		h.scrub()
		h.requireStates(replica.DiskStalled)
		h.requireStored(items[1])
		ctx, cancel := context.WithTimeout(background, time.Second)
		defer cancel()
		_, err := h.Fetch(ctx, &replica.FetchRequest{Keys: []string{items[0].Key}, Background: true})
		require.ErrorIs(t, err, bodies.ErrStalled)
	})
}

func TestSuccessorDoesNotUseADiskOnWhichItsPredecessorStillWrites(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(30, tileSize)
		resume := h.blockOperations(func(operation errorfs.Op) bool { return isOnDisk0(operation) && isBodySync(operation) })
		defer resume()
		added, finished := h.startTileWrites()
		<-finished
		require.ErrorContains(t, h.Close(), "has not returned")
		h.open(h.disk)
		h.requireStates(replica.DiskFailed, replica.DiskOK, replica.DiskOK)
		require.Contains(t, h.getStatus().Disks[0].Problem, "lock the directory")

		resume()
		time.Sleep(2 * time.Minute)
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
		h.requireStored(append(items, added...)...)
	})
}
