package store

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/datadir"
)

// setAvailableBytes releases the spare files, and reports freeBytes of a large disk.
// Writes do not reduce that number, so no spare file is allocated again.
func (h *harness) setAvailableBytes(freeBytes int64) {
	h.inject(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFilePreallocate {
			return syscall.ENOSPC
		}
		return nil
	})
	for isLeft := true; isLeft; {
		isLeft = h.directory.ReleaseSpareFile()
	}
	h.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(freeBytes), TotalBytes: 1 << 40})
}

func (h *harness) applyRequest(request replica.ApplyRequest, item replica.Item) replica.ApplyOutcome {
	request.Items = []replica.Item{item}
	reply, err := h.Apply(background, &request)
	require.NoError(h.t, err)
	return reply.Results[0].Outcome
}

func TestWritesAreRefusedInOrderAsSpaceRunsOut(t *testing.T) {
	runStoreTest(t, Options{MaxLogBodyBytes: 16 << 10}, func(t *testing.T, h *harness) {
		h.apply(makeObject("otile0", 1, 20_000), makeObject("otile1", 1, 20_000), makeObject("otile2", 1, 20_000))
		h.setAvailableBytes(0)
		limits, client, writeBack := h.directory.MeasureSpace(), replica.ApplyRequest{}, replica.ApplyRequest{WriteBack: true}
		for level, freeBytes := range []int64{1 << 30, limits.FloorBytes, limits.MinimumBytes - 1} {
			getKey := func(name string) string { return fmt.Sprint(name, level) }
			h.setAvailableBytes(1 << 30)
			require.Equal(t, replica.Stored, h.applyRequest(writeBack, makeObject(getKey("ostored"), 1, 1000)))
			h.setAvailableBytes(freeBytes)
			for _, write := range []struct {
				request   replica.ApplyRequest
				item      replica.Item
				refusedAt int
			}{
				{client, makeObject(getKey("onew"), 2, 10), 0},
				{client, makeBlobObject(getKey("oblob"), 2, record.Blob{Size: 1}), 0},
				{writeBack, makeObject(getKey("oread"), 3, 1000), 1},
				{client, makeObject(getKey("bucket"), 4, 10), 1},
				{client, makeTombstone(getKey("oabsent"), 5), 2},
				{client, makeTombstone(getKey("ostored"), 6), 2},
				{client, makeTombstone(getKey("otile"), 7), 3},
			} {
				expected := replica.Stored
				if level >= write.refusedAt {
					expected = replica.NoSpace
				}
				require.Equal(t, expected, h.applyRequest(write.request, write.item), "key %s", write.item.Key)
			}
			require.NoError(t, h.BeginIncarnation(uint64(2+level)))
		}
	})
}

// TestWritesAreRefusedInOrderAsSpaceRunsOut has no level between the floor and the minimum.
func TestDeletesAreRefusedOnlyBelowTheirLimit(t *testing.T) {
	const marginBytes = 256 << 10
	runStoreTest(t, Options{MaxLogBodyBytes: 16 << 10}, func(t *testing.T, h *harness) {
		h.apply(makeObject("osmall", 1, 1000), makeBlobObject("oscan", 1, h.writeBlob(1, 20_000)))
		h.setAvailableBytes(0)
		limits := h.directory.MeasureSpace()
		require.Less(t, limits.DeleteBytes+marginBytes, limits.FloorBytes)
		h.setAvailableBytes(limits.DeleteBytes + marginBytes)
		require.Equal(t, replica.Stored, h.apply(makeTombstone("oabsent", 2)).Outcome)
		require.Equal(t, replica.Stored, h.apply(makeTombstone("osmall", 2)).Outcome)
		h.setAvailableBytes(limits.DeleteBytes - marginBytes)
		_, err := h.tryApply(makeTombstone("orefused", 3))
		require.ErrorContains(t, err, "deletes wait for its compaction")
		h.setAvailableBytes(0)
		require.Equal(t, replica.Stored, h.apply(makeTombstone("oscan", 4)).Outcome)
	})
}

func TestExpiryIntentIsStoredBelowTheFloor(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.setAvailableBytes(0)
		h.setAvailableBytes(h.directory.MeasureSpace().DeleteBytes - 256<<10)
		require.Equal(t, replica.NoSpace, h.apply(makeObject("bucket", 1, 10)).Outcome)
		require.Equal(t, replica.Stored, h.apply(makeObject(string(record.IntentKeySpace)+"batch", 2, 10)).Outcome)
	})
}

