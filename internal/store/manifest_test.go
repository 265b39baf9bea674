package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

// listEntries returns the whole index, without the locations that compaction changes.
func (h *harness) listEntries() (entries []replica.Entry) {
	require.NoError(h.t, h.index.ScanEntries("", func(e *schema.Entry) error {
		entries = append(entries, e.Entry)
		return nil
	}))
	return entries
}

func (h *harness) rebuildIndex() {
	h.kill()
	h.replaceFile(h.directory.GetPath(keyindex.RebuildName), nil)
	h.open(h.disk)
}

func (h *harness) requireCompleteRebuild() {
	entries, incarnation := h.listEntries(), h.GetHeader().Incarnation
	h.rebuildIndex()
	require.Equal(h.t, entries, h.listEntries())
	require.Equal(h.t, incarnation, h.GetHeader().Incarnation)
	require.False(h.t, h.GetHeader().Stale)
}

// applyEveryKind writes one record of each kind, and changes some without a new body.
func (h *harness) applyEveryKind() {
	reproposed, tentative := makeObject("oreproposed", 204, 1000), makeObject("otentative", 205, 1000)
	h.apply(makeObject("oinline", 200, 10), makeObject("oempty", 201, 0), makeTombstone("odeleted", 202),
		makeBlobObject("oblob", 203, h.writeBlob(1, 100)), reproposed, tentative)
	h.sealAndFill(1)
	reproposed.Record = reproposed.Repropose(makeVersion(206))
	require.True(h.t, h.apply(reproposed).Changed)
	require.NoError(h.t, h.SetTentative(background, []record.KeyVersion{tentative.KeyVersion()}, true))
	h.sealAndFill(2)
}

// sealAndFill makes the current segment mostly dead, and starts another.
func (h *harness) sealAndFill(number uint64) {
	key := fmt.Sprint("ofiller", number)
	h.apply(makeObject(key, 300, 20_000))
	h.apply(makeTombstone(key, 301))
	require.NoError(h.t, h.sealSegment(background))
}

func TestRebuildAfterCompactionHasEveryKindOfRecord(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.applyObjects(40, 3000)
		require.NoError(t, h.sealSegment(background))
		h.applyEveryKind()
		require.NoError(t, h.Compact(background))
		require.GreaterOrEqual(t, h.GetMetrics().DeletedSegments, uint64(2))
		h.requireCompleteRebuild()
		require.False(t, h.getStatus().DataLost)
		require.Empty(t, h.verify().Problems)
	})
}

// The segment with the deleted object stays, and those with its tombstone and purge go.
func TestRebuildDoesNotRestorePurgedRecord(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(20, 3000)
		tombstone, segment := makeTombstone(items[0].Key, 200), h.lookup(items[0].Key).Location.File
		require.NoError(t, h.sealSegment(background))
		h.apply(tombstone)
		h.purge(tombstone)
		for round := range uint64(30) { // The first rounds copy the purge, and a later one drops it.
			h.sealAndFill(round)
			h.purge(makeTombstone(fmt.Sprint("ofiller", round), 301))
			require.NoError(t, h.Compact(background))
			h.requireCompleteRebuild()
			h.vote()
		}
		require.Contains(t, h.listFiles(commitlog.DirectoryName, commitlog.SegmentSuffix), h.log.GetSegmentPath(segment))
		require.True(t, h.log.Segments.Get(segment).IsRetired)
		h.requireStored(items[1:]...)
		require.Empty(t, h.verify().Problems)
	})
}

func TestRebuildNoticesEachLostSegmentUntilTheLogIsRewritten(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.applyObjects(30, 3000)
		require.NoError(t, h.sealSegment(background))
		h.applyEveryKind()
		require.NoError(t, h.Compact(background))
		h.apply(makeObject("olast", 400, 10))
		require.NotZero(t, h.GetMetrics().DeletedSegments)
		require.NoError(t, filesystem.SyncDirectory(h.fs, h.directory.GetPath(commitlog.DirectoryName)))
		require.NoError(t, h.Close())
		original, paths := h.cloneDisk(), h.listFiles(commitlog.DirectoryName, commitlog.SegmentSuffix)
		for _, path := range append(paths, h.directory.GetPath(commitlog.ManifestName)) {
			remove := func() { require.NoError(t, h.disk.Remove(path)) }
			for _, damage := range []func(){remove, func() { h.flipBit(path, 8) }} {
				h.kill()
				h.disk = original.CrashClone(vfs.CrashCloneCfg{})
				damage()
				h.rebuildIndex()
				require.True(t, h.getStatus().DataLost, path)
			}

			// With the index intact, the loss of the same file is repaired.
			h.kill()
			h.disk = original.CrashClone(vfs.CrashCloneCfg{})
			remove()
			h.open(h.disk)
			time.Sleep(time.Minute)
			h.requireCompleteRebuild()
		}
	})
}

