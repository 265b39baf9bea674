package keyindex

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/wire"
)

// This file keeps the gap table in the index, so that a start visits only the tombstones that were not searched yet.

// Code covers everything but the start, which is in the index key.
func (g *gap) Code(c *wire.Codec) {
	c.String(&g.end)
	wire.Int(c, &g.count)
}

// loadGaps must precede the replay. An index of format 1 has not searched any tombstone.
func (x *Index) loadGaps() error {
	t := &x.gaps
	t.savedVersions, t.unsavedStarts = record.AllVersions, map[string]struct{}{}
	if err := x.get([]byte{gapSearchSpace}, &t.savedVersions); err != nil {
		return err
	}
	t.pending = searchSet{versions: t.savedVersions, hasLostHints: t.savedVersions.Start != t.savedVersions.End}
	return x.scanSpace(gapSpace, func(key, value []byte) error {
		t.gaps = append(t.gaps, gap{start: string(key)})
		return x.decode(value, &t.gaps[len(t.gaps)-1])
	})
}

// save adds the unsaved changes of the table to batch. It must follow beginChanges for that batch.
func (t *gapTable) save(batch *pebble.Batch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if versions := joinRanges(t.searching, joinRanges(t.pending.versions, t.writing.versions)); versions != t.savedVersions {
		t.savedVersions = versions
		_ = batch.Set([]byte{gapSearchSpace}, wire.Append(nil, &t.savedVersions), nil)
	}
	if len(t.unsavedStarts) == 0 {
		return
	}
	for _, start := range slices.Sorted(maps.Keys(t.unsavedStarts)) {
		indexKey := appendRecordKey(nil, gapSpace, start)
		if index, isInside := t.search(start); isInside && t.gaps[index].start == start {
			_ = batch.Set(indexKey, wire.Append(nil, &t.gaps[index]), nil)
		} else {
			_ = batch.Delete(indexKey, nil)
		}
	}
	clear(t.unsavedStarts)
}
