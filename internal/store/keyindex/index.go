// Package keyindex is the index of a store: the current entry of each key and all that is
// derived from it, in a Pebble database. It publishes decisions and makes none.
package keyindex

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/tablelookup"
)

// The entries of a data directory that belong to the index.
const (
	DirectoryName = "index"
	// RebuildName requests a rebuild at the next Open.
	RebuildName = "REBUILD"
	corruptName = "index.corrupt"
	buildName   = "index.build"
)

// ErrCorrupt marks a stop after which the next Open rebuilds the index.
var ErrCorrupt = errors.New("index is corrupt and must be rebuilt")

// Options configure an Index. store.Options documents the fields without a comment.
type Options struct {
	Logger                    *slog.Logger
	CacheBytes, MemTableBytes int64
	RunLength, SlotCount      int
	Member                    int
	MinHiddenTombstones       int
	AbridgeMetadata           func(metadata []byte) []byte
	// MaxOpenFiles bounds the open tables.
	MaxOpenFiles int
	// MaxUnflushedLogBytes bounds the log that a replay has to read.
	MaxUnflushedLogBytes int64
	// DiskBytes is the size of the file system, or 0 if that is unknown.
	DiskBytes int64
	// Start is the position of an empty index.
	Start commitlog.Position
	// The index stores the usage of the segments of Log and of Bodies, and reports each change to them.
	// It reads frames only to bring the slot file up to date.
	Log    *commitlog.Log
	Bodies BodyFiles
	// WriteBack sends a range of a table to the disk as background work.
	WriteBack func(file vfs.File, start, end int64) error
	Scheduler *scheduler.Scheduler
}

// Index is the result of a prefix of the log, whose end it stores. It has no log of its own.
//
// One goroutine at a time may call the methods that say that they are a write. All others
// are safe for concurrent use until Close. Locks are taken in this order:
//
//  1. slotFileLock, and then publishMutex.
//  2. Pebble's own locks. Its callbacks and guardedFS run under them.
//  3. Those of the data directory, the lifecycle, Log, Bodies, scopes and deletionRanges.
type Index struct {
	// Reader reads the current state.
	Reader
	options   Options
	directory *datadir.Directory
	lifecycle *lifecycle.State

	db *pebble.DB
	// separateTombstonesFrom is the version from which tombstones are only in tombstoneSpace. It never changes.
	separateTombstonesFrom record.Version
	// overlay receives the writes if the directory is read-only.
	overlay *pebble.Batch
	// publishMutex makes a write and the change of overview one step for
	// TakeSnapshot. Lookups do not take it.
	publishMutex  sync.Mutex
	newTombstones newTombstones
	overview      atomic.Pointer[Overview]
	hasOrigin     atomic.Bool
	slots         slotTable
	// slotFileLock admits one user of the slot file, and guards the next two fields.
	// slotFileSegment is the first segment that the file needs, or 0 without a usable file.
	slotFileLock     chan struct{}
	slotFileSegment  uint64
	nextSlotFileTime time.Time
	slotScanCount    atomic.Uint64
	scopes           scopeTable
	gaps             gapTable
	largeCache       largeCache
	tableBounds      tableBounds
	// searchedRun keeps its buffer between the calls of HideTombstones.
	searchedRun tombstoneRun
	// lostKeys is nil until a query needs it, and then notifies lostKeysDue.
	lostKeys    atomic.Pointer[lostKeyFilter]
	lostKeysDue chan struct{}

	// Only writes use these. flushed is closed when the last flush that was started has finished.
	prepared                               *update
	longRuns                               []record.Version
	digestChangeBuffer                     []digestChange
	flushed                                <-chan struct{}
	unflushedIndexBytes, unflushedLogBytes int64
	// unflushedBulkBytes is the part of unflushedIndexBytes from batches of minBulkBatchKeys.
	unflushedBulkBytes int64

	// flushingBytes is the unflushedIndexBytes of the flushes in progress.
	flushingBytes atomic.Int64
	spare         spareAccess

	// pebbleOptions are those of db.
	pebbleOptions *pebble.Options
	blockCache    blockCache
	// tables answers the lookups of keys without an unflushed change.
	tables *tablelookup.Finder

	listingDeletions, backgroundDeletions deletionRanges
	compactionCount, skippedKeyCount      atomic.Uint64
	jobs                                  jobMeters
	goroutines                            sync.WaitGroup
	// failureLock admits one FailCorrupt.
	failureLock chan struct{}
	// closing ends the pauses of guardedFS, so that Pebble can be closed.
	closing chan struct{}
}

