// Package blobs stores large content, one file for each blob, on the body disks and in the data directory. It
// writes, reads, checks and deletes those files, and knows the records that refer to them only through Records.
package blobs

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/datadir"
	"plenum/internal/store/extent"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/readqueue"
	"plenum/internal/store/schema"
)

// DirectoryName is the directory of the blobs in the data directory.
const DirectoryName = "blobs"

// The name of a blob file is its ID and one of these suffixes. A damaged file is
// kept until its replacement is complete, since its other blocks may be the last
// intact copies.
const (
	completeSuffix = ""
	partialSuffix  = ".partial"
	damagedSuffix  = ".damaged"
)

// A blob file is one extent for each chunk.
const storedChunkSize = replica.BlobChunkSize + schema.ChecksumSize*replica.BlobChunkSize/schema.BlockSize

func getChunkExtent(id record.BlobID, chunkIndex, blobSize int64) extent.Extent {
	return extent.Extent{
		Offset: chunkIndex * storedChunkSize,
		Size:   min(replica.BlobChunkSize, blobSize-chunkIndex*replica.BlobChunkSize),
		Seed:   uint32(xxh3.HashSeed(id[:], uint64(chunkIndex))),
	}
}

// Records are the records of the store. Set may hold the lock of a blob during a call.
type Records interface {
	// FindBlobReferences returns the keys whose records have the blob, and its size.
	FindBlobReferences(id record.BlobID) (keys []string, size int64, err error)
	// ScanBlobs visits each referenced blob once.
	ScanBlobs(visit func(record.Blob)) error
	// MarkBlobDamaged commits a damage mark for each of keys whose record still has the blob, unless that may be on one of unsearched.
	MarkBlobDamaged(ctx context.Context, id record.BlobID, keys []string, unsearched []replica.DiskNumber, cause error) error
	// IsVoting is false while records may be missing that refer to blobs on this member.
	IsVoting() bool
}

// Options are the arguments of New.
type Options struct {
	// FS does not retry transient errors, unlike that of the data directory.
	FS      vfs.FS
	Logger  *slog.Logger
	Records Records
	Bodies  *bodies.Set
	Watcher *filesystem.Watcher
	// Salt seeds the checksums of the generation files.
	Salt uint64
	// GetReadQueue returns the queue of a body disk, or for 0 that of the data directory.
	GetReadQueue func(replica.DiskNumber) *readqueue.Queue
	// RecordCheckProgress is called for each file that a check has examined.
	RecordCheckProgress func()
	// IsDataDirectoryAbsent reports whether the data disk is unmounted.
	IsDataDirectoryAbsent func() bool
	// An idle blob is kept for NewGrace before its first reference, and for ReleasedGrace after its last.
	NewGrace, ReleasedGrace time.Duration
	// DamageTimeout bounds how long a read waits for its damage marks.
	DamageTimeout time.Duration
}

// Set is all blobs of a store. The lock of one blob precedes mutex, under which no other lock is taken.
type Set struct {
	options   Options
	directory *datadir.Directory
	lifecycle *lifecycle.State
	// fs is directory.FS, and bodies is options.Bodies.
	fs     vfs.FS
	bodies *bodies.Set

	// mutex guards entries, the blobs that are in use or may be unreferenced. The references
	// are in the index, so other blobs take no memory.
	mutex   sync.Mutex
	entries map[record.BlobID]*blobState

	// lastRefusal is when a blob last lacked space.
	lastRefusal atomic.Pointer[time.Time]
	// generationWriters maps the path of a blob directory to its *generationWriter.
	generationWriters sync.Map
	// pendingChanges has the blobCopy of each running call of changeFiles.
	pendingChanges sync.Map
	// isOpening is set during CheckAtOpen.
	isOpening atomic.Bool
	// searches has the searches for a blob's file, whose disk is known only afterwards.
	searches readqueue.Queue
	// checkedMountCount is the result of the last CheckFiles.
	checkedMountCount int
	writtenBytes      atomic.Int64
	// storedBytes is Usage.BytesByDirectory. mutex guards it.
	storedBytes map[string]int64
}

// New accesses no file.
func New(directory *datadir.Directory, state *lifecycle.State, options Options) *Set {
	return &Set{
		options: options, directory: directory, lifecycle: state, fs: directory.FS, bodies: options.Bodies,
		entries: map[record.BlobID]*blobState{}, storedBytes: map[string]int64{},
	}
}

// Close must follow the end of all other calls.
func (s *Set) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, state := range s.entries {
		state.resetPartialFile()
	}
}

// Usage is the result of GetUsage.
type Usage struct {
	// StoredBytes is the size of all blob files, and WrittenBytes the content that has been written since New.
	StoredBytes, WrittenBytes int64
	// BytesByDirectory divides StoredBytes by the path of the body directory, which is "" for the data directory.
	BytesByDirectory map[string]int64
	// TrackedCount counts the blobs that take memory.
	TrackedCount int
}

// GetUsage accesses no file.
func (s *Set) GetUsage() Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usage := Usage{BytesByDirectory: maps.Clone(s.storedBytes), WrittenBytes: s.writtenBytes.Load(), TrackedCount: len(s.entries)}
	for _, size := range s.storedBytes {
		usage.StoredBytes += size
	}
	return usage
}

func (s *Set) addStoredBytes(d blobDirectory, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.storedBytes[d.disk.Path] += size
}
