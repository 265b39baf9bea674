package store

import (
	"encoding/binary"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

func (h *harness) applyObjects(count, size int) (items []replica.Item) {
	for index := range count {
		items = append(items, makeObject(fmt.Sprintf("o%03d", index), uint64(1+index), size))
		h.apply(items[index])
	}
	return items
}

func (h *harness) listDamage() []record.KeyVersion {
	reply, err := h.ListDamage(background, &replica.ListDamageRequest{Limit: 1000})
	require.NoError(h.t, err)
	require.Len(h.t, reply.Keys, int(h.getStatus().DamagedCount))
	return reply.Keys
}

func TestCorruptBlockIsNeverServedAndIsRepaired(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		item := makeObject("o", 5, 3*schema.BlockSize)
		h.apply(item)
		require.NoError(t, h.Flush(background))
		h.corruptBody("o", schema.BlockSize+1)
		require.Len(t, h.verify().Problems, 1)
		data, err := h.readRange(h.lookup("o"), 10, 100)
		require.NoError(t, err)
		require.Equal(t, item.Body[10:110], data)
		_, err = h.read("o")
		require.ErrorIs(t, err, replica.ErrDamaged)

		h.crash()
		require.Equal(t, []record.KeyVersion{item.KeyVersion()}, h.listDamage())
		fetch, err := h.Fetch(background, &replica.FetchRequest{Keys: []string{"o"}})
		require.NoError(t, err)
		require.True(t, fetch.Items[0].Damaged)
		require.Nil(t, fetch.Items[0].Body)
		require.Equal(t, replica.Uncountable, h.apply(makeTombstone("o", 4)).Outcome)
		require.Equal(t, replica.ApplyResult{Changed: true}, h.apply(item))
		h.requireStored(item)
		require.Empty(t, h.listDamage())
	})
}

func TestMisdirectedReadFailsItsChecksum(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(2, 1000)
		misdirected := h.lookup(items[0].Key)
		misdirected.Location = h.lookup(items[1].Key).Location
		_, err := h.readStoredBody((*schema.Entry)(misdirected), 0, 1000, filecache.BufferedRead, new([]byte))
		require.ErrorIs(t, err, filesystem.ErrChecksum)
	})
}

func TestFlippedBitAnywhereInLogTailIsNeverSilent(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(3, 260)
		h.kill()
		original, witnessed, path := h.disk, h.options.Witness.Load(), h.listFiles(commitlog.DirectoryName, commitlog.SegmentSuffix)[0]
		for offset := int64(0); offset < h.index.GetOverview().Position.Offset; offset += 3 {
			copied := &harness{Store: h.Store, t: t, disk: original, options: h.options, faults: h.faults}
			copied.disk = copied.cloneDisk()
			copied.flipBit(path, offset)
			h.options.Witness.Store(witnessed)
			copied.open(copied.disk)
			var intactCount int
			for _, item := range items {
				if body, err := copied.read(item.Key); err != nil {
					require.ErrorIs(t, err, replica.ErrDamaged)
				} else if copied.lookup(item.Key).IsLive() {
					require.Equal(t, item.Body, body)
					intactCount++
				} else {
					require.False(t, copied.GetHeader().Voting, "offset %d", offset)
					require.Equal(t, item.Key != items[2].Key, copied.GetHeader().Stale, "offset %d", offset)
				}
			}
			require.GreaterOrEqual(t, intactCount, 2, "offset %d", offset)
			require.NoError(t, copied.Close())
		}
	})
}

