package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
)

// hangFromOperation blocks the first operation on /disk0 that isFirst selects, and all later ones except statfs, which
// a real file system answers from memory. They resume after an hour at the latest.
func (h *harness) hangFromOperation(isFirst func(errorfs.Op) bool) (isHung *atomic.Bool, resume func()) {
	isHung = new(atomic.Bool)
	resume = h.blockOperations(func(operation errorfs.Op) bool {
		if isOnDisk0(operation) && isFirst(operation) {
			isHung.Store(true)
		}
		return isOnDisk0(operation) && isHung.Load()
	})
	time.AfterFunc(time.Hour, resume)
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

// startTask runs task in a goroutine, and closes finished after it.
func startTask(task func()) (finished <-chan struct{}) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		task()
	}()
	return done
}

// startBlobWrite stores item, whose only blob has one chunk, in a goroutine.
func (h *harness) startBlobWrite(item replica.Item) (finished <-chan struct{}) {
	return startTask(func() {
		request := &replica.WriteBlobRequest{ID: item.Blobs[0].ID, Last: true, Data: getBlobContent(item.Blobs[0])}
		_, err := h.WriteBlob(background, request)
		if errors.Is(err, replica.ErrGone) {
			_, err = h.WriteBlob(background, request)
		}
		if assert.NoError(h.t, err) {
			_, err = h.tryApply(item)
			assert.NoError(h.t, err)
		}
	})
}

// startTileWrites stores enough tiles for every disk, in a goroutine.
func (h *harness) startTileWrites() (items []replica.Item, finished <-chan struct{}) {
	for index := range uint64(12) {
		items = append(items, makeObject(fmt.Sprint("onew", index), 100+index, tileSize))
	}
	return items, startTask(func() {
		_, err := h.tryApply(items...)
		assert.NoError(h.t, err)
	})
}

// A frozen file system, as for a snapshot, blocks every modification and serves reads.
func TestFreezeOfBodyDisksLeavesTheirContentReadable(t *testing.T) {
	for name, pathPrefix := range map[string]string{"one disk": "/disk0/", "all disks": "/disk"} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				scans, scan := h.applyScans(20), makeBlobObject("oscan", 200, h.makeBlobForFirstDisk())
				items, lossGeneration := h.applyObjects(30, tileSize), h.bodies.GetLossGeneration()
				var isBlocked atomic.Bool
				thaw := h.blockOperations(func(operation errorfs.Op) bool {
					isSelected := strings.HasPrefix(operation.Path, pathPrefix) && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
					isBlocked.CompareAndSwap(false, isSelected)
					return isSelected
				})
				defer thaw()
				scanFinished := h.startBlobWrite(scan)
				added, tilesFinished := h.startTileWrites()
				requireReadable := func(isFrozen bool) {
					for _, disk := range h.getStatus().Disks {
						expected := replica.DiskOK
						if isFrozen && strings.HasPrefix(disk.Path+"/", pathPrefix) {
							expected = replica.DiskStalled
						}
						require.Equal(t, expected, disk.State, disk.Path)
					}
					require.Zero(t, h.getStatus().DamagedCount)
					require.Equal(t, lossGeneration, h.bodies.GetLossGeneration())
					h.requireStored(items...)
					h.requireScans(scans)
				}
				time.Sleep(5 * time.Minute)
				require.True(t, isBlocked.Load())
				requireReadable(true)

				thaw()
				synctest.Wait()
				requireClosedWithin(t, scanFinished, time.Minute)
				requireClosedWithin(t, tilesFinished, time.Minute)
				items, scans["new"] = append(items, added...), []replica.Item{scan}
				requireReadable(false)
			})
		})
	}
}

func TestBlobWriteLeavesAHungDiskWhoseStatfsResponds(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		scans, scan := h.applyScans(20), makeBlobObject("onew", 200, h.makeBlobForFirstDisk())
		isHung, resume := h.hangFromOperation(selectOperation(errorfs.OpStat, bodies.BlobsName))
		defer resume()
		finished := h.startBlobWrite(scan)
		requireClosedWithin(t, finished, 10*time.Minute)
		require.True(t, isHung.Load())

		resume()
		synctest.Wait()
		scans["new"] = []replica.Item{scan}
		h.requireScans(scans)
	})
}

func TestBodyWriteLeavesAHungDiskWhoseStatfsResponds(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(30, tileSize)
		isHung, resume := h.hangFromOperation(isBodySync)
		defer resume()
		added, finished := h.startTileWrites()
		requireClosedWithin(t, finished, 10*time.Minute)
		require.True(t, isHung.Load())

		resume()
		requireClosedWithin(t, finished, time.Minute)
		h.kill()
		h.open(h.disk)
		h.requireStored(append(items, added...)...)
	})
}

