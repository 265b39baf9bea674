package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"syscall"
	"time"

	"plenum/internal/store/filesystem"
	"plenum/internal/store/lifecycle"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

func (s *Store) makeIndexOptions() *pebble.Options {
	memTableBytes := s.options.MemTableBytes
	options := &pebble.Options{
		FS: flushLimitFS{FS: &indexFS{FS: s.fs, store: s}, store: s}, Logger: indexLogger{s},
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		CacheSize:          s.options.CacheBytes,
		MaxOpenFiles:       s.options.MaxOpenFiles / 2,
		// The committer flushes before a memtable is full, and applies its own
		// backpressure: a write stall in Pebble cannot be interrupted.
		MemTableSize:                uint64(memTableBytes + memTableBytes/4),
		MemTableStopWritesThreshold: 1 << 16,
		L0StopWritesThreshold:       math.MaxInt32,
		L0CompactionFileThreshold:   level0FileThreshold,
		L0CompactionThreshold:       2 * level0FileThreshold, // Pebble halves this one.
		LBaseMaxBytes:               4 * memTableBytes,
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(1, min(4, runtime.GOMAXPROCS(0)/2)) },
		EventListener:               s.makeIndexListener(),
	}
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.FileCacheShards = int(min(int64(runtime.GOMAXPROCS(0)), 1+s.options.CacheBytes>>26))
	// Pebble's defaults start a second compaction only at a depth that bulk applies
	// never reach (journal/scale.md).
	options.Experimental.L0CompactionConcurrency = 2
	options.Experimental.CompactionDebtConcurrency = uint64(2 * memTableBytes)
	options.Experimental.ReadSamplingMultiplier = -1 // Reads must not cause writes.
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{
			BlockSize: 4 << 10, IndexBlockSize: 16 << 10, FilterPolicy: bloom.FilterPolicy(10),
			Compression: func() *sstable.CompressionProfile { return sstable.SnappyCompression },
		}
		// A filter is read and cached whole, so files stay small.
		options.TargetFileSizes[level] = min(int64(4<<20)<<level, 16<<20)
	}
	return options
}

// makeIndexListener returns callbacks that, except DataCorruption, may run under Pebble's locks.
func (s *Store) makeIndexListener() *pebble.EventListener {
	flush, compaction := &s.counters.jobs.indexFlush, &s.counters.jobs.indexCompaction
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			_ = s.failCorrupt(info.Details)
			s.pauseIndexRetry()
		},
		FlushBegin:      func(pebble.FlushInfo) { flush.BeginStep() },
		FlushEnd:        func(pebble.FlushInfo) { flush.EndStep(nil) }, // Only a stopped store fails a flush.
		CompactionBegin: func(pebble.CompactionInfo) { compaction.BeginStep() },
		CompactionEnd: func(info pebble.CompactionInfo) {
			if errors.Is(info.Err, pebble.ErrCancelledCompaction) {
				info.Err = nil
			}
			compaction.EndStep(info.Err)
		},
		TableCreated: func(info pebble.TableCreateInfo) {
			if info.Reason == "compacting" {
				compaction.RecordProgress()
			}
		},
	}
}

// pauseIndexRetry delays the failure of a flush or compaction on a stopped store.
// Pebble starts it again at once, until it is closed.
func (s *Store) pauseIndexRetry() {
	select {
	case <-s.closing:
	case <-time.After(indexRetryInterval):
	}
}

// openIndex opens the index, or an empty one if a rebuild has been requested.
func (s *Store) openIndex() error {
	size, err := filesystem.GetFileSize(s.fs, s.directory.GetPath(rebuildName))
	if err != nil {
		return err
	}
	rebuild := size >= 0
	if rebuild {
		if err := s.setIndexAside(); err != nil {
			return fmt.Errorf("set the corrupt index aside: %w", err)
		}
	}
	if err := s.loadIndex(s.makeIndexOptions()); err != nil || !rebuild {
		return err
	}
	// Once REBUILD is removed, an interrupted rebuild resumes as a replay.
	empty := *s.contents.Load()
	empty.position.HasGaps = true
	if err := s.writeIndex(s.db.NewBatch(), &empty); err != nil {
		return err
	}
	if err := s.replayListedSegments(); err != nil {
		return err
	}
	if err := s.startFlush(); err != nil {
		return err
	}
	if err := lifecycle.WaitFor(s.running, s.lifecycle, s.committer.flushed); err != nil {
		return err
	}
	return errors.Join(filesystem.RemoveFile(s.fs, s.directory.GetPath(rebuildName)), filesystem.SyncDirectory(s.fs, s.directory.GetPath()))
}

func (s *Store) setIndexAside() error {
	s.options.Logger.Warn("rebuilding the index from the segments", "corrupt_index", s.directory.GetPath(corruptIndexName))
	s.options.Witness.Store(0)
	if err := s.fs.RemoveAll(s.directory.GetPath(corruptIndexName)); err != nil {
		return err
	}
	if err := s.fs.Rename(s.directory.GetPath(indexName), s.directory.GetPath(corruptIndexName)); err != nil {
		return err
	}
	return s.directory.CreateDirectory(s.directory.GetPath(indexName))
}

// loadIndex opens Pebble and reads the derived data that is kept in memory.
func (s *Store) loadIndex(options *pebble.Options) (err error) {
	if s.db, err = pebble.Open(s.directory.GetPath(indexName), options); err != nil {
		// Pebble does not mark all corruption as such, so every error but that of
		// a system call counts.
		if errno, ok := errors.AsType[syscall.Errno](err); s.Err() == nil && (!ok || isDamage(errno)) {
			return s.failCorrupt(err)
		}
		return errors.Join(s.Err(), fmt.Errorf("open index: %w", err))
	}
	s.index = indexReader{store: s, source: s.db}
	return cmp.Or(s.Err(), s.loadContents())
}

// failCorrupt requests a rebuild and stops the store.
func (s *Store) failCorrupt(cause error) error {
	if s.Err() == nil && !s.offline {
		if err := s.directory.WriteFile(rebuildName, nil); err != nil {
			s.options.Logger.Error("cannot request an index rebuild", "error", err)
		}
	}
	return s.lifecycle.Fail(fmt.Errorf("%w: %w", ErrReopen, cause))
}

// handleIndexError converts the error of an index read.
func (s *Store) handleIndexError(err error) error {
	switch {
	case err == nil:
		return nil
	case pebble.IsCorruptionError(err), isDamage(err):
		return s.failCorrupt(err)
	default:
		return fmt.Errorf("read index: %w", err)
	}
}

func (s *Store) measureIndex() { s.indexBytes.Store(int64(s.db.Metrics().DiskSpaceUsage())) }

// indexLogger keeps Pebble from ending the process.
type indexLogger struct{ store *Store }

func (indexLogger) Infof(string, ...any) {}

func (l indexLogger) Errorf(format string, arguments ...any) {
	if l.store.Err() == nil {
		l.store.options.Logger.Error("index error", slog.String("error", fmt.Sprintf(format, arguments...)))
	}
}

// Fatalf returns. That is safe because indexFS discards all later writes.
func (l indexLogger) Fatalf(format string, arguments ...any) {
	_ = l.store.lifecycle.Fail(fmt.Errorf("index: "+format, arguments...))
}