func TestGapInLogMakesDiskStaleUntilCleared(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.apply(makeObject("o", 1, 1000))
		position := h.index.GetOverview().Position
		h.apply(makeObject("o", 2, 1000))
		h.apply(makeObject("o", 3, 1000))
		h.flipBit(h.log.GetSegmentPath(position.Segment), position.Offset)
		h.flipBit(h.log.GetMirrorPath(position.Commit+1), 0)
		for range 2 {
			h.crash()
			require.True(t, h.getStatus().IndexRebuilt)
			require.Error(t, h.StartVoting(1))
			h.requireStored(makeObject("o", 3, 1000))
			require.Empty(t, h.verify().Problems)
		}
		require.NoError(t, h.ClearStale(record.Epoch{}))
		h.vote()
		h.crash()
		require.True(t, h.GetHeader().Voting)
	})
}

func TestCorruptIndexIsRebuiltAndNotStale(t *testing.T) {
	for name, corrupt := range map[string]func(h *harness){
		"data block":    func(h *harness) { h.flipBit(h.listFiles(keyindex.DirectoryName, ".sst")[0], 100) },
		"footer":        func(h *harness) { h.flipBit(h.listFiles(keyindex.DirectoryName, ".sst")[0], -3) },
		"missing table": func(h *harness) { require.NoError(h.t, h.disk.Remove(h.listFiles(keyindex.DirectoryName, ".sst")[0])) },
	} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, Options{MemTableBytes: 1 << 20, SegmentBytes: 1 << 20}, func(t *testing.T, h *harness) {
				items := h.applyObjects(300, 300)
				blob := h.writeBlob(1, 100)
				require.NoError(t, h.Close())
				corrupt(h)
				h.open(h.disk)
				for _, item := range items {
					var found replica.LocalEntry
					if err := h.Lookup(item.Key, &found); err != nil {
						require.ErrorIs(t, err, replica.ErrFailed)
						require.ErrorIs(t, h.Err(), ErrReopen)
						h.restart()
					} else {
						require.Equal(t, item.Version, found.Version)
					}
				}
				h.requireStored(items...)
				status := h.getStatus()
				require.False(t, status.IndexRebuilt || status.Stale || status.DataLost || status.Voting)
				require.EqualValues(t, 1, status.Incarnation)
				require.Empty(t, h.verify().Problems)
				time.Sleep(2 * time.Hour)
				require.Equal(t, replica.Stored, h.apply(makeBlobObject("oblob", 1000, blob)).Outcome)
			})
		})
	}
}

func TestFlippedBitInAnyIndexFileLosesNothing(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(20, 100)
		require.NoError(t, h.Compact(background))
		require.NoError(t, filesystem.SyncDirectory(h.fs, h.directory.GetPath(commitlog.DirectoryName)))
		items = append(items, makeObject("olast", 100, 1000))
		h.apply(items[20])
		require.NoError(t, h.Close())
		h.disk = h.cloneDisk()
		original, witnessed := h.disk, h.options.Witness.Load()
		var rebuildCount int
		for _, path := range h.listFiles(keyindex.DirectoryName, "") {
			h.disk = original
			for offset, size := 0, len(h.readFile(path)); offset < size; offset += 1 + size/40 {
				h.disk = original.CrashClone(vfs.CrashCloneCfg{})
				h.flipBit(path, int64(offset))
				h.options.Witness.Store(witnessed)
				h.open(h.disk)
				synctest.Wait() // Pebble reads tables in the background, which can stop the store.
				for _, item := range items {
					var found replica.LocalEntry
					if err := h.Lookup(item.Key, &found); err != nil {
						require.ErrorIs(t, err, ErrReopen)
						h.restart()
					}
					require.True(t, h.lookup(item.Key).IsLive(), "%s at offset %d", path, offset)
					h.requireStored(item)
				}
				require.False(t, h.GetHeader().Stale, "%s at offset %d", path, offset)
				if !h.GetHeader().Voting {
					rebuildCount++
				}
				require.NoError(t, h.Close())
			}
		}
		require.NotZero(t, rebuildCount)
	})
}

