package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
	"plenum/internal/wire"
)

func (h *harness) requireVersionIndex(items ...replica.Item) {
	reply, err := h.Scan(background, &replica.ScanRequest{Range: record.AllVersions, Limit: 100})
	require.NoError(h.t, err)
	require.Len(h.t, reply.Keys, len(items))
	for index := range items {
		require.Equal(h.t, items[index].KeyVersion(), reply.Keys[index])
	}
	require.Empty(h.t, h.verify().Problems)
}

func TestTombstonesInBothKeySpacesAreListedOnceAndPurgedFromBoth(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		object, old := makeObject("oobject", 10, 10), makeTombstone("oold", 20)
		h.apply(object, old)
		h.editIndex(func(db *pebble.DB) error { // As 0.2.0 has written it.
			current := h.index.GetOverview()
			overview := &keyindex.Overview{Position: current.Position, Totals: current.Totals, AreScopesCounted: true}
			versionKey := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("v"), old.Version.Time), old.Version.Writer)
			return errors.Join(db.Set(append(versionKey, old.Key...), nil, pebble.NoSync), db.Set([]byte("y"), wire.Append(nil, overview), pebble.NoSync))
		})
		h.open(h.disk)
		earlier, later, last := makeTombstone("oearlier", 5), makeTombstone("olater", 30), makeObject("olast", 40, 10)
		h.apply(earlier, later, last)
		for range 3 { // The first crash precedes the first flush.
			h.requireVersionIndex(earlier, object, old, later, last)
			h.crash()
			require.NoError(t, h.Flush(background))
		}
		h.purge(earlier, old, later)
		h.requireVersionIndex(object, last)
	})
}

func TestScanOfVersionsSkipsNoDeletionMarkerBehindItsPage(t *testing.T) {
	runStoreTest(t, Options{MemTableBytes: 16 << 20, SegmentBytes: 64 << 20, CompactionInterval: time.Hour}, func(t *testing.T, h *harness) {
		var tombstones []replica.Item
		for index := range uint64(1000) {
			tombstones = append(tombstones, makeTombstone(fmt.Sprint("o", index), 10+index))
		}
		h.apply(append(tombstones, makeObject("ofirst", 1, 10), makeObject("osecond", 2, 10))...)
		h.purge(tombstones...)
		before := h.index.GetMetrics().SkippedKeys
		_, err := h.Scan(background, &replica.ScanRequest{Range: record.AllVersions, Limit: 1})
		require.NoError(t, err)
		require.Less(t, h.index.GetMetrics().SkippedKeys-before, uint64(10))
	})
}
