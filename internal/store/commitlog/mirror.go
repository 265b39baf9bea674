package commitlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"plenum/internal/store/filesystem"
)

// A last frame that has lost a sector equals a torn one, and no later frame proves that it was acknowledged.
// So each frame is also written to a mirror file, from which the replay repairs the end of the log.

const (
	// MirrorPrefix starts the names of the mirror files in a data directory.
	MirrorPrefix = "LOG-MIRROR-"
	// mirrorCount files alternate, so that a torn write leaves the copy of the previous frame.
	mirrorCount = 2
	// A mirror file has a header, the frame and a trailer. These are the offsets in that header, whose integers are little-endian.
	mirrorSegmentOffset  = 0
	mirrorPositionOffset = 8
	mirrorLengthOffset   = 16
	mirrorChecksumOffset = 24
	mirrorHeaderSize     = 32
	// The trailer has the history hash before the frame, and the segment and offset at which its predecessor ends.
	trailerHistoryOffset  = 0
	trailerSegmentOffset  = 8
	trailerPositionOffset = 16
	mirrorTrailerSize     = 32
)

// mirroredFrame is the content of an intact mirror file.
type mirroredFrame struct {
	*Frame
	data []byte
	// previous is the position before the frame. It is zero if the file has no intact trailer.
	previous Position
}

// GetMirrorPath returns the path of the file that takes the copy of a commit.
func (l *Log) GetMirrorPath(commit uint64) string {
	return l.directory.GetPath(fmt.Sprint(MirrorPrefix, commit%mirrorCount))
}

func (l *Log) checksumMirror(header, data []byte) uint64 {
	return xxh3.HashSeed(data, xxh3.HashSeed(header[:mirrorChecksumOffset], l.options.Salt))
}

func encodeWords(words ...uint64) (data []byte) {
	for _, word := range words {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return data
}

// encodeMirrorTrailer returns the trailer, whose checksum binds it to header.
func (l *Log) encodeMirrorTrailer(header []byte, previous Position) []byte {
	trailer := encodeWords(previous.History, previous.Segment, uint64(previous.Offset))
	return binary.LittleEndian.AppendUint64(trailer, l.checksumMirror(trailer, header))
}

// writeMirror makes a copy of data, the encoding of f, durable, unless the disk is full. The frame does not depend on that
// copy, so an error only removes the file. Its replacement does not have a bad sector that a partial write would have to read.
func (l *Log) writeMirror(previous Position, f *Frame, data []byte) {
	if l.directory.HasWriteLackedSpace() {
		return
	}
	header := encodeWords(f.Segment, uint64(f.Offset), uint64(len(data)))
	header = binary.LittleEndian.AppendUint64(header, l.checksumMirror(header, data))
	file, err := l.openMirror(f)
	if err == nil {
		_, err = file.WriteAt(data, mirrorHeaderSize)
	}
	if err == nil {
		_, err = file.WriteAt(l.encodeMirrorTrailer(header, previous), mirrorHeaderSize+int64(len(data)))
	}
	if err == nil {
		_, err = file.WriteAt(header, 0)
	}
	if err == nil {
		err = file.SyncData()
	}
	if err != nil {
		l.logMirrorError(f.Commit, err)
		l.removeMirror(f.Commit)
	}
}

func (l *Log) logMirrorError(commit uint64, err error) {
	l.mirrorErrorLog.Do(func() {
		l.options.Logger.Warn("continuing without a mirror file of the log", "path", l.GetMirrorPath(commit), "error", err)
	})
}

// openMirror replaces the file once for each segment, so that it keeps neither the size of an old frame nor a bad sector.
func (l *Log) openMirror(f *Frame) (vfs.File, error) {
	if file := l.mirrors[f.Commit%mirrorCount]; file != nil {
		return file, nil
	}
	// While the data disk is unmounted, the file would be created below its mount point.
	if _, err := l.options.MirrorFS.Stat(l.GetSegmentPath(f.Segment)); err != nil {
		return nil, err
	}
	file, err := l.options.MirrorFS.Create(l.GetMirrorPath(f.Commit), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	l.mirrors[f.Commit%mirrorCount] = file
	return file, filesystem.SyncDirectory(l.options.MirrorFS, l.directory.GetPath())
}

func (l *Log) closeMirror(commit uint64) {
	if file := l.mirrors[commit%mirrorCount]; file != nil {
		_ = file.Close() // Its content is synced or obsolete.
		l.mirrors[commit%mirrorCount] = nil
	}
}

func (l *Log) removeMirror(commit uint64) {
	l.closeMirror(commit)
	_ = l.options.MirrorFS.Remove(l.GetMirrorPath(commit)) // A remaining file only takes space.
}

// readMirrors returns the intact copies in the order of their commits.
func (l *Log) readMirrors() (frames []mirroredFrame) {
	for index := range uint64(mirrorCount) {
		content, err := filesystem.ReadFile(l.directory.FS, l.GetMirrorPath(index))
		if m, isIntact := l.decodeMirror(content); isIntact {
			frames = append(frames, m)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			l.logMirrorError(index, err)
		}
	}
	slices.SortFunc(frames, func(a, b mirroredFrame) int { return cmp.Compare(a.Commit, b.Commit) })
	return frames
}

func (l *Log) decodeMirror(content []byte) (m mirroredFrame, isIntact bool) {
	getField := func(offset int) uint64 { return binary.LittleEndian.Uint64(content[offset:]) }
	if len(content) < mirrorHeaderSize || getField(mirrorLengthOffset) > uint64(len(content)-mirrorHeaderSize) {
		return m, false
	}
	m.data = content[mirrorHeaderSize:][:getField(mirrorLengthOffset)]
	if l.checksumMirror(content, m.data) != getField(mirrorChecksumOffset) {
		return m, false
	}
	if start := mirrorHeaderSize + len(m.data); len(content) >= start+mirrorTrailerSize {
		previous := Position{
			History: getField(start + trailerHistoryOffset),
			Segment: getField(start + trailerSegmentOffset), Offset: int64(getField(start + trailerPositionOffset)),
		}
		if bytes.HasPrefix(content[start:], l.encodeMirrorTrailer(content[:mirrorHeaderSize], previous)) {
			m.previous = previous
		}
	}
	offset := int64(getField(mirrorPositionOffset))
	reader := &windowReader{start: offset, size: offset + int64(len(m.data)), window: m.data}
	var err error
	m.Frame, err = l.readFrame(reader, getField(mirrorSegmentOffset), offset, reader.size)
	return m, err == nil
}