func TestLostSegmentMarksItsKeys(t *testing.T) {
	for _, lostIndex := range []int{0, 29} {
		for _, truncate := range []bool{false, true} {
			for _, restart := range []bool{false, true} {
				t.Run(fmt.Sprintf("key=%d,truncate=%t,restart=%t", lostIndex, truncate, restart), func(t *testing.T) {
					runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
						items := h.applyObjects(30, 3000)
						require.NoError(t, h.Flush(background))
						lost := h.lookup(items[lostIndex].Key).Location
						var expected []record.KeyVersion
						for _, item := range items {
							if location := h.lookup(item.Key).Location; location.File == lost.File && (!truncate || location.Offset >= lost.Offset) {
								expected = append(expected, item.KeyVersion())
							}
						}
						if path := h.log.GetSegmentPath(lost.File); truncate {
							h.replaceFile(path, h.readFile(path)[:lost.Offset+10])
						} else {
							require.NoError(t, h.disk.Remove(path))
						}
						if restart {
							h.restart()
							time.Sleep(time.Second)
						} else {
							time.Sleep(time.Minute + time.Second)
						}
						require.Equal(t, expected, h.listDamage())
						h.apply(items...)
						require.NoError(t, h.Compact(background))
						h.crash()
						h.requireStored(items...)
						require.True(t, h.GetHeader().Voting)
					})
				})
			}
		}
	}
}

func TestScrubFindsRotAndResumesAfterRestart(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(30, 3000)
		blob := h.writeBlob(1, 3*replica.BlobChunkSize)
		large := makeBlobObject("oz", 100, blob)
		h.apply(large)
		h.corruptBody(items[20].Key, 5)
		h.flipBit(h.findBlobPath(blob.ID), -500)
		first, err := h.ScrubNext(background, 10_000)
		require.NoError(t, err)
		h.crash()
		second, err := h.ScrubNext(background, 10_000)
		require.NoError(t, err)
		require.Equal(t, first.PassBytes+second.StepBytes, second.PassBytes)
		require.Empty(t, h.listDamage())
		h.scrub()
		require.Equal(t, []record.KeyVersion{items[20].KeyVersion(), large.KeyVersion()}, h.listDamage())
	})
}

func TestScrubCorrectsWrongDigest(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.applyObjects(50, 10)
		expected := h.getStatus().Digest
		start := h.index.GetOverview().FindRun(makeVersion(25)).Start
		runKey := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("w"), start.Time), start.Writer)
		h.editIndex(func(db *pebble.DB) error {
			return db.Set(runKey, wire.Append(nil, &record.Digest{Count: 3}), pebble.NoSync)
		})
		h.open(h.disk)
		require.Len(t, h.verify().Problems, 1)
		h.scrub()
		require.Equal(t, expected, h.getStatus().Digest)
	})
}

func TestCompactionKeepsDamagedBodyAndFindsBodiesOfDamagedFrames(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		hidden, damaged := makeObject("ohidden", 1, 1000), makeObject("odamaged", 2, 1000)
		h.apply(hidden)
		h.apply(damaged, makeObject("odead", 3, 20_000))
		h.apply(makeTombstone("odead", 4))
		location := h.lookup(hidden.Key).Location
		h.flipBit(h.log.GetSegmentPath(location.File), location.Offset-1)
		h.corruptBody(damaged.Key, 0)
		require.NoError(t, h.Compact(background))
		require.Equal(t, []record.KeyVersion{damaged.KeyVersion()}, h.listDamage())
		require.Zero(t, h.GetMetrics().DeletedSegments)
		h.apply(damaged)
		require.NoError(t, h.Compact(background))
		require.EqualValues(t, 1, h.GetMetrics().DeletedSegments)
		h.requireStored(hidden, damaged)
	})
}

