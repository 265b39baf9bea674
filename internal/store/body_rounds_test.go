package store

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/internal/replica"
	"plenum/internal/store/schema"
	"plenum/test/prerequisite"
)

func TestSmallBodyDoesNotWaitForALargeOne(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		var syncCount atomic.Int32
		resume := h.blockOperations(func(operation errorfs.Op) bool { return isBodySync(operation) && syncCount.Add(1) == 1 })
		defer resume()
		large := makeObject("olarge", 100, 2<<20)
		go h.apply(large)
		synctest.Wait()
		h.requireStored(h.applyObjects(3, tileSize)...)
		require.True(t, h.lookup(large.Key).Version.IsZero())
		resume()
		synctest.Wait()
		h.requireStored(large)
	})
}

func TestBusyDiskIsNotMeasuredForEachBodyAndStillRefusesOnceItIsFull(t *testing.T) {
	for name, layout := range bodyDiskLayouts {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, layout.options, func(t *testing.T, h *harness) {
				full := new(sync.Map)
				h.kill()
				var measurementCount atomic.Int32
				h.options.FS = errorfs.Wrap(limitedFS{h.options.FS, full}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpGetDiskUsage {
						measurementCount.Add(1)
					}
					return nil
				}))
				var err error
				h.Store, err = Open(h.options)
				require.NoError(t, err)
				resume := h.blockOperations(isBodySync)
				defer resume()
				items := []replica.Item{makeObject("ofirst", 1, tileSize), makeObject("osecond", 2, tileSize)}
				for _, item := range items {
					synctest.Wait()
					measurementCount.Store(0)
					go h.apply(item)
					synctest.Wait()
				}
				require.Zero(t, measurementCount.Load())

				full.Store(layout.bodyPath, true)
				time.Sleep(11 * time.Millisecond)
				require.Equal(t, replica.NoSpace, h.apply(makeObject("orefused", 3, tileSize)).Outcome)
				resume()
				synctest.Wait()
				h.requireStored(items...)
			})
		})
	}
}

func TestBodyThatIsCanceledInTheQueueIsNeverWritten(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		resume := h.blockOperations(isBodySync)
		defer resume()
		items := []replica.Item{makeObject("ofirst", 1, tileSize), makeObject("olast", 3, tileSize)}
		ctx, cancel := context.WithCancel(background)
		go h.apply(items[0])
		synctest.Wait()
		go func() {
			_, err := h.Apply(ctx, &replica.ApplyRequest{Items: []replica.Item{makeObject("ocanceled", 2, tileSize)}})
			assert.ErrorIs(t, err, context.Canceled)
		}()
		synctest.Wait()
		go h.apply(items[1])
		synctest.Wait()
		cancel()
		synctest.Wait()
		resume()
		synctest.Wait()
		h.requireStored(items...)
		require.EqualValues(t, 2*schema.GetStoredSize(tileSize), h.GetMetrics().BodyBytesWritten)
		require.False(t, h.bodies.ListActivity()[0].IsWriting)
	})
}

var deviceFormats = map[string][]string{"ext4": {"mkfs.ext4", "-q", "-b", "4096"}, "XFS": {"mkfs.xfs", "-q"}}

func createFormattedDevice(t *testing.T, fileSystem string) *loopDevice {
	if _, err := exec.LookPath(deviceFormats[fileSystem][0]); err != nil {
		prerequisite.ReportMissing(t, "%v", err)
	}
	return createLoopDeviceWith(t, 2<<30, deviceFormats[fileSystem]...)
}

// Each reader fills the page cache up to the end of a file, while direct writes extend that file.
func TestAcknowledgedBodiesAreReadableAndOnTheDevice(t *testing.T) {
	const writerCount, writeCount, maxSizePower = 8, 12, 22
	for fileSystem := range deviceFormats {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			device := createFormattedDevice(t, fileSystem)
			h := device.openStore()
			items := make([]replica.Item, writerCount*writeCount)
			random := rand.New(rand.NewPCG(1, 2))
			for index := range items {
				items[index] = makeObject(fmt.Sprint("o", index), uint64(index+1), 16<<10+1+random.IntN(1<<random.IntN(maxSizePower+1)))
			}
			var writers sync.WaitGroup
			for first := range writerCount {
				writers.Go(func() {
					for _, item := range items[first*writeCount:][:writeCount] {
						_, err := h.tryApply(item)
						assert.NoError(t, err)
						found := h.lookup(item.Key)
						body, err := h.readBody((*schema.Entry)(found), 0, item.Size, new([]byte))
						assert.NoError(t, err)
						assert.True(t, bytes.Equal(item.Body, body), "body of %s", item.Key)
					}
				})
			}
			writers.Wait()

			// The image lacks what only the mounted file system has, as the device would after a power loss.
			imagePath := filepath.Join(t.TempDir(), "copy")
			runProgram(t, "cp", "--sparse=always", device.imagePath, imagePath)
			require.NoError(t, h.Close())
			device.unmount()
			device.imagePath = imagePath
			device.mount()
			device.openStore().requireStored(items...)
		})
	}
}

// getFlushCount returns the cache flushes that the loop device has completed.
func (d *loopDevice) getFlushCount() int {
	const flushField = 15 // See block/stat.rst in the documentation of Linux.
	var status unix.Stat_t
	require.NoError(d.t, unix.Stat(d.mountPath, &status))
	statistics, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(status.Dev), unix.Minor(status.Dev)))
	require.NoError(d.t, err)
	count, err := strconv.Atoi(strings.Fields(string(statistics))[flushField])
	require.NoError(d.t, err)
	return count
}

func TestBlobIsNotSyncedAfterEachChunk(t *testing.T) {
	const chunkCount = 64
	for fileSystem := range deviceFormats {
		t.Run(fileSystem, func(t *testing.T) {
			device := createFormattedDevice(t, fileSystem)
			h := device.openStore()
			earlierCount := device.getFlushCount()
			h.writeBlob(1, chunkCount*replica.BlobChunkSize)
			flushCount := device.getFlushCount() - earlierCount
			require.Positive(t, flushCount)
			require.Less(t, flushCount, chunkCount)
		})
	}
}