type jobMeters struct {
	flush, compaction lifecycle.JobMeter
	// level0WaiterCount counts the flushes and applies in waitForLevel0.
	level0WaiterCount atomic.Int64
	// isNextFlushNear means that half of the changes that start the next flush have arrived.
	isNextFlushNear atomic.Bool
}

// New returns the index in directory without accessing it.
func New(directory *datadir.Directory, state *lifecycle.State, options Options) *Index {
	options.MemTableBytes = options.scaleToDisk(options.MemTableBytes, minMemTablesPerDisk)
	x := &Index{options: options, directory: directory, lifecycle: state, closing: make(chan struct{})}
	x.slotFileLock, x.slots.flagSeed = make(chan struct{}, 1), uint64(options.Member)+1
	x.lostKeysDue, x.scopes.changes = make(chan struct{}, 1), ScopeSums{}
	x.gaps.minLength, x.failureLock = options.MinHiddenTombstones, make(chan struct{}, 1)
	x.listingDeletions.ready, x.backgroundDeletions.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	return x
}

// Open opens the index. If a rebuild has been requested, the index is empty and its position
// has gaps, and the caller must fill it with a Builder and call FinishRebuild.
func (x *Index) Open() (isRebuild bool, err error) {
	size, err := filesystem.GetFileSize(x.directory.FS, x.directory.GetPath(RebuildName))
	isRebuild = size >= 0
	switch {
	case err != nil:
		return false, err
	case isRebuild && x.directory.IsReadOnly():
		return false, ErrCorrupt
	case isRebuild:
		if err := x.setAside(); err != nil {
			return false, fmt.Errorf("set the corrupt index aside: %w", err)
		}
	}
	if err := x.openPebble(); err != nil || !isRebuild {
		return false, err
	}
	return true, x.BeginRebuild()
}

// BeginRebuild marks an empty index as having gaps, and removes the witness. It is a write.
func (x *Index) BeginRebuild() error {
	x.lifecycle.SetWitness(0)
	position := x.options.Start
	position.HasGaps = true
	return x.SetPosition(position)
}

// HasCorruptCopy reports whether this or an earlier Open has set an index aside.
func (x *Index) HasCorruptCopy() bool {
	_, err := x.directory.FS.Stat(x.directory.GetPath(corruptName))
	return err == nil
}

// RemoveCorruptCopy deletes the index that Open has set aside.
func (x *Index) RemoveCorruptCopy() error {
	return x.directory.FS.RemoveAll(x.directory.GetPath(corruptName))
}

// FinishRebuild removes the request for a rebuild, which from then on resumes as a replay. It is a write.
func (x *Index) FinishRebuild() error {
	if err := x.flush(); err != nil {
		return err
	}
	files := x.directory.FS
	return errors.Join(
		filesystem.RemoveFile(files, x.directory.GetPath(RebuildName)), filesystem.SyncDirectory(files, x.directory.GetPath()))
}

// Start begins the background work, between the replay and the first commit. It calls
// recordProgress during the build of the slot table, for which AdvanceSlotFile waits.
func (x *Index) Start(recordProgress func()) {
	x.startSlotBuild(recordProgress)
	x.goroutines.Go(func() { x.tables.Run(x.lifecycle.Context(), x.db) })
	x.goroutines.Go(x.runLostKeyBuilds)
	x.goroutines.Go(func() { x.runCompactions(&x.listingDeletions, maxListingPause) })
	x.goroutines.Go(func() { x.runCompactions(&x.backgroundDeletions, maxBackgroundPause) })
}

