// Package commitlog is the log of a store: segments of frames, each with the decisions and small
// bodies of one group commit, and the manifest. It decides nothing and knows no index.
package commitlog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"plenum/internal/replica"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/lifecycle"
)

// The entries of a data directory that belong to the log.
const (
	DirectoryName = "segments"
	ManifestName  = "LOG-MANIFEST"
)

// Options configure a Log.
type Options struct {
	Logger *slog.Logger
	// MirrorFS writes the mirror files. Unlike the FS of the directory, it does not wait for descriptors or memory.
	MirrorFS vfs.FS
	// Salt seeds the checksums, so that no body can imitate a frame.
	Salt uint64
	// SegmentBytes is the size at which a segment is sealed.
	SegmentBytes int64
	// Readers has the open segments, by their numbers.
	Readers *filecache.Cache
	// IsOnlyCopy reports that no peer can replace lost commits, so a start fails on a read error.
	IsOnlyCopy func() bool
}

// Log is the segments of one store. One goroutine at a time may call Replay, BeginFrame,
// Append and Close. All other methods are safe for concurrent use, and take no lock but
// that of Segments, which is a leaf.
//
// A failed sync is never just repeated. After a transient error or a lack of space the frame is written
// again, and any other stops the store.
type Log struct {
	Segments SegmentTable

	options   Options
	directory *datadir.Directory
	lifecycle *lifecycle.State

	// The next frame goes to offset in segment, whose file may not exist yet.
	file    vfs.File
	segment uint64
	offset  int64
	// mirrors are opened on demand.
	mirrors        [mirrorCount]vfs.File
	mirrorErrorLog rate.Sometimes
	// openSegment is nil unless file is open and has a descriptor.
	openSegment atomic.Pointer[SegmentFile]

	// unreadableEnd is the end of the last range that the device has not returned during the start, or nil.
	unreadableEnd atomic.Pointer[Position]

	frameCount, writtenBytes, syncNanoseconds atomic.Uint64
}

// SegmentFile is where a segment was opened, and the inode of its descriptor.
type SegmentFile struct {
	Path  string
	Inode filesystem.Inode
}

// GetOpenSegment returns the file that takes the appends, or nil.
func (l *Log) GetOpenSegment() *SegmentFile { return l.openSegment.Load() }

// New returns the log in directory without accessing it.
func New(directory *datadir.Directory, state *lifecycle.State, options Options) *Log {
	l := &Log{options: options, directory: directory, lifecycle: state, mirrorErrorLog: rate.Sometimes{Interval: time.Minute}}
	l.Segments.entries = map[uint64]*Segment{}
	return l
}

// GetStart returns the position before the first frame.
func (l *Log) GetStart() Position { return Position{History: l.options.Salt | 1} }

// Close seals the current segment.
func (l *Log) Close() (err error) {
	if l.file != nil {
		l.openSegment.Store(nil)
		err = l.file.Close()
		l.file, l.segment, l.offset = nil, l.segment+1, 0
	}
	for index := range uint64(mirrorCount) {
		l.closeMirror(index)
	}
	return err
}

// BeginFrame returns the empty frame that follows end. It starts a new segment if mustSeal
// is set, or if the current one is full, or truncated, where an append would hide the loss.
func (l *Log) BeginFrame(end Position, mustSeal bool) (Frame, error) {
	if l.file != nil && l.offset > 0 {
		info, err := l.file.Stat()
		if err == nil && (mustSeal || l.offset >= l.options.SegmentBytes || info.Size() < l.offset) {
			err = l.Close()
		}
		if err != nil {
			return Frame{}, l.lifecycle.Fail(err)
		}
	}
	return Frame{Commit: end.Commit + 1, Segment: l.segment, Offset: l.offset}, nil
}

// Append makes f, which is from BeginFrame(end), durable. *buffer has FrameHeaderSize bytes
// and then the bodies, and may be replaced by a larger one.
func (l *Log) Append(end Position, f *Frame, buffer *[]byte) error {
	*buffer = l.encodeFrame(end, f, *buffer)
	if err := l.syncFrame(end, f, *buffer); err != nil {
		return err
	}
	l.markContinuation(end, f)
	return nil
}

