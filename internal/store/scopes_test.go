package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
	"plenum/internal/wire"
)

func (h *harness) requireScopes(expected ...replica.ScopeUsage) {
	metrics := h.GetMetrics()
	require.True(h.t, metrics.AreScopesCounted)
	require.Equal(h.t, expected, metrics.Scopes)
}

func TestScopeUsageIsExactAcrossCrashesAndRebuilds(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		h.requireScopes()
		reproposed := makeObject("otiles/a/1", 1, tileSize)
		h.apply(reproposed, makeObject("otiles/b", 2, 10), makeObject("otiles:2/empty", 3, 0), makeObject("ogone/a", 4, 700))
		h.apply(makeBlobObject("oscans/a", 5, h.writeBlob(1, 3000)), makeObject("utiles/upload", 6, 50))
		require.NoError(t, h.Flush(background))
		reproposed.Record = reproposed.Repropose(makeVersion(7))
		h.apply(reproposed, makeObject("otiles/b", 8, 30), makeObject("otiles/b", 1, 99), makeTombstone("ogone/a", 9))
		require.NoError(t, h.MarkSuspect([]record.KeyVersion{{Key: "osuspect/a", Version: makeVersion(10)}}))
		compact := func() { require.NoError(t, h.Compact(background)) }
		for _, step := range []func(){func() {}, h.crash, compact, h.requireCompleteRebuild, h.crash} {
			step()
			h.requireScopes(
				replica.ScopeUsage{Scope: "scans", ObjectCount: 1, Bytes: 3000},
				replica.ScopeUsage{Scope: "tiles", ObjectCount: 2, Bytes: tileSize + 30},
				replica.ScopeUsage{Scope: "tiles:2", ObjectCount: 1})
		}
	})
}

// editIndex closes the store, changes its index, and leaves it closed.
func (h *harness) editIndex(edit func(*pebble.DB) error) {
	require.NoError(h.t, h.Close())
	db, err := pebble.Open(h.directory.GetPath(keyindex.DirectoryName), &pebble.Options{FS: h.disk, DisableWAL: true})
	require.NoError(h.t, err)
	require.NoError(h.t, errors.Join(edit(db), db.Flush(), db.Close()))
}

func TestScopesOfFormat1AreCountedBesideWritesAndCrashes(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		for index := range uint64(300) {
			h.apply(makeObject(fmt.Sprintf("otiles/%03d", index), 1+index, 100))
		}
		h.editIndex(func(db *pebble.DB) error {
			overview := *h.index.GetOverview()
			overview.AreScopesCounted = false
			return errors.Join(db.Delete([]byte("utiles"), pebble.NoSync), db.Set([]byte("y"), wire.Append(nil, &overview), pebble.NoSync))
		})
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && keyindex.IsTable(operation.Path) {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})
		h.open(h.disk)
		h.apply(makeTombstone("otiles/000", 1000))
		require.False(t, h.GetMetrics().AreScopesCounted)
		h.crash()
		h.apply(makeObject("otiles/001", 1001, 150), makeObject("onew/a", 1002, 5))
		require.False(t, h.GetMetrics().AreScopesCounted)
		time.Sleep(time.Minute)
		for range 2 {
			h.requireScopes(
				replica.ScopeUsage{Scope: "new", ObjectCount: 1, Bytes: 5},
				replica.ScopeUsage{Scope: "tiles", ObjectCount: 299, Bytes: 299*100 + 50})
			require.NoError(t, h.Flush(background))
			h.crash()
		}
	})
}
