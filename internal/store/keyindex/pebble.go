package keyindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/crlib/fifo"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"plenum/internal/store/filesystem"
	"plenum/internal/store/tablelookup"
)

const (
	// maxBlockReads bounds the threads that lookups can leave in a hung disk.
	maxBlockReads = 256
	// maxEditBytes exceeds what a flush or compaction appends to the MANIFEST. Losing a larger edit costs a rebuild.
	maxEditBytes = 1 << 20
	// maxManifestBytes is the size from which Pebble replaces its MANIFEST. A start replays it, at about 70 ms a MB.
	maxManifestBytes = 4 << 20
)

func (x *Index) makePebbleOptions(scheduler *compactionScheduler) *pebble.Options {
	memTableBytes := x.options.MemTableBytes
	options := &pebble.Options{
		FS: flushLimitFS{FS: &guardedFS{FS: x.directory.FS, index: x}, index: x}, Logger: pebbleLogger{x}, LoggerAndTracer: pebbleLogger{x},
		FormatMajorVersion: pebble.FormatValueSeparation,
		ReadOnly:           x.directory.IsReadOnly(),
		DisableWAL:         true,
		Cache:              x.blockCache.Cache,
		MaxOpenFiles:       x.options.MaxOpenFiles / 2,
		LoadBlockSema:      fifo.NewSemaphore(maxBlockReads),
		// The committer flushes before a memtable is full, and applies its own
		// backpressure: a write stall in Pebble cannot be interrupted.
		MemTableSize:                uint64(x.getBulkFlushFactor() * (memTableBytes + memTableBytes/4)),
		MemTableStopWritesThreshold: 1 << 16,
		L0StopWritesThreshold:       math.MaxInt32,
		L0CompactionFileThreshold:   Level0FileThreshold,
		L0CompactionThreshold:       2 * Level0FileThreshold, // Pebble halves this one.
		FlushSplitBytes:             math.MaxInt64 >> 8,      // Pebble multiplies it by the sublevel count.
		LBaseMaxBytes:               memTableBytes,
		CompactionConcurrencyRange:  x.getCompactionConcurrency,
		MaxManifestFileSize:         x.options.scaleToDisk(maxManifestBytes, minTablesPerDisk),
		EventListener:               x.makeListener(),
	}
	options.Experimental.LevelMultiplier, options.Experimental.SpanPolicyFunc = levelMultiplier, x.tableBounds.findTableSpan
	// A compaction of three levels would rewrite the tables that tableBounds lets Pebble move.
	options.Experimental.MultiLevelCompactionHeuristic = pebble.NoMultiLevel{}
	options.Experimental.CompactionScheduler = scheduler
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.FileCacheShards = int(min(int64(runtime.GOMAXPROCS(0)), 1+x.options.CacheBytes>>26))
	// Pebble's defaults start a second compaction only at a depth that bulk applies
	// never reach (journal/scale.md).
	options.Experimental.L0CompactionConcurrency = 2
	options.Experimental.CompactionDebtConcurrency = uint64(2 * memTableBytes)
	// Deletes and overwrites scatter deletions over the version keys. A table of those would rewrite 15 times its size (journal/expiry.md).
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	options.Experimental.ReadSamplingMultiplier = -1 // Reads must not cause writes.
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{
			BlockSize: blockBytes, IndexBlockSize: 16 << 10, FilterPolicy: lookupFilterPolicy{bloom.FilterPolicy(10), x.options.Scheduler},
			Compression: func() *sstable.CompressionProfile { return sstable.SnappyCompression },
		}
		options.TargetFileSizes[level] = x.options.scaleToDisk(lowerFileBytes, minTablesPerDisk)
	}
	upperBytes := x.options.scaleToDisk(upperFileBytes, minTablesPerDisk)
	// The indexes count only the levels in use.
	copy(options.TargetFileSizes[:], []int64{maxFlushFileBytes, upperBytes, upperBytes})
	return options
}

func (x *Index) getCompactionConcurrency() (lower, upper int) {
	if x.spare.isGranted() || x.directory.HasWriteLackedSpace() {
		return 1, 1 // The spare space suffices for one.
	}
	return 1, max(1, min(4, runtime.GOMAXPROCS(0)/2))
}

// makeListener returns callbacks that, except DataCorruption, may run under Pebble's locks.
func (x *Index) makeListener() *pebble.EventListener {
	flush, compaction := &x.jobs.flush, &x.jobs.compaction
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			_ = x.FailCorrupt(info.Details)
			x.pauseRetry()
		},
		FlushBegin: func(pebble.FlushInfo) { flush.BeginStep() },
		FlushEnd: func(pebble.FlushInfo) {
			x.directory.AddUnflushedBytes(-x.flushingBytes.Swap(0))
			flush.EndStep(nil) // Only a stopped store fails a flush.
		},
		CompactionBegin: func(info pebble.CompactionInfo) {
			x.tableBounds.beginCompaction(info)
			compaction.BeginStep()
		},
		CompactionEnd: func(info pebble.CompactionInfo) {
			x.tableBounds.endCompaction(info)
			if errors.Is(info.Err, pebble.ErrCancelledCompaction) {
				info.Err = nil
			} else if info.Err != nil {
				x.spare.revoke(info.Err)
			}
			compaction.EndStep(info.Err)
			x.tables.RequestRefresh()
		},
		TableDeleted: func(info pebble.TableDeleteInfo) { x.tables.ForgetTable(uint64(info.FileNum)) },
		TableCreated: func(info pebble.TableCreateInfo) {
			if info.Reason == "compacting" {
				compaction.RecordProgress()
			}
		},
	}
}

// pauseRetry delays the failure of a flush or compaction, which Pebble starts again at once until it is closed.
func (x *Index) pauseRetry() {
	select {
	case <-x.closing:
	case <-time.After(retryInterval):
	}
}

