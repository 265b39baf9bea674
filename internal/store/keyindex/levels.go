package keyindex

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A lookup may consult one file in each sublevel of level 0 and in each lower level.
// Two rules bound their sum for every key order (journal/index-read-amplification.md):
//
//   - Pebble compacts level 0 from Level0FileThreshold files on. Its other trigger, the
//     overlap at one key, can stay low while the sublevels grow without limit.
//   - A flush, which adds at most one sublevel, waits while level 0 is full. A full
//     level 0 has at least that many sublevels, and so that many files. No wait
//     therefore depends on a compaction that Pebble has no reason to start.
//
// A compaction of level 0 rewrites all of the level below it, since writers and overwrites cover the whole key
// range. So that level is small, and a flush has only two files, of which four share a compaction (journal/catch-up.md).
const (
	// maxReadAmplification holds for up to four levels below level 0, which is an
	// index of about 290 GB with the default MemTableBytes.
	maxReadAmplification = 9
	Level0FileThreshold  = 5
	levelMultiplier      = 16
	// maxFlushFileBytes keeps Pebble from splitting a flush by its size or by its overlap with the level below.
	maxFlushFileBytes = 1 << 30
	// In the next two levels, small files separate a writer's new keys from the scattered overwrites, and so overlap less
	// of the level below. No file is large, because a filter is read and cached whole.
	upperFileBytes, lowerFileBytes = 2 << 20, 16 << 20
	level0PollInterval             = 20 * time.Millisecond
	// flushWriteCategory is how Pebble labels the files of a flush.
	flushWriteCategory vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// Each compaction of level 0 rewrites the level below it. The batches of a catch-up or mass delete, which have at least
// minBulkBatchKeys index keys, therefore fill a memtable of bulkFlushFactor times the size (journal/catch-up.md).
const minBulkBatchKeys, bulkFlushFactor = 2000, 2

// getBulkFlushFactor returns 1 unless the larger memtables leave half of the cache to the blocks.
func (x *Index) getBulkFlushFactor() int64 {
	if x.options.CacheBytes < 2*(maxMemTableCount+1)*bulkFlushFactor*x.options.MemTableBytes {
		return 1
	}
	return bulkFlushFactor
}

// getFlushCharge returns the unflushed bytes as they count toward Options.MemTableBytes.
func (x *Index) getFlushCharge() int64 {
	return x.unflushedIndexBytes - x.unflushedBulkBytes + x.unflushedBulkBytes/x.getBulkFlushFactor()
}

// isLevel0Full reports whether one more flush could exceed maxReadAmplification.
func isLevel0Full(metrics *pebble.Metrics) bool {
	// A compaction can fill the empty levels below the first one in use, and begin
	// one above it.
	levelCount := 1
	for _, level := range metrics.Levels[1:] {
		if levelCount > 1 || level.TablesCount > 0 {
			levelCount++
		}
	}
	sublevelCount := int(metrics.Levels[0].Sublevels)
	return sublevelCount >= Level0FileThreshold && sublevelCount+levelCount >= maxReadAmplification
}

// WaitForCompactions returns when no flush waits for level 0.
func (x *Index) WaitForCompactions(ctx context.Context) error {
	if x.jobs.level0WaiterCount.Load() == 0 {
		return nil
	}
	return x.waitForLevel0(ctx)
}

// waitForLevel0 returns when level 0 is not full. It does not wait for
// compactions that fail or lack space: freeing space takes deletes and a flush.
func (x *Index) waitForLevel0(ctx context.Context) error {
	jobs := &x.jobs
	mustWait := func() bool {
		return isLevel0Full(x.db.Metrics()) && !x.directory.HasWriteLackedSpace() && !jobs.compaction.HasFailed()
	}
	if !mustWait() {
		return nil
	}
	jobs.level0WaiterCount.Add(1)
	defer jobs.level0WaiterCount.Add(-1)
	for {
		if err := x.lifecycle.Sleep(ctx, level0PollInterval); err != nil || !mustWait() {
			return err
		}
	}
}

// flushLimitFS delays flushes, whatever started them, while level 0 is full. Bulk
// applies stop at the same moment, which leaves the next memtable to client writes. It also paces each table.
type flushLimitFS struct {
	vfs.FS
	index *Index
}

func (f flushLimitFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == flushWriteCategory && f.index.lifecycle.Err() == nil {
		_ = f.index.waitForLevel0(f.index.lifecycle.Context()) // guardedFS handles a stopped store.
	}
	return f.FS.Create(name, category)
}
