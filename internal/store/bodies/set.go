// Package bodies stores large bodies in files on several disks. It knows offsets and
// sizes, but no keys, checksums or index: its caller commits the locations that Write
// returns, and reports what each file then holds. journal/body-files.md has the reasons.
package bodies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/wire"
)

// Alignment is the unit of offsets in a body file, so that no two bodies share a block.
const Alignment = 4 << 10

const (
	fileSuffix   = ".body"
	sequenceBits = 32
)

var (
	// ErrFull means that no mounted disk has space for a body.
	ErrFull = errors.New("all body disks are full")
	// ErrUnavailable means that a body cannot be written for a reason that is no fault
	// of a disk, such as a lack of descriptors.
	ErrUnavailable = errors.New("no body file is available")
	// ErrNoDisk means that each disk that could take bodies has failed, or is missing during Mount.
	ErrNoDisk = errors.New("no body directory is usable")
	// ErrOverloaded means that too many bytes wait for the disks.
	ErrOverloaded = errors.New("too many bodies wait for the disks")
	// ErrLost means that a file or its whole disk is missing or has failed.
	ErrLost = errors.New("the body file or its disk is lost")
)

// FileID is a disk's number, from 1 on, and a sequence number on that disk. No segment
// number is that high.
type FileID uint64

// IsFileID tells the ID of a body file from the number of a segment.
func IsFileID(number uint64) bool { return number>>sequenceBits != 0 }

func makeFileID(diskNumber, sequence uint32) FileID {
	return FileID(diskNumber)<<sequenceBits | FileID(sequence)
}

// GetDiskNumber returns 0 for the number of a segment.
func (id FileID) GetDiskNumber() uint32 { return uint32(id >> sequenceBits) }

func (id FileID) getSequence() uint32 { return uint32(id) }

func (id FileID) getName() string { return fmt.Sprintf("%010d%s", id.getSequence(), fileSuffix) }

func (id FileID) String() string {
	return fmt.Sprintf("%s on body disk %d", id.getName(), id.GetDiskNumber())
}

// Range is the bytes of a file from Start up to End.
type Range struct{ Start, End int64 }

var wholeFile = Range{0, math.MaxInt64}

// AlignUp returns the first multiple of Alignment from offset on.
func AlignUp(offset int64) int64 { return (offset + Alignment - 1) &^ (Alignment - 1) }

// Usage is what the committed records have in a file. The caller stores it.
type Usage struct {
	// LiveBytes includes the alignment. No body reaches beyond End.
	LiveBytes, End int64
	// Of RecordCount records, CountableCount have no damage mark.
	RecordCount, CountableCount int64
	// IsReclaimed means that the file is closed and holds nothing else.
	IsReclaimed bool
}

// Code implements wire.Message.
func (u *Usage) Code(c *wire.Codec) {
	c.Flags(&u.IsReclaimed)
	for _, value := range [...]*int64{&u.LiveBytes, &u.End, &u.RecordCount, &u.CountableCount} {
		wire.Int(c, value)
	}
}

func (u *Usage) add(other Usage, sign int64) {
	u.LiveBytes += sign * other.LiveBytes
	u.RecordCount += sign * other.RecordCount
	u.CountableCount += sign * other.CountableCount
}

// Options configure a Set.
type Options struct {
	FS     vfs.FS
	Logger *slog.Logger
	// Running ends when the store stops. From then on, no caller waits for a configured disk.
	Running context.Context
	// Readers may be shared with files whose numbers are no FileID.
	Readers *filecache.Cache
	// Watcher limits each check to the files that have changed.
	Watcher *filesystem.Watcher
	// DefaultDirectory is always read. It takes new bodies if Directories is empty or has it.
	DefaultDirectory string
	Directories      []string
	// ReservedDirectories belong to the caller or are DefaultDirectory, and are formatted under no name.
	ReservedDirectories []string
	// GenerationDirectory is on the disk of the index, and has the expected generation of each body disk.
	GenerationDirectory string
	// FileBytes is the size at which a file is closed, unless its disk is small.
	FileBytes int64
	// WritersPerDisk is the most files that are open for writing on one disk.
	WritersPerDisk int
	// GetPieceBytes, unless nil, returns how much of a body may be on its way to a disk at a time, or 0 for all.
	GetPieceBytes func(diskNumber uint32) int64
	// GetReserveBytes returns the free space that a file system keeps.
	GetReserveBytes func(totalBytes int64) int64
	// SaveSequenceLimit durably stores a value for RestoreSequenceLimit, but not on a body disk.
	SaveSequenceLimit func(limit uint32) error
	// OnLateMount, unless nil, is called at the end of each attempt to mount a disk that Mount has stopped waiting for.
	OnLateMount func()
	// MayLackDisks lets Mount succeed without a usable disk, if one is only missing.
	MayLackDisks bool
	// IsReadOnly keeps Mount from changing any file.
	IsReadOnly bool
}

