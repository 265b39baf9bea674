package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
)

// A copy-on-write file system can report a lack of space only in the sync.
func TestStoreOutlastsALogSyncThatLacksSpace(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(3, 1000)
		var hasFailed atomic.Bool
		h.inject(func(operation errorfs.Op) error {
			if isLogSync(operation) && !hasFailed.Swap(true) {
				return syscall.ENOSPC
			}
			return nil
		})
		_, _ = h.tryApply(makeObject("orefused", 100, 1000))
		require.True(t, hasFailed.Load())
		time.Sleep(time.Minute)
		_, err := h.tryApply(makeObject("olater", 101, 1000))
		require.NoError(t, err)
		h.kill()
		h.open(h.disk)
		h.requireStored(items...)
	})
}

func TestStoreOutlastsSyncsThatLackSpaceForAMinute(t *testing.T) {
	for _, pathPart := range []string{commitlog.SegmentSuffix, ".sst", "index/MANIFEST-", ".partial"} {
		t.Run(pathPart, func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				var failureCount, writeCount atomic.Int64
				deadline := time.Now().Add(time.Minute)
				h.inject(func(operation errorfs.Op) error {
					switch {
					case !strings.Contains(operation.Path, pathPart):
					case operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt:
						writeCount.Add(1)
					case isSync(operation) && time.Now().Before(deadline):
						assert.Positive(t, writeCount.Swap(0), "a failed sync of %s has only been repeated", operation.Path)
						failureCount.Add(1)
						return syscall.ENOSPC
					}
					return nil
				})
				tile, blob := makeObject("otile", 1, 1000), record.Blob{ID: record.BlobID{1}, Size: 3000}
				_, err := h.WriteBlob(background, &replica.WriteBlobRequest{ID: blob.ID, Last: true, Data: getBlobContent(blob)})
				if pathPart == ".partial" {
					require.ErrorIs(t, err, replica.ErrDiskFull)
					time.Sleep(time.Minute)
				}
				require.Equal(t, replica.Stored, h.apply(tile).Outcome)
				require.NoError(t, h.Flush(background))
				require.Positive(t, failureCount.Load())

				time.Sleep(time.Minute)
				scan := makeBlobObject("oscan", 2, h.writeBlob(1, blob.Size))
				require.Equal(t, replica.Stored, h.apply(scan).Outcome)
				h.crash()
				h.requireStored(tile)
				h.requireContent(scan, getBlobContent(blob))
			})
		})
	}
}
