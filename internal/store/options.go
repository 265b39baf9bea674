package store

import (
	"cmp"
	"log/slog"
	"time"

	"plenum/internal/scheduler"
	"plenum/internal/store/filesystem"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options configure a store. The zero value of each field from Logger on is the
// production default.
type Options struct {
	// FS holds Directory. The default is the operating system's.
	FS        vfs.FS
	Directory string
	// Witness tells a process restart from a rollback of the disk. Without one
	// the member is recovering after every Open.
	Witness Witness
	// SkipsMigration is for tests. It leaves the member state as a release before disk format 4 would.
	SkipsMigration bool
	// ClusterID, Member, MemberID and MemberCount must equal those of the first Open. MemberID is replica.MemberSlot.ID.
	// MemberCount is that with which the cluster was created, or 0 if the members are known to have changed.
	MemberID            string
	ClusterID           string
	Member, MemberCount int

	Logger *slog.Logger
	// Scheduler delays compaction and hole punching in favor of tile reads.
	Scheduler *scheduler.Scheduler
	// Now is the wall clock that replies report. It may be arbitrarily wrong.
	Now func() time.Time
	// BodyDirectories hold the large bodies, one directory for each disk. The store never
	// creates them. The default is one directory in Directory.
	BodyDirectories []string
	// MayLackBodyDisks lets Open succeed while all body disks are missing, a state in which a running store continues.
	MayLackBodyDisks bool
	// OnRebuild, unless nil, is called by Open before it replays the whole log. It gets a stopped and closed store
	// whose Err matches ErrReopen, with which the node can serve through its peers.
	OnRebuild func(substitute *Store)
	// CacheBytes is the size of the index's block cache, memtables included.
	// Default 1 GiB.
	CacheBytes int64
	// TileCacheBytes is the size of the cache of popular bodies. Default 256 MiB.
	TileCacheBytes int64
	// MaxOpenFiles bounds the file descriptors that the store keeps open for
	// reading, half for the index and half for segments and body files. Default 16,384.
	MaxOpenFiles int
	// SegmentBytes is the size at which a segment is sealed. Default 256 MiB, and
	// at most 1/64 of the file system.
	SegmentBytes int64
	// MemTableBytes is the amount of index changes between flushes, which bounds
	// the replay at Open. Large batches count half. Default 64 MiB.
	MemTableBytes int64
	// MaxInlineBytes is the largest body that is kept in the index. Default 256;
	// a negative value keeps all bodies in segments.
	MaxInlineBytes int64
	// MaxLogBodyBytes is the largest body that is written to the log and not to a
	// body file. Default 16 KiB.
	MaxLogBodyBytes int64
	// BodyFileBytes is the size at which a body file is closed. Default 1 GiB, and at
	// most 1/64 of its file system.
	BodyFileBytes int64
	// RunLength is the number of records under one stored digest. Default 1,000.
	RunLength int
	// SlotCount is the size of the in-memory table that answers version queries,
	// at 8 bytes a slot. It is effective only between members with equal counts.
	// Default 2^23.
	SlotCount int
	// MinHiddenTombstones is the length from which listings skip a run of committed tombstones. Default 32.
	MinHiddenTombstones int
	// AbridgeMetadata returns what a listing needs of the metadata of a record with many blobs. The default keeps all.
	AbridgeMetadata func(metadata []byte) []byte
	// ReserveBytes is the free space below which new content is refused. The
	// default is 5% of the file system, and at most 4 GiB.
	ReserveBytes int64
	// CompactionThreshold is the fraction of dead bytes from which a segment is
	// compacted. Default 0.5.
	CompactionThreshold float64
	// CompactionInterval is the pause between passes that compact segments and
	// delete blobs. Default 5 s.
	CompactionInterval time.Duration
	// CheckInterval is the pause between searches for missing and truncated
	// files. Default 1 min.
	CheckInterval time.Duration
	// NewBlobGrace is how long an idle blob that was never referenced is kept.
	// Default 1 h.
	NewBlobGrace time.Duration
	// ReleasedBlobGrace is how long an idle blob is kept after it lost its last
	// reference. Default 10 s.
	ReleasedBlobGrace time.Duration
	// ReleasedBodyGrace is how long a body in a body file stays readable after its record
	// is gone, unless space is short. Default 6 s, in which 1.5 MB/s transfer the largest.
	ReleasedBodyGrace time.Duration
	// CloseTimeout is how long Close waits for the file operations in progress. Default 10 s.
	CloseTimeout time.Duration
}

// WithSmallSizes returns o with sizes for tests and simulations: the store is
// cheap to open, and a few records exercise segment rotation and run splits.
func (o Options) WithSmallSizes() Options {
	o.CacheBytes = cmp.Or(o.CacheBytes, 1<<20)
	o.TileCacheBytes = cmp.Or(o.TileCacheBytes, 1<<20)
	o.SegmentBytes = cmp.Or(o.SegmentBytes, 32<<10)
	o.MemTableBytes = cmp.Or(o.MemTableBytes, 64<<10)
	o.MaxLogBodyBytes = cmp.Or(o.MaxLogBodyBytes, 1<<10)
	o.BodyFileBytes = cmp.Or(o.BodyFileBytes, 32<<10)
	o.RunLength = cmp.Or(o.RunLength, 8)
	o.SlotCount = cmp.Or(o.SlotCount, 16)
	o.MinHiddenTombstones = cmp.Or(o.MinHiddenTombstones, 1)
	return o
}

func (o Options) withDefaults() Options {
	o.Witness = cmp.Or[Witness](o.Witness, NewMemoryWitness())
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.FS = filesystem.HideCorruptInodes(cmp.Or(o.FS, vfs.Default), o.Logger)
	if o.Now == nil {
		o.Now = time.Now
	}
	o.CacheBytes = cmp.Or(o.CacheBytes, 1<<30)
	o.TileCacheBytes = cmp.Or(o.TileCacheBytes, 256<<20)
	o.MaxOpenFiles = cmp.Or(o.MaxOpenFiles, 16_384)
	o.SegmentBytes = cmp.Or(o.SegmentBytes, 256<<20)
	// Pebble takes the memtables from the block cache. Without a cache, each lookup reads whole filter blocks.
	o.MemTableBytes = max(cmp.Or(o.MemTableBytes, min(64<<20, o.CacheBytes/8)), 16<<10)
	o.MaxInlineBytes = max(cmp.Or(o.MaxInlineBytes, 256), 0)
	o.MaxLogBodyBytes = cmp.Or(o.MaxLogBodyBytes, 16<<10)
	o.BodyFileBytes = cmp.Or(o.BodyFileBytes, 1<<30)
	o.RunLength = cmp.Or(o.RunLength, 1000)
	o.SlotCount = cmp.Or(o.SlotCount, 1<<23)
	o.MinHiddenTombstones = cmp.Or(o.MinHiddenTombstones, 32)
	o.CompactionThreshold = cmp.Or(o.CompactionThreshold, 0.5)
	o.CompactionInterval = cmp.Or(o.CompactionInterval, 5*time.Second)
	o.CheckInterval = cmp.Or(o.CheckInterval, time.Minute)
	o.CloseTimeout = cmp.Or(o.CloseTimeout, 10*time.Second)
	o.NewBlobGrace = cmp.Or(o.NewBlobGrace, time.Hour)
	o.ReleasedBodyGrace = cmp.Or(o.ReleasedBodyGrace, 6*time.Second)
	o.ReleasedBlobGrace = cmp.Or(o.ReleasedBlobGrace, 10*time.Second)
	return o
}