// syncFrame makes data, the encoding of the frame f that follows end, durable in its segment and concurrently in a mirror file.
// After ErrDiskFull the next frame has the same offset.
func (l *Log) syncFrame(end Position, f *Frame, data []byte) error {
	if l.directory.HasWriteLackedSpace() {
		for index := range uint64(mirrorCount) {
			l.removeMirror(index)
		}
	}
	if l.file == nil {
		err := l.directory.WriteWithSpare(func() (err error) {
			l.file, err = l.directory.FS.Create(l.GetSegmentPath(l.segment), vfs.WriteCategoryUnspecified)
			return err
		})
		if err != nil {
			return l.directory.HandleWriteError(err)
		}
		if l.file.Fd() != vfs.InvalidFd {
			l.openSegment.Store(&SegmentFile{l.GetSegmentPath(l.segment), filesystem.GetOpenInode(l.file)})
		}
		if err := filesystem.SyncDirectory(l.directory.FS, l.directory.GetPath(DirectoryName)); err != nil {
			return l.lifecycle.Fail(err)
		}
	}
	started := time.Now()
	var mirrorWrite sync.WaitGroup
	mayHaveCopy := false
	writeAndSync := func() error {
		if err := l.writeFrame(data); err != nil {
			return err
		}
		if !mayHaveCopy { // A frame that lacks space is refused, and so must have no copy.
			mayHaveCopy = true
			mirrorWrite.Go(func() { l.writeMirror(end, f, data) })
		}
		return l.syncSegment()
	}
	err := l.directory.RetryTransient(writeAndSync)
	for mayHaveCopy && filesystem.IsNoSpace(err) && l.directory.WaitToRewrite(err) == nil {
		err = l.directory.RetryTransient(writeAndSync)
	}
	mirrorWrite.Wait()
	if mayHaveCopy && err != nil { // Such a frame can no longer be refused.
		return l.lifecycle.Fail(err)
	}
	if errors.Is(err, replica.ErrDiskFull) {
		return cmp.Or(l.eraseIncompleteFrame(), err)
	}
	if err != nil {
		return err
	}
	l.offset += int64(len(data))
	l.frameCount.Add(1)
	l.writtenBytes.Add(uint64(len(data)))
	l.syncNanoseconds.Add(uint64(time.Since(started)))
	return nil
}

// syncSegment stops the store unless the error is transient or ErrDiskFull.
func (l *Log) syncSegment() error {
	err := l.file.SyncData()
	if err == nil || filesystem.IsTransient(err) {
		return err
	}
	return l.directory.HandleWriteError(fmt.Errorf("sync segment %d: %w", l.segment, err))
}

// writeFrame writes data at the end of the log. If that takes spare space, it keeps
// some for the next frames, before another program uses it.
func (l *Log) writeFrame(data []byte) error {
	attemptCount := 0
	err := l.directory.WriteWithSpare(func() error {
		attemptCount++
		_, err := l.file.WriteAt(data, l.offset)
		return err
	})
	if err == nil && attemptCount > 1 {
		_ = l.file.Preallocate(l.offset+int64(len(data)), l.directory.GetSpareFileBytes()/2) // The frame does not depend on it.
	}
	return l.directory.HandleWriteError(err)
}

// OpenSegment returns a segment for reading, which the caller releases. It does not wait
// for a descriptor.
func (l *Log) OpenSegment(number uint64) (*filecache.File, error) {
	return l.options.Readers.Open(number, l.GetSegmentPath)
}

// GetSegmentSize returns the size of a segment's file, or -1 if that does not exist.
func (l *Log) GetSegmentSize(number uint64) (int64, error) {
	return filesystem.GetFileSize(l.directory.FS, l.GetSegmentPath(number))
}

// DeleteSegment removes the file of a segment that the saved manifest omits.
func (l *Log) DeleteSegment(number uint64) error {
	defer l.options.Readers.Forget(number)
	return filesystem.RemoveFile(l.directory.FS, l.GetSegmentPath(number))
}

// Counters count the appends since New.
type Counters struct {
	FrameCount, WrittenBytes uint64
	SyncTime                 time.Duration
}

// GetCounters returns the current counters.
func (l *Log) GetCounters() Counters {
	return Counters{l.frameCount.Load(), l.writtenBytes.Load(), time.Duration(l.syncNanoseconds.Load())}
}
