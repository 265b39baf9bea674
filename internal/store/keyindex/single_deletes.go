package keyindex

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// 0.2.0 wrote single deletes to versionSpace and tombstoneSpace. Pebble panics if a read fails while a compaction
// drops one, so an upgraded index verifies those key spaces and then compacts them (journal/bug-index-panic-after-upgrade.md).

// checkSingleDeletes allows compactions if the index is new or has been through RemoveSingleDeletes.
func (x *Index) checkSingleDeletes() error {
	defer func() { x.areCompactionsHeld.Store(x.MayHaveSingleDeletes()) }()
	_, closer, err := x.db.Get([]byte{noSingleDeletesSpace})
	switch {
	case err == nil:
		return closer.Close()
	case !errors.Is(err, pebble.ErrNotFound):
		return x.handleReadError(err)
	case x.GetOverview().Position.Commit == 0:
		return x.SaveSingleDeleteRemoval()
	}
	x.mayHaveSingleDeletes.Store(true)
	return nil
}

// MayHaveSingleDeletes is true until RemoveSingleDeletes and then SaveSingleDeleteRemoval have succeeded.
func (x *Index) MayHaveSingleDeletes() bool { return x.mayHaveSingleDeletes.Load() }

// RemoveSingleDeletes merges the tables that may have single deletes into the last level.
func (x *Index) RemoveSingleDeletes(ctx context.Context, recordProgress func()) error {
	visit := func(_, _ []byte) error {
		recordProgress()
		return ctx.Err()
	}
	err := x.scan([]byte{tombstoneSpace}, []byte{versionSpace + 1}, visit)
	if x.areCompactionsHeld.Store(false); err != nil {
		return err
	}
	var lastSequenceNumber pebble.SeqNum
	for isFirst := true; ; isFirst = false {
		levels, err := x.db.SSTables()
		if err != nil {
			return x.handleReadError(err)
		}
		var key []byte
		for _, table := range slices.Concat(levels[:len(levels)-1]...) {
			if isFirst {
				lastSequenceNumber = max(lastSequenceNumber, table.LargestSeqNum)
			}
			if table.SmallestSeqNum <= lastSequenceNumber && table.Largest.UserKey[0] >= tombstoneSpace && table.Smallest.UserKey[0] <= versionSpace {
				key = table.Smallest.UserKey
			}
		}
		if key == nil {
			return nil
		}
		if err := x.compactAtKey(ctx, key); err != nil {
			return err
		}
		recordProgress()
	}
}

// compactAtKey merges the table with key in each level into the next. A range would select many times more in each lower level.
func (x *Index) compactAtKey(ctx context.Context, key []byte) error {
	err := x.db.Compact(ctx, key, append(slices.Clone(key), 0), false)
	return cmp.Or(x.lifecycle.Err(), context.Cause(ctx), err)
}

// SaveSingleDeleteRemoval is a write.
func (x *Index) SaveSingleDeleteRemoval() error {
	u := x.beginUpdate()
	u.write(1, []byte{noSingleDeletesSpace}, nil)
	x.mayHaveSingleDeletes.Store(false)
	return x.writeBatch(u.batch, &u.Overview)
}
