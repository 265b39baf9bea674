package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

func TestDamagedIndexFileChangesNoRecord(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		var items, laterItems []replica.Item
		for index := range uint64(200) {
			items = append(items, makeObject(fmt.Sprint("okey", index%4), 1+index, 1000))
			laterItems = append(laterItems, makeObject(fmt.Sprint("olater", index), 1000+index, 1),
				makeObject(fmt.Sprint("olast", index), 2000+index, 1))
			h.apply(items[index])
		}
		h.apply(makeObject("odeleted", 300, 10))
		time.Sleep(time.Minute)
		require.NoError(t, h.Close())
		older := h.cloneDisk()
		h.open(h.disk)
		h.apply(makeTombstone("odeleted", 301))
		h.purge(makeTombstone("odeleted", 301))
		require.NoError(t, h.Close())
		intact, witnessed := h.cloneDisk(), h.options.Witness.Load()
		h.disk = intact // It lacks the unsynced output of a compaction that Close has interrupted.

		faults := map[string]func(){
			"older index":   func() { h.restoreDirectory(older, "/data/index") },
			"missing index": func() { h.restoreDirectory(nil, "/data/index") },
		}
		for _, path := range append(h.listFiles(keyindex.DirectoryName, ""), h.listFiles("", keyindex.SlotFileName)...) {
			data := h.readFile(path)
			faults["missing "+path] = func() { require.NoError(t, h.disk.Remove(path)) }
			if olderData, err := filesystem.ReadFile(older, path); err == nil && !bytes.Equal(data, olderData) {
				faults["older "+path] = func() { h.replaceFile(path, olderData) }
			}
			stride := len(data)/3 + 1
			if strings.Contains(path, "/MANIFEST-") {
				stride = 12 // Less than the size of any record.
			}
			for offset := 0; offset < len(data); offset += stride {
				faults[fmt.Sprint(path, " flipped at ", offset)] = func() { h.flipBit(path, int64(offset)) }
				faults[fmt.Sprint(path, " truncated at ", offset)] = func() { h.replaceFile(path, data[:offset]) }
			}
		}
		for name, injectFault := range faults {
			h.disk = intact.CrashClone(vfs.CrashCloneCfg{})
			h.options.Witness.Store(witnessed)
			injectFault()
			h.open(h.disk)
			synctest.Wait()
			_, _ = h.tryApply(laterItems...)
			synctest.Wait()
			// A damaged block of a table stops the store only when it is read.
			_ = h.index.ScanEntries("", func(e *schema.Entry) error { return h.Lookup(e.Key, new(replica.LocalEntry)) })
			_ = h.Lookup("odeleted", new(replica.LocalEntry))
			if h.Err() != nil {
				require.ErrorIs(t, h.Err(), ErrReopen, name)
				h.restart()
				h.apply(laterItems...)
			}
			require.Zero(t, h.lookup("odeleted").Version, name)
			require.Len(t, h.listEntries(), 4+len(laterItems), name)
			require.False(t, h.GetHeader().Stale, name)
			h.requireStored(items[len(items)-4:]...)
			h.kill()
		}
	})
}

// The log starts at commit 1, so its replay into an index that looks empty finds no gap.
func TestIndexWithHiddenTablesIsRebuilt(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(5, 3000)
		require.NoError(t, h.Close())
		h.open(h.disk)
		items = append(items, makeObject("olast", 100, 3000))
		h.apply(items[5])
		require.NoError(t, h.Close())
		path := slices.Max(slices.DeleteFunc(h.listFiles(keyindex.DirectoryName, ""), func(path string) bool {
			return !strings.Contains(path, "/MANIFEST-")
		}))
		const lengthOffset, headerSize = 4, 7
		data := h.readFile(path)
		h.replaceFile(path, data[:headerSize+binary.LittleEndian.Uint16(data[lengthOffset:])])
		h.open(h.disk)
		require.False(t, h.GetHeader().Voting, "a rebuild removes the witness")
		h.requireStored(items...)
	})
}

func TestAuditRebuildsAnEarlierReleasesIndexWithWrongEntries(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(5, 100)
		h.editIndex(func(db *pebble.DB) error { return db.Delete([]byte("i"), pebble.NoSync) })
		h.open(h.disk)
		time.Sleep(time.Second)
		require.NoError(t, h.Err(), "a correct index must pass the audit")

		h.editIndex(func(db *pebble.DB) error {
			require.NoError(t, db.Delete([]byte("i"), pebble.NoSync))
			return db.Delete([]byte("k"+items[0].Key), pebble.NoSync)
		})
		if s, err := Open(h.options); err == nil {
			time.Sleep(time.Second)
			require.NoError(t, s.Close())
		}
		h.open(h.disk)
		h.requireStored(items...)
	})
}

// Linux marks the pages of a failed sync as clean, so only a write and then a sync makes them durable.
func TestStartRewritesTheBytesOfAFailedSync(t *testing.T) {
	t.Parallel()
	for name, pathPart := range map[string]string{"log": commitlog.SegmentSuffix, "index": "/MANIFEST-"} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				h.apply(makeObject("oearlier", 1, 100))
				var failedPath atomic.Value
				h.inject(func(operation errorfs.Op) error {
					if isSync(operation) && strings.Contains(operation.Path, pathPart) {
						failedPath.Store(operation.Path)
						return syscall.EIO
					}
					return nil
				})
				item := makeObject("otile", 2, 100)
				_, _ = h.tryApply(item)
				require.ErrorIs(t, h.Flush(background), replica.ErrFailed)
				h.kill()

				var isWritten, isDurable atomic.Bool
				h.inject(func(operation errorfs.Op) error {
					switch {
					case operation.Path != failedPath.Load():
					case operation.Kind == errorfs.OpFileWriteAt:
						isWritten.Store(true)
					case isSync(operation):
						isDurable.Store(isWritten.Load())
					}
					return nil
				})
				h.open(h.disk)
				require.True(t, isDurable.Load(), "%s was not written and synced again", failedPath.Load())
				h.crash()
				h.requireStored(item)
			})
		})
	}
}
