package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/test/xfail"
)

// hangFromOperation blocks the first operation on /disk0 that isFirst selects, and all later ones except statfs, which
// a real file system answers from memory. They resume after duration at the latest.
func (h *harness) hangFromOperation(duration time.Duration, isFirst func(errorfs.Op) bool) (isHung *atomic.Bool, resume func()) {
	isHung = new(atomic.Bool)
	resume = h.blockOperations(func(operation errorfs.Op) bool {
		if isOnDisk0(operation) && isFirst(operation) {
			isHung.Store(true)
		}
		return isOnDisk0(operation) && isHung.Load()
	})
	time.AfterFunc(duration, resume)
	return isHung, resume
}

func selectOperation(kind errorfs.OpKind, pathPart string) func(errorfs.Op) bool {
	return func(operation errorfs.Op) bool {
		return operation.Kind == kind && strings.Contains(operation.Path, pathPart)
	}
}

func (h *harness) makeBlobForFirstDisk() record.Blob {
	blob := record.Blob{ID: record.BlobID{100}, Size: 3000}
	for h.getPreferredDisk(blob.ID) != "/disk0" {
		blob.ID[0]++
	}
	return blob
}

func TestBlobWriteLeavesAHungDiskWhoseStatfsResponds(t *testing.T) {
	for name, isFirst := range map[string]func(errorfs.Op) bool{
		"lookup":     selectOperation(errorfs.OpStat, bodies.BlobsName),
		"directory":  selectOperation(errorfs.OpMkdirAll, bodies.BlobsName),
		"open":       selectOperation(errorfs.OpOpen, ".partial"),
		"write":      selectOperation(errorfs.OpFileWriteAt, ".partial"),
		"sync":       selectOperation(errorfs.OpFileSyncData, ".partial"),
		"rename":     selectOperation(errorfs.OpRename, ".partial"),
		"generation": selectOperation(errorfs.OpOpen, bodies.BlobsName+"/GENERATION"),
	} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				scans, blob := h.applyScans(20), h.makeBlobForFirstDisk()
				isHung, resume := h.hangFromOperation(time.Hour, isFirst)
				defer resume()
				request, started := &replica.WriteBlobRequest{ID: blob.ID, Last: true, Data: getBlobContent(blob)}, time.Now()
				_, err := h.WriteBlob(background, request)
				if err != nil {
					require.ErrorIs(t, err, replica.ErrGone)
					_, err = h.WriteBlob(background, request)
				}
				require.NoError(t, err)
				item := makeBlobObject("onew", 200, blob)
				require.Equal(t, replica.Stored, h.apply(item).Outcome)
				require.True(t, isHung.Load())
				require.Less(t, time.Since(started), 30*time.Second)
				time.Sleep(5 * time.Minute)
				h.requireStates(replica.DiskMissing, replica.DiskOK, replica.DiskOK)

				resume()
				time.Sleep(3 * time.Minute)
				h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
				scans["new"] = []replica.Item{item}
				h.requireScans(scans)
			})
		})
	}
}

func TestBodyWriteLeavesAHungDiskWhoseStatfsResponds(t *testing.T) {
	for name, isFirst := range map[string]func(errorfs.Op) bool{"write": selectOperation(errorfs.OpFileWriteAt, ".body"), "sync": isBodySync} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				items := h.applyObjects(30, tileSize)
				isHung, resume := h.hangFromOperation(time.Hour, isFirst)
				defer resume()
				started, added := time.Now(), h.applyNewTiles()
				require.True(t, isHung.Load())
				require.Less(t, time.Since(started), 30*time.Second)
				time.Sleep(5 * time.Minute)
				h.requireStates(replica.DiskMissing, replica.DiskOK, replica.DiskOK)
				h.requireStored(added...)

				resume()
				time.Sleep(3 * time.Minute)
				h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
				h.kill()
				h.open(h.disk)
				h.requireStored(append(items, added...)...)
			})
		})
	}
}

func (h *harness) applyNewTiles() (items []replica.Item) {
	for index := range uint64(12) {
		items = append(items, makeObject(fmt.Sprint("onew", index), 100+index, tileSize))
	}
	h.apply(items...)
	return items
}

// startScrubOnHungDisk returns a channel that is closed when a scrub pass has ended, which is repeated after errors.
func (h *harness) startScrubOnHungDisk() (finished <-chan struct{}, resume func()) {
	h.applyObjects(30, tileSize)
	time.Sleep(time.Second) // The first check of the disk writes its generation.
	isHung, resume := h.hangFromOperation(time.Hour, selectOperation(errorfs.OpFileReadAt, ".body"))
	done := make(chan struct{})
	go func() {
		defer close(done)
		for h.Err() == nil {
			if progress, _ := h.ScrubNext(background, 1<<30); progress.PassComplete {
				return
			}
		}
	}()
	time.Sleep(time.Second)
	require.True(h.t, isHung.Load())
	return done, resume
}

func requireClosedWithin(t require.TestingT, finished <-chan struct{}, timeout time.Duration) {
	select {
	case <-finished:
	case <-time.After(timeout):
		require.Fail(t, "the scrub pass has not ended")
	}
}

func TestScrubLeavesAHungDiskThatHasBeenUnmounted(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		finished, resume := h.startScrubOnHungDisk()
		defer resume()
		started := time.Now()
		h.applyNewTiles()
		requireClosedWithin(t, finished, time.Minute)
		require.Less(t, time.Since(started), time.Minute)
	})
}

func TestScrubLeavesADiskOnWhichOnlyReadsHang(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		finished, resume := h.startScrubOnHungDisk()
		h.inject(nil) // Only the running read hangs.
		xfail.ExpectFailure(t, func(t require.TestingT) { requireClosedWithin(t, finished, 10*time.Minute) })
		resume()
		requireClosedWithin(t, finished, time.Minute)
	})
}

func TestSlowDiskStaysInUse(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items, blob := h.applyObjects(30, tileSize), h.makeBlobForFirstDisk()
		h.applyScans(20)
		lossGeneration := h.bodies.GetLossGeneration()
		h.inject(func(operation errorfs.Op) error {
			if isOnDisk0(operation) && isSync(operation) {
				time.Sleep(15 * time.Second)
			}
			return nil
		})
		h.writeBlob(blob.ID[0], blob.Size)
		items = append(items, h.applyNewTiles()...)
		h.inject(nil)
		time.Sleep(time.Minute)
		require.Equal(t, lossGeneration, h.bodies.GetLossGeneration())
		require.Contains(t, h.findBlobPath(blob.ID), "/disk0/")
		h.requireStored(items...)
	})
}

func TestLastUsableDiskIsAwaited(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(30, tileSize)
		resume := h.blockOperations(isBodySync)
		time.AfterFunc(10*time.Minute, resume)
		items = append(items, h.applyNewTiles()...)
		time.Sleep(15 * time.Minute)
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
		h.requireStored(items...)
	})
}
