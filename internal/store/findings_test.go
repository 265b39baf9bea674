package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
	"plenum/internal/wire"
)

// saveFindings verifies the closed store, and saves what that finds.
func (h *harness) saveFindings() Findings {
	options := Options{FS: h.disk, Directory: "/data"}.WithSmallSizes()
	report, err := Verify(background, options)
	require.NoError(h.t, err)
	require.NoError(h.t, report.Findings.Save(options))
	return report.Findings
}

func (h *harness) hasSavedFindings() bool { return len(h.listFiles("", FindingsName)) > 0 }

func TestStartMarksTheContentThatVerifyHasFoundDamaged(t *testing.T) {
	for name, options := range layouts {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, options, func(t *testing.T, h *harness) {
				intact, tile := h.applyObjects(5, tileSize), makeObject("otile", 100, tileSize)
				scan := makeBlobObject("oscan", 101, h.writeBlob(1, 3000), h.writeBlob(2, replica.BlobChunkSize+3000))
				h.apply(tile, scan)
				for index := range uint64(2) { // A start would repair the last two frames from their mirrors.
					h.apply(makeTombstone("olater", 200+index))
				}
				h.corruptBody(tile.Key, 100)
				h.flipBit(h.findBlobPath(scan.Blobs[1].ID), -100)
				require.NoError(t, h.Close())
				require.Equal(t, Findings{Keys: []string{scan.Key, tile.Key}}, h.saveFindings())

				h.open(h.disk)
				time.Sleep(time.Second)
				require.True(t, h.lookup(tile.Key).Damaged)
				require.True(t, h.lookup(scan.Key).Damaged)
				h.requireStored(intact...)
				require.False(t, h.hasSavedFindings())
				report := h.verify()
				require.True(t, report.Findings.IsEmpty(), "the store has recorded all damage")
			})
		})
	}
}

func TestFindingOnAnAbsentDiskIsCheckedWhenThatReturns(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		tile := makeObject("otile", 100, tileSize)
		h.apply(tile)
		h.corruptBody(tile.Key, 100)
		directory := h.disk.PathDir(h.getBodyPath(h.lookup(tile.Key).Location))
		require.NoError(t, h.Close())
		h.saveFindings()
		require.NoError(t, h.disk.Rename(directory, "/absent"))
		h.open(h.disk)
		time.Sleep(5 * time.Minute)
		require.True(t, h.hasSavedFindings())

		require.NoError(t, h.disk.Rename("/absent", directory))
		time.Sleep(3 * time.Minute)
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
		require.True(t, h.lookup(tile.Key).Damaged)
		require.False(t, h.hasSavedFindings())
	})
}

func TestStartRewritesTheLogThatVerifyHasFoundDamaged(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		items := h.applyObjects(5, tileSize)
		path := h.listFiles(commitlog.DirectoryName, commitlog.SegmentSuffix)[0]
		require.NoError(t, h.Close())
		h.flipBit(path, 5)
		require.Equal(t, Findings{IsLogDamaged: true}, h.saveFindings())

		h.open(h.disk)
		time.Sleep(time.Minute)
		require.False(t, h.hasSavedFindings())
		require.Empty(t, h.verify().Problems)
		h.requireCompleteRebuild()
		h.requireStored(items...)
	})
}

func TestStartRebuildsTheIndexThatVerifyHasFoundDamaged(t *testing.T) {
	// With these sizes the records share one table, which no compaction reads.
	runStoreTest(t, Options{MemTableBytes: 4 << 20, CacheBytes: 16 << 20, SegmentBytes: 4 << 20}, func(t *testing.T, h *harness) {
		var items []replica.Item
		for index := range uint64(300) {
			items = append(items, makeObject("o"+string(makeBytes(index, 8)), 1+index, 200))
		}
		h.apply(items...)
		require.NoError(t, h.Close())
		for _, path := range h.listFiles(keyindex.DirectoryName, ".sst") {
			if offset := bytes.Index(h.readFile(path), items[150].Body); offset >= 0 {
				h.flipBit(path, int64(offset))
			}
		}
		h.open(h.disk)
		time.Sleep(time.Second)
		require.NoError(t, h.Err(), "the start has read the corrupt block")
		h.kill()
		require.Equal(t, Findings{IsIndexDamaged: true}, h.saveFindings())

		h.open(h.disk)
		time.Sleep(time.Second)
		require.ErrorIs(t, h.Err(), ErrReopen)
		h.restart()
		time.Sleep(time.Minute)
		h.requireStored(items...)
		require.False(t, h.hasSavedFindings())
	})
}

func TestOutdatedOrMalformedFindingsChangeNothing(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		items := h.applyObjects(5, tileSize)
		h.apply(makeTombstone("odeleted", 100))
		outdated := wire.Append(nil, &Findings{IsLogDamaged: true, IsIndexDamaged: true, Keys: []string{"", "oabsent", "odeleted", items[0].Key}})
		for length := range len(outdated) + 1 {
			h.replaceFile(h.directory.GetPath(FindingsName), outdated[:length])
			h.restart()
			time.Sleep(time.Minute)
			require.NoError(t, h.Err())
			require.Zero(t, h.getStatus().DamagedCount)
			h.requireStored(items...)
		}
		require.False(t, h.hasSavedFindings())
	})
}

func FuzzFindings(f *testing.F) {
	f.Add(wire.Append(nil, &Findings{IsLogDamaged: true, Keys: []string{"oa", "ob"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var findings, decoded Findings
		if wire.Decode(data, &findings) == nil {
			require.NoError(t, wire.Decode(wire.Append(nil, &findings), &decoded))
			require.Equal(t, findings, decoded)
		}
	})
}
