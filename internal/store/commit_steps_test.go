package store

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

const scanPartCount = 1000

// applyLongKeyScans stores count objects whose references take about 1 MiB each, and returns their tombstones.
func (h *harness) applyLongKeyScans(blob record.Blob, count int) (tombstones []replica.Item) {
	for index := range uint64(count) {
		key := fmt.Sprintf("o%01000d", index)
		h.apply(makeBlobObject(key, 1+index, slices.Repeat([]record.Blob{blob}, scanPartCount)...))
		tombstones = append(tombstones, makeTombstone(key, 1000+index))
	}
	return tombstones
}

func (h *harness) requireReferenceCount(blob record.Blob, expected int) {
	keys, _, err := h.index.FindBlobReferences(blob.ID)
	require.NoError(h.t, err)
	require.Len(h.t, keys, expected)
}

func TestConcurrentDeletesOfScansAreDividedIntoBoundedCommits(t *testing.T) {
	runStoreTest(t, Options{MemTableBytes: 8 << 20, SegmentBytes: 64 << 20}, func(t *testing.T, h *harness) {
		blob := h.writeBlob(1, 10)
		tombstones := h.applyLongKeyScans(blob, 60)
		var deletes sync.WaitGroup
		for _, items := range append(slices.Collect(slices.Chunk(tombstones[50:], 1)), tombstones[:50]) {
			deletes.Go(func() {
				_, err := h.tryApply(items...)
				assert.NoError(t, err)
			})
		}
		deletes.Wait()
		deletedCount := 0
		require.NoError(t, h.log.ScanFrames(h.index.GetOverview().Position.Segment, 0, func(f *commitlog.Frame) error {
			referenceCount := 0
			for _, change := range f.Changes {
				referenceCount += len(change.Previous.Blobs)
			}
			deletedCount += referenceCount / scanPartCount
			require.LessOrEqual(t, referenceCount, 5*scanPartCount)
			return nil
		}))
		require.Len(t, tombstones, deletedCount)
		h.crash()
		h.requireStored(tombstones...)
		h.requireReferenceCount(blob, 0)
	})
}

func TestFailureOfALaterCommitKeepsTheBodiesOfAnEarlierOne(t *testing.T) {
	runStoreTest(t, Options{MemTableBytes: 8 << 20, SegmentBytes: 64 << 20, MaxLogBodyBytes: 1 << 10}, func(t *testing.T, h *harness) {
		blob, tile := h.writeBlob(1, 10), makeObject("otile", 500, 20_000)
		tombstones := h.applyLongKeyScans(blob, 6)
		frameCount := h.log.GetCounters().FrameCount
		h.inject(func(operation errorfs.Op) error {
			isLogWrite := operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, commitlog.SegmentSuffix)
			if isLogWrite && h.log.GetCounters().FrameCount > frameCount {
				return syscall.ENOSPC
			}
			return nil
		})
		_, err := h.tryApply(append([]replica.Item{tile}, tombstones...)...)
		require.ErrorIs(t, err, replica.ErrDiskFull)
		h.inject(nil)
		require.NoError(t, h.reclaimBodies(background))
		h.crash()
		h.requireStored(tile)
		h.requireReferenceCount(blob, 2)
	})
}

// Earlier releases wrote frames whose references exceed the 4 GiB of a Pebble batch.
func TestReplayDividesTheReferencesOfAnOversizedFrame(t *testing.T) {
	runStoreTest(t, Options{MemTableBytes: 8 << 20, SegmentBytes: 64 << 20}, func(t *testing.T, h *harness) {
		blob := h.writeBlob(1, 10)
		tombstones := h.applyLongKeyScans(blob, 71)[1:]
		require.NoError(t, h.Flush(background))
		require.Error(t, h.runInCommitter(background, func() error {
			end := h.index.GetOverview().Position
			f, err := h.log.BeginFrame(end, false)
			assert.NoError(t, err)
			for _, item := range tombstones {
				previous := (*schema.Entry)(h.lookup(item.Key)).GetSummary()
				f.Changes = append(f.Changes, schema.Change{Previous: previous, Next: schema.Entry{Entry: item.Entry}})
			}
			assert.NoError(t, h.log.Append(end, &f, new(make([]byte, commitlog.FrameHeaderSize))))
			return errClosed
		}))

		// Each flush of references creates two tables, so the first one is durable at the third.
		var tableCount atomic.Int64
		var interrupted atomic.Pointer[vfs.MemFS]
		disk := h.disk
		h.kill()
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && keyindex.IsTable(operation.Path) && tableCount.Add(1) == 3 {
				interrupted.Store(disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		})
		h.open(disk)
		require.NotNil(t, interrupted.Load(), "the replay wrote the frame as one batch")
		h.requireStored(tombstones...)
		h.requireReferenceCount(blob, 1)

		h.kill()
		h.open(interrupted.Load())
		h.requireStored(tombstones...)
		h.requireReferenceCount(blob, 1)
	})
}