// Set is the body files of one store.
//
//   - A range of a file is written once. It is pending from then until Batch.Release,
//     and no Candidate for reclaiming includes it before that.
//   - The ID of a deleted file is never used again.
//   - A failed sync is never repeated, and fails every unsynced body of its file.
//   - Whether a file is lost follows from the disks as they are, and is stored nowhere.
//
// All methods are safe for concurrent use, except that Mount precedes Check, that one Check
// at a time may have a directory, and that the calls of SetUsage and FinishReclaim exclude each other.
type Set struct {
	options Options
	// owner is set by Mount.
	owner         Owner
	sequenceLimit sequenceLimit
	pins          pins
	// hasDefaultIdentity means that the default directory is the disk that its identity file names.
	hasDefaultIdentity atomic.Bool

	// mutex guards everything that follows and all that it refers to. It is never held
	// during I/O, and only that of Options.Readers is taken under it.
	mutex       sync.RWMutex
	directories []*directory
	disks       map[uint32]*disk
	mounts      []MountRecord
	mountCount  int
	files       map[FileID]*file
	unusedFiles []file
	// dirty has the files that may hold dead bytes, or whose Usage is not IsReclaimed yet.
	dirty        map[FileID]*file
	pendingBytes int64
	// sequenceFloor is at least each sequence number that an earlier process has used.
	sequenceFloor uint32
	// rotation spreads the bodies over disks that are equally good.
	rotation int
	counters Counters
	isClosed bool

	// hasLoss and lostCount describe the bodies in lost files.
	hasLoss   atomic.Bool
	lostCount atomic.Int64
	// lossGeneration rises whenever a file becomes lost.
	lossGeneration atomic.Uint64
	// acceptCount rises before a missing file ceases to be so.
	acceptCount atomic.Uint64
	// goroutines may hang with a disk. dataDirectoryWrites has their writes outside it.
	goroutines, dataDirectoryWrites sync.WaitGroup
}

// Counters count since New.
type Counters struct{ WrittenBytes, Syncs, DeletedFiles uint64 }

// file exists while it is on a mounted disk or holds a current body.
type file struct {
	id    FileID
	disk  *disk
	usage Usage
	// writer is nil once the file is closed.
	writer    *writer
	isMissing bool
	// isUnverified means that the index may refer to ranges which have been freed.
	isUnverified bool
	// isInherited means that the file may hold bodies of an earlier process that the
	// index does not know.
	isInherited bool
	// generation rises with each reason to reclaim.
	generation uint64
	// dirtyRange includes all dead bytes that may still take space.
	dirtyRange Range
	// Of freedBytes, reclaimedBytes have been returned to the file system.
	freedBytes, reclaimedBytes int64
}

func (f *file) getDeadBytes() int64 { return f.freedBytes - f.reclaimedBytes }

func (f *file) setReclaimedBytes(size int64) {
	f.disk.deadBytes -= size - f.reclaimedBytes
	f.reclaimedBytes = size
}

func (f *file) isLost() bool { return f.isMissing || f.disk.directory == nil }

// New returns a set without disks. The caller reports the usage of each file, and then calls Mount.
func New(options Options) *Set {
	s := &Set{options: options, disks: map[uint32]*disk{}, files: map[FileID]*file{}, dirty: map[FileID]*file{}}
	s.sequenceLimit.lock, s.pins.ranges = make(chan struct{}, 1), map[FileID][]Range{}
	s.options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s.options.Running = cmp.Or(options.Running, context.Background())
	return s
}

