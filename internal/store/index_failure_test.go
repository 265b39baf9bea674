package store

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
)

func TestCorruptIndexIsKeptOnlyIfTheLogIsIncomplete(t *testing.T) {
	for _, isComplete := range []bool{true, false} {
		t.Run(fmt.Sprint(isComplete), func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				for index := range uint64(40) {
					h.apply(makeObject(fmt.Sprint("o", index), 1+index, 3000))
				}
				require.NoError(t, h.Close())
				if !isComplete {
					require.NoError(t, h.disk.Remove(h.listFiles(commitlog.DirectoryName, commitlog.SegmentSuffix)[1]))
				}
				h.replaceFile(h.directory.GetPath(keyindex.RebuildName), nil)
				h.open(h.disk)
				require.Equal(t, !isComplete, h.hasCorruptIndexCopy())

				// Earlier releases kept the copy, and then ran out of space.
				require.NoError(t, h.disk.MkdirAll(h.directory.GetPath("index.corrupt"), 0o700))
				h.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
				h.restart()
				if isComplete {
					require.False(t, h.hasCorruptIndexCopy())
					require.EqualValues(t, 40, h.getStatus().ObjectCount)
				}
			})
		})
	}
}

func (h *harness) hasCorruptIndexCopy() bool {
	_, err := h.disk.Stat(h.directory.GetPath("index.corrupt"))
	return err == nil
}

func TestIndexReadOnAFailedDiskRequestsNoReopening(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(20, 100)
		require.NoError(t, h.Flush(background))
		h.inject(func(errorfs.Op) error { return syscall.EIO })
		_, err := h.index.GetEntries([]string{items[0].Key})
		require.ErrorIs(t, err, replica.ErrFailed)
		require.NotErrorIs(t, h.Err(), ErrReopen)
		h.inject(nil)
	})
}

// singleDeletePrefixes has a prefix in each key space with single deletes. No lookup reads those keys.
var singleDeletePrefixes = map[string]string{"tombstones": "t" + strings.Repeat("\xff", 16), "versions": "v" + strings.Repeat("\x00", 16)}

// writeSingleDeletes gives a closed store two tables of keys with prefix, as 0.2.0 wrote them, and returns the path of the second.
func (h *harness) writeSingleDeletes(prefix string) string {
	options := &pebble.Options{FS: h.disk, DisableAutomaticCompactions: true, DisableWAL: true, DisableTableStats: true}
	db, err := pebble.Open(h.directory.GetPath(keyindex.DirectoryName), options)
	require.NoError(h.t, err)
	require.NoError(h.t, db.Delete([]byte("j"), pebble.NoSync))
	for _, write := range []func(key []byte) error{
		func(key []byte) error { return db.Set(key, nil, pebble.NoSync) },
		func(key []byte) error { return db.SingleDelete(key, pebble.NoSync) },
	} {
		for index := range uint64(2000) {
			require.NoError(h.t, write(append([]byte(prefix), makeBytes(index, 40)...)))
		}
		require.NoError(h.t, db.Flush())
	}
	require.NoError(h.t, db.Close())
	tables := h.listFiles(keyindex.DirectoryName, ".sst")
	return tables[len(tables)-1]
}

// requireTableRemoved compares the footers of the tables, because a rebuilt index reuses their names.
func (h *harness) requireTableRemoved(table []byte) {
	for _, path := range h.listFiles(keyindex.DirectoryName, ".sst") {
		require.False(h.t, bytes.HasSuffix(h.readFile(path), table[len(table)-1024:]), path)
	}
}

func TestUpgradeRemovesTheSingleDeletesOnWhichPebblePanics(t *testing.T) {
	for keySpace, prefix := range singleDeletePrefixes {
		for _, isCorrupt := range []bool{false, true} {
			t.Run(fmt.Sprint(keySpace, ", corrupt ", isCorrupt), func(t *testing.T) {
				runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
					items := h.applyObjects(20, 100)
					require.NoError(t, h.Close())
					path := h.writeSingleDeletes(prefix)
					if isCorrupt {
						h.flipBit(path, 30_000)
					}
					table := h.readFile(path)
					h.open(h.disk)
					time.Sleep(time.Minute)
					require.Equal(t, isCorrupt, h.counters.rebuildUnixTime.Load() != 0)
					require.NoError(t, h.Err())
					h.requireTableRemoved(table)
					h.requireStored(items...)
				})
			})
		}
	}
}