func TestBlobWriteBackUsesTheReserveOnlyIfItFits(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.setAvailableBytes(0)
		h.setAvailableBytes(h.directory.MeasureSpace().FloorBytes + 3<<20)
		writeBack := replica.ApplyRequest{WriteBack: true}
		small := record.Blob{ID: record.BlobID{1}, Size: 2 << 20}
		large := record.Blob{ID: record.BlobID{2}, Size: 4 << 20}
		require.Equal(t, replica.NoSpace, h.applyRequest(writeBack, makeBlobObject("olarge", 1, large)))
		chunk := &replica.WriteBlobRequest{ID: large.ID, Data: make([]byte, replica.BlobChunkSize)}
		_, err := h.WriteBlob(background, chunk)
		require.ErrorIs(t, err, replica.ErrDiskFull)

		require.Equal(t, replica.BlobsMissing, h.applyRequest(writeBack, makeBlobObject("osmall", 2, small)))
		h.writeBlob(1, small.Size)
		require.Equal(t, replica.Stored, h.applyRequest(writeBack, makeBlobObject("osmall", 2, small)))
	})
}

func TestSuspectMarksLeaveTheFloorToDeletes(t *testing.T) {
	runStoreTest(t, Options{MemTableBytes: 8 << 20}, func(t *testing.T, h *harness) {
		h.setAvailableBytes(0)
		h.setAvailableBytes(h.directory.MeasureSpace().FloorBytes)
		var writes []record.KeyVersion
		for index := range maxMarksBelowFloor + 1 {
			writes = append(writes, record.KeyVersion{Key: fmt.Sprint("o", index), Version: makeVersion(1)})
		}
		require.NoError(t, h.MarkSuspect(writes[1:]))
		require.ErrorIs(t, h.MarkSuspect(writes[:1]), replica.ErrDiskFull)
		h.setAvailableBytes(1 << 30)
		require.NoError(t, h.MarkSuspect(writes[:1]))
	})
}

// A quota refuses writes although the file system reports free space.
func TestSpareSpaceLetsDeletesProceedUnderAQuota(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.apply(makeObject("o", 1, 20_000))
		spareCount := len(h.listFiles(datadir.SparesName, ""))
		h.inject(func(operation errorfs.Op) error {
			isAtQuota := operation.Kind == errorfs.OpFileWriteAt && h.directory.GetSpareFileCount() == int64(spareCount)
			if isAtQuota || operation.Kind == errorfs.OpFilePreallocate {
				return syscall.EDQUOT
			}
			return nil
		})
		require.Equal(t, replica.Stored, h.apply(makeTombstone("o", 2)).Outcome)
		time.Sleep(time.Minute)
		require.Equal(t, replica.NoSpace, h.apply(makeObject("onew", 3, 1000)).Outcome)
		require.EqualValues(t, 1, h.GetMetrics().DeletedSegments)
		synctest.Wait() // An attempt to replace the spare file has removed it again.
		require.Len(t, h.listFiles(datadir.SparesName, ""), spareCount-1)

		h.inject(nil)
		time.Sleep(2 * datadir.NoSpaceBackoff)
		require.Len(t, h.listFiles(datadir.SparesName, ""), spareCount)
		require.Equal(t, replica.Stored, h.apply(makeObject("onew", 3, 1000)).Outcome)
	})
}

func TestCompactionDoesNotStartACopyThatCannotFit(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(4, 3000)
		h.setAvailableBytes(0)
		h.setAvailableBytes(h.directory.MeasureSpace().MinimumBytes + 5000)
		h.apply(makeTombstone(items[0].Key, 200), makeTombstone(items[1].Key, 201))
		require.ErrorIs(t, h.Compact(background), replica.ErrDiskFull)
		require.Zero(t, h.GetMetrics().RelocatedBytes)

		h.setAvailableBytes(h.directory.MeasureSpace().MinimumBytes + 20_000)
		require.NoError(t, h.Compact(background))
		require.EqualValues(t, 6000, h.GetMetrics().RelocatedBytes)
		h.requireStored(items[2], items[3])
	})
}
