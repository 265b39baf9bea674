package commitlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/store/filesystem"
)

// continuationMagic starts a continuation marker, which follows the last frame of
// a sealed segment and says that a later segment has the next commit. Without it,
// a log that has lost its later segments would be a valid, shorter log.
const continuationMagic = "\xf7PLC"

// encodeContinuation returns the marker that belongs at end. It has the layout of
// a frame header without lengths.
func (l *Log) encodeContinuation(end Position) []byte {
	marker := make([]byte, FrameHeaderSize)
	copy(marker, continuationMagic)
	binary.LittleEndian.PutUint64(marker[frameCommitOffset:], end.Commit+1)
	checksum := l.checksumHeader(&Frame{Segment: end.Segment, Offset: end.Offset}, marker)
	binary.LittleEndian.PutUint32(marker[frameHeaderCheckOffset:], checksum)
	return marker
}

// markContinuation writes the marker of the previous segment if next, which is
// durable and not yet published, starts a new one. The marker is not synced, and
// its absence proves nothing.
func (l *Log) markContinuation(end Position, next *Frame) {
	if end.Commit == 0 || end.Segment == next.Segment {
		return
	}
	path := l.GetSegmentPath(end.Segment)
	size, err := filesystem.GetFileSize(l.directory.FS, path)
	// A write to a missing or truncated segment would hide the loss.
	if err == nil && size >= end.Offset {
		var file vfs.File
		if file, err = l.directory.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err == nil {
			_, err = file.WriteAt(l.encodeContinuation(end), end.Offset)
			err = errors.Join(err, file.Close())
		}
	}
	l.lifecycle.LogFailure("marking the end of a segment", err)
}

// FindEndProblem returns, given the end of the replay, the evidence that the directory
// is not the whole of one store, or "".
func (l *Log) FindEndProblem(end Position) (string, error) {
	if problem := l.findUnreadableEnd(end); problem != "" {
		return problem, nil
	}
	if problem, err := l.FindPositionProblem(end); problem != "" || err != nil || end.Commit == 0 {
		return problem, err
	}
	file, err := l.directory.FS.Open(l.GetSegmentPath(end.Segment))
	if err != nil {
		return "", err
	}
	defer file.Close()
	marker := make([]byte, FrameHeaderSize)
	if _, err := file.ReadAt(marker, end.Offset); err != nil {
		err = cmp.Or(l.noteReadError(end.Segment, end.Offset+FrameHeaderSize, err), ignoreDamage(err))
		return l.findUnreadableEnd(end), err
	}
	if !bytes.Equal(marker, l.encodeContinuation(end)) {
		return "", nil
	}
	return fmt.Sprintf("the log continues after commit %d, but the segments after segment %d are missing or unreadable",
		end.Commit, end.Segment), nil
}

// FindPositionProblem returns why the log does not have the frame that ends at
// position, or "". Compaction never deletes the segment of the index's position.
func (l *Log) FindPositionProblem(position Position) (string, error) {
	if position.Commit == 0 {
		return "", nil
	}
	problem := fmt.Sprintf("the index ends at commit %d in segment %d, ", position.Commit, position.Segment)
	switch size, err := l.GetSegmentSize(position.Segment); {
	case err != nil:
		return "", err
	case size < 0:
		return problem + "which is missing", nil
	case size < position.Offset:
		return problem + fmt.Sprintf("which has %d bytes instead of at least %d", size, position.Offset), nil
	}
	f, err := l.findFrame(position.Commit, position.Segment, position.Offset)
	if err != nil || f != nil && (Position{History: position.PreviousHistory}).Advance(f).History == position.History {
		return "", err
	}
	return problem + "which has another or a damaged commit there", nil
}

// CountBytesAfter returns the size of the log beyond end.
func (l *Log) CountBytesAfter(end Position) (int64, error) {
	byteCount := -end.Offset
	for _, g := range l.Segments.List() {
		if g.Number >= end.Segment {
			size, err := l.GetSegmentSize(g.Number)
			if err != nil {
				return 0, err
			}
			byteCount += max(size, 0)
		}
	}
	return byteCount, nil
}