func TestPowerLossDuringRewriteKeepsTheLogComplete(t *testing.T) {
	runStoreTest(t, Options{MemTableBytes: 1 << 20, RunLength: 256}, func(t *testing.T, h *harness) {
		for round := range uint64(3) {
			var items []replica.Item
			for index := range uint64(maxDecisionBatch + 100) {
				items = append(items, makeObject(fmt.Sprint("o", index), 1+10_000*round+index, 10))
			}
			h.apply(items...)
		}
		tombstone := makeTombstone("o0", 50_000)
		h.apply(tombstone)
		h.purge(tombstone)
		expected, getImages := h.listEntries(), h.collectImagesAtSyncs()
		require.NoError(t, h.Compact(background))
		require.NotZero(t, h.GetMetrics().DeletedSegments)
		h.kill()
		for _, image := range getImages() {
			h.disk = image
			h.rebuildIndex()
			require.Equal(t, expected, h.listEntries())
			require.False(t, h.GetHeader().Stale)
		}
	})
}

// collectImagesAtSyncs copies the durable files before each sync, until the result is called.
func (h *harness) collectImagesAtSyncs() (getImages func() []*vfs.MemFS) {
	var mutex sync.Mutex
	var images []*vfs.MemFS
	h.inject(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isSync(operation) && !strings.Contains(operation.Path, datadir.SparesName) {
			images = append(images, h.cloneDisk())
		}
		return nil
	})
	return func() []*vfs.MemFS {
		h.inject(nil)
		// A compaction can still be in the injector.
		mutex.Lock()
		defer mutex.Unlock()
		require.Greater(h.t, len(images), 8)
		return images
	}
}

func TestPowerLossDuringRebuildLosesNothing(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.applyObjects(300, 100)
		h.applyEveryKind()
		require.NoError(t, h.Compact(background))
		expected := h.listEntries()
		h.kill()
		h.replaceFile(h.directory.GetPath(keyindex.RebuildName), nil)
		getImages := h.collectImagesAtSyncs()
		h.open(h.disk)
		h.kill()
		for _, image := range getImages() {
			h.open(image)
			require.Equal(t, expected, h.listEntries())
			require.False(t, h.GetHeader().Stale)
			h.kill()
		}
	})
}

// Tiny bodies are the worst case, because decisions are all that the log then holds.
func TestLogOfTinyObjectsHasBoundedSizeAndCopies(t *testing.T) {
	const keyCount, batchSize, batchCount = 4000, 100, 400
	runStoreTest(t, Options{MemTableBytes: 4 << 20, RunLength: 256}, func(t *testing.T, h *harness) {
		random := rand.New(rand.NewPCG(1, 1))
		var maxBytes int64
		for batch := range batchCount {
			var items []replica.Item
			for index := batch * batchSize; index < (batch+1)*batchSize; index++ {
				number := index
				if index >= keyCount {
					number = random.IntN(keyCount)
				}
				items = append(items, makeObject(fmt.Sprintf("o%07d", number), uint64(1+index), 16))
			}
			h.apply(items...)
			time.Sleep(5 * time.Second)
			maxBytes = max(maxBytes, h.log.Segments.GetTotalBytes())
		}
		copiedCount := h.copiedChangeCount.Load()
		liveBytes := keyCount * float64(h.GetMetrics().LogBytes) / float64(h.GetMetrics().Changes)
		t.Logf("%d writes, %d copies, and at most %.2f decisions per key in the log",
			batchSize*batchCount, copiedCount, float64(maxBytes)/liveBytes)
		require.LessOrEqual(t, copiedCount, uint64(batchSize*batchCount))
		// A rewrite ends with the live decisions, as many dead ones, and the new copies.
		require.Less(t, float64(maxBytes), 3.25*liveBytes)
		h.requireCompleteRebuild()
	})
}

func TestFullDiskFreesDeletedTinyObjectsAndThenWritesNothing(t *testing.T) {
	runStoreTest(t, Options{MemTableBytes: 4 << 20}, func(t *testing.T, h *harness) {
		h.applyObjects(50, 3000)
		var objects, tombstones []replica.Item
		for index := range uint64(1000) {
			key := fmt.Sprint("otiny", index)
			objects = append(objects, makeObject(key, 100+index, 250))
			tombstones = append(tombstones, makeTombstone(key, 2000+index))
		}
		h.apply(objects...)
		usedBytes := h.log.Segments.GetTotalBytes()
		h.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 30})
		h.apply(tombstones...)
		h.purge(tombstones...)
		time.Sleep(time.Minute)
		require.Less(t, h.log.Segments.GetTotalBytes(), usedBytes-250*1000)
		commitCount := h.GetMetrics().Commits
		time.Sleep(10 * time.Minute)
		require.Equal(t, commitCount, h.GetMetrics().Commits)
		h.requireCompleteRebuild()
	})
}