// Close ends all writes to the data directory, and unmounts the disks without waiting for them. A disk stays locked while
// a call that modifies it is pending. Only GetStatus may be in progress, and only that and WaitForCalls may follow.
func (s *Set) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.dataDirectoryWrites.Wait()
	s.unmountAll()
}

// WaitForCalls follows Close, and returns once all calls have returned and all files are closed.
func (s *Set) WaitForCalls() {
	s.goroutines.Wait()
	s.unmountAll() // A mount may have been pending.
}

func (s *Set) unmountAll() {
	for _, d := range s.listMounted() {
		s.unmount(d, "", errClosed)
	}
}

func (s *Set) getDiskLocked(number uint32) *disk {
	d := s.disks[number]
	if d == nil {
		d = &disk{number: number}
		d.generation.lock = make(chan struct{}, 1)
		s.disks[number] = d
	}
	return d
}

// filesPerAllocation keeps the 470,000 files of 500 TB from being as many objects in each garbage collection.
const filesPerAllocation = 64

// getFileLocked returns a file, which it adds if necessary.
func (s *Set) getFileLocked(id FileID) *file {
	f := s.files[id]
	if f == nil {
		if len(s.unusedFiles) == 0 {
			s.unusedFiles = make([]file, filesPerAllocation)
		}
		f, s.unusedFiles = &s.unusedFiles[0], s.unusedFiles[1:]
		f.id, f.disk = id, s.getDiskLocked(id.GetDiskNumber())
		f.disk.lastSequence = max(f.disk.lastSequence, id.getSequence())
		s.files[id] = f
	}
	return f
}

// updateFileLocked runs update, and keeps the sums over the files in step with it.
func (s *Set) updateFileLocked(f *file, update func()) {
	addUsage := func(sign int64) {
		f.disk.usage.add(f.usage, sign)
		if f.isMissing {
			f.disk.missing.add(f.usage, sign)
		}
	}
	wasMissing := f.isMissing
	addUsage(-1)
	update()
	if wasMissing && !f.isMissing {
		s.acceptCount.Add(1)
	}
	addUsage(1)
	if f.isLost() && f.usage.RecordCount == 0 && f.writer == nil {
		s.forgetLocked(f)
	}
}

func (s *Set) forgetLocked(f *file) {
	f.setReclaimedBytes(f.freedBytes)
	delete(s.files, f.id)
	delete(s.dirty, f.id)
}

// markDirtyLocked makes f a candidate for a freed range, or for wholeFile.
func (s *Set) markDirtyLocked(f *file, dirty Range) {
	if dirty != wholeFile {
		f.freedBytes += dirty.End - dirty.Start
		f.disk.deadBytes += dirty.End - dirty.Start
	}
	if s.dirty[f.id] != nil {
		dirty = Range{min(dirty.Start, f.dirtyRange.Start), max(dirty.End, f.dirtyRange.End)}
	}
	f.generation++
	f.dirtyRange, s.dirty[f.id] = dirty, f
}

// sumLossLocked must follow each change of a disk's mount or usage.
func (s *Set) sumLossLocked() {
	var lost Usage
	for _, d := range s.disks {
		lost.add(d.getLostUsage(), 1)
	}
	s.lostCount.Store(lost.CountableCount)
	s.hasLoss.Store(lost.RecordCount > 0)
}

// GetUsage returns what SetUsage last reported.
func (s *Set) GetUsage(id FileID) (usage Usage) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if f := s.files[id]; f != nil {
		usage = f.usage
	}
	return usage
}

// SetUsage reports a change that is durable and visible, with the aligned ranges that it freed.
func (s *Set) SetUsage(id FileID, usage Usage, freed ...Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := s.getFileLocked(id)
	for _, dirty := range freed {
		s.markDirtyLocked(f, dirty)
	}
	s.updateFileLocked(f, func() { f.usage = usage })
	s.sumLossLocked()
}

// ListUsage returns the usage of each file that holds a current body.
func (s *Set) ListUsage() map[FileID]Usage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	usages := map[FileID]Usage{}
	for id, f := range s.files {
		if f.usage.RecordCount != 0 {
			usages[id] = f.usage
		}
	}
	return usages
}