// Close must follow the stop of the store and the end of all other calls. It does not flush.
func (x *Index) Close() (err error) {
	x.goroutines.Wait()
	// Pebble retries in a busy loop from here on, so nothing may block before its Close.
	close(x.closing)
	if x.overlay != nil {
		err = x.overlay.Close()
	}
	if x.db != nil {
		x.tables.Close()
		// Closing a stopped index reports its refused writes, which lose nothing.
		if closeError := x.db.Close(); closeError != nil {
			x.options.Logger.Debug("index closed with an error", "error", closeError)
		}
	}
	return err
}

// StartFlush is a write that does not wait. Its result is nil, or is closed when the
// index files hold every earlier write or the store has stopped.
func (x *Index) StartFlush() (_ <-chan struct{}, err error) {
	if x.unflushedIndexBytes > 0 {
		x.flushingBytes.Add(x.unflushedIndexBytes)
		x.unflushedIndexBytes, x.unflushedBulkBytes, x.unflushedLogBytes = 0, 0, 0
		if x.flushed, err = x.db.AsyncFlush(); err == nil {
			x.tables.BeginFlush(x.flushed)
			x.resizeBlockCache()
		}
	}
	return x.flushed, err
}

func (x *Index) flush() error {
	if _, err := x.StartFlush(); err != nil {
		return err
	}
	return x.waitForFlush()
}

func (x *Index) waitForFlush() error {
	if x.flushed == nil {
		return nil
	}
	return lifecycle.WaitFor(x.lifecycle.Context(), x.lifecycle, x.flushed)
}

// Metrics are the counters of an index since Open, and then its gauges.
type Metrics struct {
	CacheHits, CacheMisses uint64
	// Scans have stepped over SkippedKeys deletion markers and old values, and
	// ScanCompactions were started for that reason.
	SkippedKeys, ScanCompactions uint64
	// SlotScans computed the slot table from all records, for lack of a slot file.
	SlotScans         uint64
	FailedCompactions int64

	DiskBytes, ActiveCompactions int64
	// WriteAmplification is all bytes written to tables for each flushed one.
	WriteAmplification float64
	ReadAmplification  int
}

// GetMetrics returns the current metrics.
func (x *Index) GetMetrics() Metrics {
	m := x.db.Metrics()
	var writtenBytes uint64
	for level := range m.Levels {
		writtenBytes += m.Levels[level].TableBytesFlushed + m.Levels[level].TableBytesCompacted
	}
	return Metrics{
		ActiveCompactions: m.Compact.NumInProgress, WriteAmplification: float64(writtenBytes) / float64(max(1, m.Levels[0].TableBytesFlushed)),
		CacheHits: uint64(m.BlockCache.Hits), CacheMisses: uint64(m.BlockCache.Misses),
		SlotScans: x.slotScanCount.Load(), SkippedKeys: x.skippedKeyCount.Load(), ScanCompactions: x.compactionCount.Load(),
		FailedCompactions: m.Compact.FailedCount, DiskBytes: int64(m.DiskSpaceUsage()), ReadAmplification: m.ReadAmp(),
	}
}

// GetJobStates also returns what a flush waits for, given the cause of a wait for the disk.
func (x *Index) GetJobStates(diskCause string) (flush, compaction replica.JobState, flushCause string) {
	compaction, flushCause = x.jobs.compaction.GetState("index compaction", diskCause), diskCause
	if x.jobs.level0WaiterCount.Load() > 0 {
		compaction.HasWork, flushCause = true, "Level 0 of the index is full until a compaction ends."
	}
	return x.jobs.flush.GetState("index flush", flushCause), compaction, flushCause
}