func TestSuspectAndRevert(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		older, lost := makeObject("o", 1, 1000), makeObject("o", 5, 1000)
		revert := func(replacement *replica.Item) replica.ApplyResult {
			result, err := h.Revert(replica.Origin{}, lost.KeyVersion(), replacement)
			require.NoError(t, err)
			return result
		}
		require.NoError(t, h.MarkSuspect([]record.KeyVersion{lost.KeyVersion()}))
		page, err := h.List(background, &replica.ListRequest{Prefix: "o", Limit: 1, Known: &record.Digest{}})
		require.NoError(t, err)
		require.Equal(t, []replica.Entry{{Record: record.Record{Key: "o"}, Suspect: lost.Version}}, page.Entries)
		require.Equal(t, replica.ApplyResult{Outcome: replica.Uncountable, Changed: true}, h.apply(older))
		h.crash()
		require.Equal(t, []record.KeyVersion{lost.KeyVersion()}, h.listDamage())
		require.True(t, revert(nil).Changed)
		h.requireStored(older)

		h.apply(lost)
		require.False(t, revert(&older).Changed, "an intact record must stay")
		h.corruptBody("o", 0)
		h.scrub()
		withMissingBlob := makeBlobObject("o", 2, record.Blob{Size: 1})
		require.Equal(t, replica.BlobsMissing, revert(&withMissingBlob).Outcome)
		require.Equal(t, lost.Version, h.lookup("o").Version)
		older.Committed = true
		require.Equal(t, replica.ApplyResult{Changed: true}, revert(&older))
		h.crash()
		h.requireStored(older)
		require.Empty(t, h.verify().Problems)
	})
}

func TestOfflineToolsIncludeLogTailAndModifyNothing(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		first, second := h.writeBlob(1, replica.BlobChunkSize+5), h.writeBlob(2, 7)
		h.apply(makeObject("oa", 1, 1000), makeObject("odeleted", 2, 10), makeObject("x", 3, 10))
		require.NoError(t, h.Flush(background))
		h.apply(makeBlobObject("ob", 4, first, second), makeTombstone("odeleted", 5))
		options := Options{FS: h.disk, Directory: "/data"}
		_, err := Verify(background, options)
		require.ErrorContains(t, err, "another process")
		digest := h.getStatus().Digest
		h.kill()
		synctest.Wait()
		before, contents := h.disk.String(), map[string][]byte{}
		walk := func() error {
			return Walk(background, options, "o", func(r *record.Record, content io.Reader) (err error) {
				contents[r.Key], err = io.ReadAll(content)
				return err
			})
		}
		require.NoError(t, walk())
		require.Equal(t, map[string][]byte{"oa": makeBytes(1, 1000), "ob": append(getBlobContent(first), getBlobContent(second)...)}, contents)
		report, err := Verify(background, options)
		require.NoError(t, err)
		require.Equal(t, VerifyReport{RecordCount: 4, ObjectCount: 2, TombstoneCount: 1, Digest: digest, VerifiedBytes: 1022 + replica.BlobChunkSize}, report)
		require.Equal(t, before, h.disk.String())

		h.flipBit(h.findBlobPath(second.ID), 0)
		require.ErrorIs(t, walk(), replica.ErrDamaged)
		require.Equal(t, 1, h.verify().ProblemCount)
		h.flipBit(h.listFiles(keyindex.DirectoryName, ".sst")[0], 20)
		require.Contains(t, h.verify().Problems[0], "index is corrupt")
	})
}

func TestOpenDoesNotWaitForTheSearchOfALostSegment(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(30, 3000)
		lostPath := h.log.GetSegmentPath(h.lookup(items[0].Key).Location.File)
		require.NoError(t, h.Close())
		require.NoError(t, h.disk.Remove(lostPath))
		h.inject(func(operation errorfs.Op) error {
			if operation.Path == lostPath {
				time.Sleep(time.Second)
			}
			return nil
		})
		started := time.Now()
		h.open(h.disk)
		require.Zero(t, time.Since(started))
		require.True(t, h.GetHeader().Voting)
		_, err := h.read(items[0].Key)
		require.ErrorIs(t, err, replica.ErrDamaged)
	})
}