func (x *Index) setAside() error {
	x.options.Logger.Warn("rebuilding the index from the segments", "corrupt_index", x.directory.GetPath(corruptName))
	x.lifecycle.SetWitness(0)
	if err := x.directory.FS.RemoveAll(x.directory.GetPath(corruptName)); err != nil {
		return err
	}
	if err := x.directory.FS.Rename(x.directory.GetPath(DirectoryName), x.directory.GetPath(corruptName)); err != nil {
		return err
	}
	return x.directory.CreateDirectory(x.directory.GetPath(DirectoryName))
}

// prepareFiles precedes pebble.Open.
func (x *Index) prepareFiles() error {
	names, err := x.directory.FS.List(x.directory.GetPath(DirectoryName))
	for _, name := range names {
		switch path := x.directory.GetPath(DirectoryName, name); {
		case err != nil:
		case strings.HasSuffix(name, ".log"):
			// Pebble creates write-ahead logs although they are disabled. Their replay forces
			// a flush, which starts the pending compactions, and pebble.Open would wait for those.
			err = filesystem.RemoveFile(x.directory.FS, path)
		case strings.HasPrefix(name, "MANIFEST-"):
			err = x.rewriteLastEdit(path)
		}
	}
	return err
}

// rewriteLastEdit makes the end of a MANIFEST durable, before Pebble deletes the tables that it replaces.
func (x *Index) rewriteLastEdit(path string) error {
	size, err := filesystem.GetFileSize(x.directory.FS, path)
	if err == nil {
		err = x.directory.RewriteRange(path, max(0, size-maxEditBytes), size)
	}
	if x.lifecycle.Err() == nil && filesystem.IsDamage(err) {
		return x.FailCorrupt(err)
	}
	return err
}

// openPebble opens Pebble and reads the derived data that is kept in memory.
func (x *Index) openPebble() (err error) {
	if !x.directory.IsReadOnly() {
		if err := x.prepareFiles(); err != nil {
			return fmt.Errorf("open index: %w", err)
		}
	}
	scheduler := newCompactionScheduler()
	scheduler.isPaused.Store(true)
	x.blockCache = blockCache{Cache: pebble.NewCache(x.options.CacheBytes)}
	defer x.blockCache.Unref() // An open database has a reference of its own.
	x.pebbleOptions = x.makePebbleOptions(scheduler)
	x.pebbleOptions.EnsureDefaults()
	x.tables = tablelookup.New(tablelookup.Options{
		Pebble: x.pebbleOptions, FS: x.directory.FS, Directory: x.directory.GetPath(DirectoryName),
		Keys:         pebble.KeyRange{Start: []byte{recordSpace}, End: []byte{recordSpace + 1}},
		MaxOpenFiles: x.options.MaxOpenFiles / 2, MaxBytes: x.options.CacheBytes / 2,
	})
	if x.db, err = pebble.Open(x.directory.GetPath(DirectoryName), x.pebbleOptions); err != nil {
		// Pebble does not mark all corruption as such, so every error but that of
		// a system call counts.
		if errno, ok := errors.AsType[syscall.Errno](err); x.lifecycle.Err() == nil && (!ok || filesystem.IsDamage(errno)) {
			return x.FailCorrupt(err)
		}
		return errors.Join(x.lifecycle.Err(), fmt.Errorf("open index: %w", err))
	}
	x.Reader = Reader{index: x, source: x.db}
	if x.directory.IsReadOnly() {
		x.overlay = x.db.NewIndexedBatch()
		x.source = x.overlay
	}
	for _, step := range []func() error{x.checkTablesAreVisible, x.loadOverview, x.checkOrigin, x.removeSingleDeletes} {
		if err := cmp.Or(x.lifecycle.Err(), step()); err != nil {
			return err
		}
	}
	scheduler.isPaused.Store(false)
	return nil
}

// FailCorrupt requests a rebuild and stops the store.
func (x *Index) FailCorrupt(cause error) error {
	// Concurrent writers of the request would fail each other.
	if err := x.lifecycle.Acquire(context.Background(), x.failureLock); err != nil {
		return err
	}
	defer func() { <-x.failureLock }()
	if x.lifecycle.Err() == nil && !x.directory.IsReadOnly() {
		if err := x.directory.WriteFile(RebuildName, nil); err != nil {
			x.options.Logger.Error("cannot request an index rebuild", "error", err)
			if x.lifecycle.IsServing() { // The disk has failed, and reopening the store would fail too.
				return x.lifecycle.Fail(fmt.Errorf("read index: %w", cause))
			}
		}
	}
	return x.lifecycle.Fail(fmt.Errorf("%w: %w", ErrCorrupt, cause))
}

// handleReadError converts the error of an index read.
func (x *Index) handleReadError(err error) error {
	switch {
	case err == nil:
		return nil
	case pebble.IsCorruptionError(err), filesystem.IsDamage(err):
		return x.FailCorrupt(err)
	default:
		return fmt.Errorf("read index: %w", err)
	}
}

// pebbleLogger keeps Pebble from ending the process.
type pebbleLogger struct{ index *Index }

func (pebbleLogger) Infof(string, ...any) {}

func (pebbleLogger) Eventf(context.Context, string, ...any) {}

func (pebbleLogger) IsTracingEnabled(context.Context) bool { return false }

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	if l.index.lifecycle.Err() == nil {
		l.index.options.Logger.Error("index error", slog.String("error", fmt.Sprintf(format, arguments...)))
	}
}

// Fatalf returns. That is safe because guardedFS discards all later writes.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	_ = l.index.lifecycle.Fail(fmt.Errorf("index: "+format, arguments...))
}