func TestStoreOpensWithoutTheDiskOnWhichItsPredecessorHangs(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(30, tileSize)
		isHung, resume := h.hangFromOperation(isBodySync)
		defer resume()
		go func() {
			for index := uint64(0); h.Err() == nil && !isHung.Load(); index++ {
				_, _ = h.tryApply(makeObject("ohung", 100+index, tileSize)) // Close makes it fail.
			}
		}()
		time.Sleep(2 * time.Minute)
		require.ErrorContains(t, h.Close(), "has not returned")
		options := h.options
		options.BodyDirectories = options.BodyDirectories[1:]
		successor, err := Open(options)
		require.NoError(t, err)
		require.NoError(t, successor.Close())

		resume()
		synctest.Wait()
		h.open(h.disk)
		h.requireStored(items...)
	})
}

// startScrubOnHungDisk returns a channel that is closed when a scrub pass has ended, which is repeated after errors.
func (h *harness) startScrubOnHungDisk() (finished <-chan struct{}, resume func()) {
	h.applyObjects(30, tileSize)
	time.Sleep(time.Second) // The first check of the disk writes its generation.
	isHung, resume := h.hangFromOperation(selectOperation(errorfs.OpFileReadAt, ".body"))
	finished = startTask(func() {
		for h.Err() == nil {
			if progress, _ := h.ScrubNext(background, 1<<30); progress.PassComplete {
				return
			}
		}
	})
	time.Sleep(time.Second)
	require.True(h.t, isHung.Load())
	return finished, resume
}

func requireClosedWithin(t require.TestingT, finished <-chan struct{}, timeout time.Duration) {
	select {
	case <-finished:
	case <-time.After(timeout):
		require.Fail(t, "the task has not ended", "timeout: %s", timeout)
	}
}

func TestScrubLeavesAHungDiskThatHasBeenUnmounted(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		finished, resume := h.startScrubOnHungDisk()
		defer resume()
		defer h.blockOperations(func(operation errorfs.Op) bool { return strings.HasPrefix(operation.Path, "/disk0") })()
		h.bodies.MeasureAllSpace()
		deadline := time.Now().Add(time.Minute)
		requireClosedWithin(t, finished, time.Minute)
		time.Sleep(time.Until(deadline))
		h.requireStates(replica.DiskMissing, replica.DiskOK, replica.DiskOK)
	})
}

func TestScrubLeavesADiskOnWhichOnlyReadsHang(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		finished, resume := h.startScrubOnHungDisk()
		h.inject(nil) // Only the running read hangs.
		requireClosedWithin(t, finished, 10*time.Minute)
		resume()
		requireClosedWithin(t, finished, time.Minute)
	})
}

// An error that ends a hang comes after the unmount, so only the next one makes the disk fail.
func TestDiskWhoseWritesFailAfterAHangStaysUnmounted(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		h.applyObjects(30, tileSize)
		var isHung atomic.Bool
		resumed := make(chan struct{})
		time.AfterFunc(5*time.Minute, func() { close(resumed) })
		h.inject(func(operation errorfs.Op) error {
			isFailing := isOnDisk0(operation) && isBodySync(operation)
			isHung.CompareAndSwap(false, isFailing)
			if isHung.Load() && strings.HasPrefix(operation.Path, "/disk0") {
				<-resumed
			}
			if isFailing {
				return syscall.EIO
			}
			return nil
		})
		added, finished := h.startTileWrites()
		time.Sleep(time.Minute)
		h.bodies.MeasureAllSpace()
		time.Sleep(time.Minute)
		h.requireStates(replica.DiskMissing, replica.DiskOK, replica.DiskOK)
		requireClosedWithin(t, finished, time.Hour)
		time.Sleep(5 * time.Minute)
		for index := range uint64(12) {
			added = append(added, makeObject(fmt.Sprint("olater", index), 200+index, tileSize))
		}
		h.apply(added...)
		time.Sleep(5 * time.Minute)
		h.requireStates(replica.DiskFailed, replica.DiskOK, replica.DiskOK)
		h.requireStored(added...)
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
		added, finished := h.startTileWrites()
		<-finished
		items = append(items, added...)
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
		added, finished := h.startTileWrites()
		<-finished
		items = append(items, added...)
		time.Sleep(15 * time.Minute)
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
		h.requireStored(items...)
	})
}
