package keyindex

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/replica"
	"plenum/internal/store/datadir"
)

// This file compacts the index of a full disk (journal/bug-deletes-on-full-disk-deadlock.md). A delete or a
// relocation enlarges the index, until a compaction has merged it with the old entry in the last level.

const (
	// A compaction writes about tablesPerCompaction tables, or four memtables. On a small file system
	// both shrink, so that it takes no more than a segment.
	tablesPerCompaction                   = 16
	minTablesPerDisk, minMemTablesPerDisk = 1024, 256
	minScaledBytes                        = 16 << 10
	manifestBytesPerTable                 = 64
)

// spareAccess says whether compactions may release spare files.
type spareAccess struct {
	// cancel ends the current ReclaimSpace, and is nil without one.
	cancel    atomic.Pointer[context.CancelCauseFunc]
	revokedAt atomic.Pointer[time.Time]
}

func (a *spareAccess) isGranted() bool { return a.cancel.Load() != nil }

// revoke must follow a failed compaction. Pebble repeats that one ahead of those that ReclaimSpace waits for.
func (a *spareAccess) revoke(cause error) {
	if cancel := a.cancel.Swap(nil); cancel != nil {
		a.revokedAt.Store(new(time.Now()))
		(*cancel)(cause)
	}
}

// scaleToDisk returns size, or less if the file system holds fewer than minCount of it.
func (o *Options) scaleToDisk(size, minCount int64) int64 {
	if o.DiskBytes == 0 {
		return size
	}
	return min(size, max(o.DiskBytes/minCount, minScaledBytes))
}

// GetCompactionBytes estimates the most that one compaction writes.
func (x *Index) GetCompactionBytes() int64 {
	return min(getTableBytes(x.db.Metrics()), tablesPerCompaction*x.options.scaleToDisk(lowerFileBytes, minTablesPerDisk))
}

// GetManifestBytes estimates the size of a new MANIFEST, which Pebble writes at each start.
func (x *Index) GetManifestBytes() (size int64) {
	levels, _ := x.db.SSTables() // Without options it reads no file.
	for _, table := range slices.Concat(levels...) {
		size += int64(manifestBytesPerTable + len(table.Smallest.UserKey) + len(table.Largest.UserKey))
	}
	return size
}

func getTableBytes(metrics *pebble.Metrics) int64 { return metrics.Total().TablesSize }

// tryCompactionWrite returns ErrDiskFull without a write while spare files are missing, unless ReclaimSpace is running.
// mayRetry is false if the compaction must fail, so that Pebble deletes its tables.
func (x *Index) tryCompactionWrite(write func() error) (mayRetry bool, err error) {
	d := x.directory
	switch isGranted, revokedAt := x.spare.isGranted(), x.spare.revokedAt.Load(); {
	case isGranted && d.MeasureSpace().StaysAboveMinimum(0):
		return false, d.HandleWriteError(d.WriteWithSpare(write))
	case isGranted:
		return false, fmt.Errorf("%w: no space to compact the index", replica.ErrDiskFull)
	case !d.HasWriteLackedSpace():
		return x.lifecycle.IsServing(), d.HandleWriteError(write())
	case revokedAt != nil && time.Since(*revokedAt) < datadir.NoSpaceBackoff:
		// The compaction may have begun during ReclaimSpace, and must not keep spare space while it waits.
		return false, pebble.ErrCancelledCompaction
	}
	return x.lifecycle.IsServing(), replica.ErrDiskFull // A start or a close can wait for a compaction.
}

// ReclaimSpace compacts, with spare space if necessary, until level 0 is not full and the tables have shrunk by
// neededBytes or are all in the last level. Only one call may run at a time.
func (x *Index) ReclaimSpace(ctx context.Context, neededBytes int64, afterStep func()) error {
	metrics := x.db.Metrics()
	if neededBytes <= 0 && !isLevel0Full(metrics) {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	x.spare.cancel.Store(&cancel)
	defer func() {
		x.spare.revoke(nil)
		// Pebble deletes the replaced tables, and those of a compaction that fails now, in the background.
		_ = x.lifecycle.Sleep(x.lifecycle.Context(), 2*retryInterval)
		afterStep()
	}()
	// Deletes take the freed space at once, so their flushes do not count.
	getUnflushedSize := func() int64 { return getTableBytes(metrics) - int64(metrics.Levels[0].TableBytesFlushed) }
	for targetSize := getUnflushedSize() - neededBytes; getUnflushedSize() > targetSize || isLevel0Full(metrics); metrics = x.db.Metrics() {
		key, err := x.selectReclaimKey(isLevel0Full(metrics))
		if key == nil {
			return err
		}
		err = x.compactAtKey(ctx, key)
		if afterStep(); err != nil {
			return err
		}
	}
	return nil
}

// compactAtKey merges the table with key in each level into the next. A range would select many times more in each lower level.
func (x *Index) compactAtKey(ctx context.Context, key []byte) error {
	err := x.db.Compact(ctx, key, append(slices.Clone(key), 0), false)
	return cmp.Or(x.lifecycle.Err(), context.Cause(ctx), err)
}

// selectReclaimKey returns a key of the next table to merge into the level below it, or nil if all are in the last level.
func (x *Index) selectReclaimKey(isLevel0Due bool) ([]byte, error) {
	levels, err := x.db.SSTables()
	if err != nil {
		return nil, x.handleReadError(err)
	}
	for level, tables := range slices.Backward(levels[:len(levels)-1]) {
		if len(tables) > 0 && (level == 0 || !isLevel0Due) {
			return slices.MaxFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.Size, b.Size) }).Smallest.UserKey, nil
		}
	}
	return nil, nil
}
