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
	// A mirror file has a header and the frame. These are the offsets in that header, whose integers are little-endian.
	mirrorSegmentOffset  = 0
	mirrorPositionOffset = 8
	mirrorLengthOffset   = 16
	mirrorChecksumOffset = 24
	mirrorHeaderSize     = 32
)

// mirroredFrame is the content of an intact mirror file.
type mirroredFrame struct {
	*Frame
	data []byte
}

// GetMirrorPath returns the path of the file that takes the copy of a commit.
func (l *Log) GetMirrorPath(commit uint64) string {
	return l.directory.GetPath(fmt.Sprint(MirrorPrefix, commit%mirrorCount))
}

func (l *Log) checksumMirror(header, data []byte) uint64 {
	return xxh3.HashSeed(data, xxh3.HashSeed(header[:mirrorChecksumOffset], l.options.Salt))
}

// writeMirror makes a copy of data, the encoding of f, durable. It does nothing on a disk that is
// full or unmounted, or without memory, because the frame does not depend on it.
func (l *Log) writeMirror(f *Frame, data []byte) error {
	if l.directory.HasWriteLackedSpace() {
		return nil
	}
	var header []byte
	for _, field := range []uint64{f.Segment, uint64(f.Offset), uint64(len(data))} {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	header = binary.LittleEndian.AppendUint64(header, l.checksumMirror(header, data))
	file, err := l.openMirror(f.Commit)
	if err == nil {
		_, err = file.WriteAt(data, mirrorHeaderSize)
	}
	if err == nil {
		_, err = file.WriteAt(header, 0)
	}
	if err == nil {
		err = file.SyncData()
	}
	if err == nil || filesystem.IsNoSpace(err) || filesystem.IsTransient(err) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return l.lifecycle.Fail(fmt.Errorf("write %s: %w", l.GetMirrorPath(f.Commit), err))
}

// openMirror replaces the file once for each segment, so that it keeps neither the size of an old frame nor a bad sector.
func (l *Log) openMirror(commit uint64) (vfs.File, error) {
	if file := l.mirrors[commit%mirrorCount]; file != nil {
		return file, nil
	}
	file, err := l.directory.FS.Create(l.GetMirrorPath(commit), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	l.mirrors[commit%mirrorCount] = file
	return file, filesystem.SyncDirectory(l.directory.FS, l.directory.GetPath())
}

func (l *Log) closeMirrors() (err error) {
	for index, file := range l.mirrors {
		if file != nil {
			err, l.mirrors[index] = errors.Join(err, file.Close()), nil
		}
	}
	return err
}

// readMirrors returns the intact copies in the order of their commits.
func (l *Log) readMirrors() (frames []mirroredFrame, err error) {
	for index := range uint64(mirrorCount) {
		content, err := filesystem.ReadFile(l.directory.FS, l.GetMirrorPath(index))
		if ignoreDamage(err) != nil {
			return nil, err
		} else if m, isIntact := l.decodeMirror(content); isIntact {
			frames = append(frames, m)
		}
	}
	slices.SortFunc(frames, func(a, b mirroredFrame) int { return cmp.Compare(a.Commit, b.Commit) })
	return frames, nil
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
	offset := int64(getField(mirrorPositionOffset))
	reader := &windowReader{start: offset, size: offset + int64(len(m.data)), window: m.data}
	var err error
	m.Frame, err = l.readFrame(reader, getField(mirrorSegmentOffset), offset, reader.size)
	return m, err == nil
}

// restoreEnd repairs last, which may be nil, from its mirror file. It also restores the mirrored frames after end, the
// end of the replay, and passes them to visit. If frames before those are lost, that leaves a gap in the commit numbers.
func (l *Log) restoreEnd(end Position, last *Frame, visit func(*Frame) error) error {
	if l.directory.IsReadOnly() {
		return nil
	}
	frames, err := l.readMirrors()
	if err != nil {
		return err
	}
	for _, m := range frames {
		isLast := last != nil && m.Commit == last.Commit && m.Segment == last.Segment && m.Offset == last.Offset && m.checksum == last.checksum
		isLater := m.Commit > end.Commit && m.Segment >= end.Segment && m.Offset >= end.getOffsetIn(m.Segment)
		if !isLast && !isLater {
			continue
		}
		isRestored, err := l.restoreFrame(m)
		if isRestored && isLater {
			end, err = end.Advance(m.Frame), visit(m.Frame)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreFrame reports whether the segment of m has that frame afterwards. It does not write to a missing, truncated or
// unreadable segment: that is an ordinary torn write, an older copy of the log, or a fault which other checks report.
func (l *Log) restoreFrame(m mirroredFrame) (bool, error) {
	file, err := l.directory.FS.Open(l.GetSegmentPath(m.Segment))
	if err != nil {
		return false, ignoreDamage(err)
	}
	defer file.Close()
	stored := make([]byte, len(m.data))
	if count, err := file.ReadAt(stored, m.Offset); count < len(stored) || bytes.Equal(stored, m.data) {
		return count == len(stored), ignoreDamage(err)
	}
	l.options.Logger.Warn("restoring a torn or corrupt commit from its mirror file", "commit", m.Commit)
	err = l.modifySegment(m.Segment, func(file vfs.File) error {
		return l.directory.WriteWithSpare(func() error {
			_, err := file.WriteAt(m.data, m.Offset)
			return err
		})
	})
	return err == nil, err
}
