package commitlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file decides which mirrored frames a start writes to their segments.

const repairOperation = "repairing a commit from its mirror file"

func (m mirroredFrame) isAfter(end Position) bool {
	return m.Commit > end.Commit && m.Segment >= end.Segment && m.Offset >= end.GetOffsetIn(m.Segment)
}

// isEndOf reports whether the log that led to position ends with m.
func (m mirroredFrame) isEndOf(position Position) bool {
	return m.Segment == position.Segment && m.End == position.Offset && m.previous.Advance(m.Frame).History == position.History
}

// differsOnlyInZeros reports whether m has every nonzero byte of stored.
func (m mirroredFrame) differsOnlyInZeros(stored []byte) bool {
	return slices.EqualFunc(stored, m.data, func(storedByte, mirroredByte byte) bool { return storedByte == 0 || storedByte == mirroredByte })
}

// compareParts compares the header and the decisions of m with stored, the bytes in its range.
func (m mirroredFrame) compareParts(stored []byte) (isHeaderEqual, areDecisionsEqual bool) {
	decisionsOffset := m.bodyEnd - m.Offset
	return bytes.Equal(stored[:FrameHeaderSize], m.data[:FrameHeaderSize]), bytes.Equal(stored[decisionsOffset:], m.data[decisionsOffset:])
}

// fillsGap reports whether m has exactly the commit number and the bytes between end and next.
func (m mirroredFrame) fillsGap(end Position, next *Frame) bool {
	afterMirror := end.Advance(m.Frame)
	return m.Commit == end.Commit+1 && m.Segment >= end.Segment && m.Offset == end.GetOffsetIn(m.Segment) &&
		next.Commit == m.Commit+1 && next.Segment >= m.Segment && next.Offset == afterMirror.GetOffsetIn(next.Segment)
}

// repairKnownFrames repairs the mirrored frames that are known to be in the log, whose index ends at indexed. The mirror files
// and the index may be stale, or from another history of the directory. So a frame is known only if the segment has its header
// and its decisions, or if a history hash names it and the segment agrees. That hash is the index's, or that of a known successor.
//
// Without the repair the frame is damaged like any older one, so only a failed sync is returned.
func (l *Log) repairKnownFrames(indexed Position) error {
	if l.directory.IsReadOnly() {
		return nil
	}
	var beforeSuccessor Position
	for _, m := range slices.Backward(l.readMirrors()) {
		stored, err := l.readStoredFrame(m)
		l.lifecycle.LogFailure(repairOperation, err)
		if stored == nil || !l.isFrameKnown(m, stored, indexed, beforeSuccessor) {
			continue
		}
		beforeSuccessor = m.previous
		if !bytes.Equal(stored, m.data) {
			l.repairFrame(m)
		}
	}
	return l.lifecycle.Err()
}

// isFrameKnown reports whether stored, the bytes in the range of m, are that frame or what damage has left of it.
func (l *Log) isFrameKnown(m mirroredFrame, stored []byte, indexed, beforeSuccessor Position) bool {
	isHeaderEqual, areDecisionsEqual := m.compareParts(stored)
	hasSuccessor := m.isEndOf(beforeSuccessor)
	if !hasSuccessor && !m.isEndOf(indexed) {
		return isHeaderEqual && areDecisionsEqual
	} else if isHeaderEqual || areDecisionsEqual {
		return true
	}
	// Zeros may also be in the body of another frame, unless a frame is known to end with them.
	size, err := l.GetSegmentSize(m.Segment)
	return m.differsOnlyInZeros(stored) && (hasSuccessor || err == nil && size == m.End)
}

// repairGap repairs and returns the one frame that the replay has skipped between end and next, or returns nil.
// As in repairKnownFrames, only a failed sync is an error.
func (l *Log) repairGap(end Position, next *Frame) (*Frame, error) {
	if next.Commit != end.Commit+2 || l.directory.IsReadOnly() {
		return nil, nil
	}
	for _, m := range l.readMirrors() {
		if !m.fillsGap(end, next) {
			continue
		}
		isSkippedFrame, err := l.isSkippedFrame(m, end, next)
		l.lifecycle.LogFailure(repairOperation, err)
		if isSkippedFrame && l.repairFrame(m) {
			return m.Frame, nil
		}
	}
	return nil, l.lifecycle.Err()
}

// isSkippedFrame reports whether m, which fills the gap between end and next, is from the history of next.
func (l *Log) isSkippedFrame(m mirroredFrame, end Position, next *Frame) (bool, error) {
	if _, expectedHistory := next.decodeTrailer(); expectedHistory != 0 {
		// A write beyond the end of a truncated segment would hide the loss of earlier frames.
		size, err := l.GetSegmentSize(m.Segment)
		return err == nil && size >= m.Offset && end.Advance(m.Frame).History == expectedHistory, err
	}
	// Before format 4 a frame does not name its predecessor. Another history may have a frame of the same length, so the
	// segment must still have the header or the decisions of m. At the end of a segment, m may be a discarded frame.
	if m.previous.History != end.History || next.Segment != m.Segment {
		return false, nil
	}
	stored, err := l.readStoredFrame(m)
	if stored == nil {
		return false, err
	}
	isHeaderEqual, areDecisionsEqual := m.compareParts(stored)
	return isHeaderEqual || areDecisionsEqual, nil
}

// repairFrame writes m to its segment, and reports whether it is durable there. A failed sync stops the store.
func (l *Log) repairFrame(m mirroredFrame) bool {
	var writeErr error
	err := l.modifySegment(m.Segment, func(file vfs.File) error {
		writeErr = l.writeMirroredFrame(file, m)
		return nil
	})
	err = errors.Join(writeErr, err)
	l.lifecycle.LogFailure(repairOperation, err)
	return err == nil
}

// readMirrorsForEnd is readMirrors, but returns nothing if the successor of end is from another history.
func (l *Log) readMirrorsForEnd(end Position) []mirroredFrame {
	frames := l.readMirrors()
	for _, m := range frames {
		if !end.HasGaps && m.Commit == end.Commit+1 && m.previous.History != 0 && m.previous.History != end.History {
			return nil
		}
	}
	return frames
}

// restoreEnd repairs last, which may be nil, from its mirror file. It also restores the mirrored frames after end, the
// end of the replay, and passes them to visit. If frames before those are lost, that leaves a gap in the commit numbers.
func (l *Log) restoreEnd(end Position, last *Frame, visit func(*Frame) error) error {
	if l.directory.IsReadOnly() {
		return nil
	}
	for _, m := range l.readMirrorsForEnd(end) {
		isLast := last != nil && m.Commit == last.Commit && m.Segment == last.Segment && m.Offset == last.Offset && m.checksum == last.checksum
		isLater := m.isAfter(end)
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

// FindRestorableCommit returns, given the end of a read-only replay, the problem that a start would restore a later frame, or "".
func (l *Log) FindRestorableCommit(end Position) (string, error) {
	for _, m := range l.readMirrorsForEnd(end) {
		if !m.isAfter(end) {
			continue
		}
		if stored, err := l.readStoredFrame(m); err != nil {
			return "", err
		} else if stored != nil {
			return fmt.Sprintf("commit %d, which may have acknowledged writes, is intact only in %s; start the node to restore it",
				m.Commit, l.GetMirrorPath(m.Commit)), nil
		}
	}
	return "", nil
}

// readStoredFrame returns what the segment has in the range of m, or nil if it is missing, truncated or unreadable, or starts another frame.
func (l *Log) readStoredFrame(m mirroredFrame) ([]byte, error) {
	file, err := l.directory.FS.Open(l.GetSegmentPath(m.Segment))
	if err != nil {
		return nil, ignoreDamage(err)
	}
	defer file.Close()
	stored := make([]byte, len(m.data))
	if count, err := file.ReadAt(stored, m.Offset); count < len(stored) {
		return nil, ignoreDamage(err)
	}
	if header := stored[:FrameHeaderSize]; !bytes.HasPrefix(m.data, header) && l.decodeHeader(&Frame{Segment: m.Segment, Offset: m.Offset}, header) {
		return nil, nil
	}
	return stored, nil
}

// restoreFrame reports whether the segment of m has that frame afterwards. It does not write to a missing, truncated or
// unreadable segment: that is an ordinary torn write, an older copy of the log, or a fault which other checks report.
func (l *Log) restoreFrame(m mirroredFrame) (bool, error) {
	stored, err := l.readStoredFrame(m)
	if stored == nil || bytes.Equal(stored, m.data) {
		return stored != nil, err
	}
	err = l.modifySegment(m.Segment, func(file vfs.File) error { return l.writeMirroredFrame(file, m) })
	return err == nil, err
}

func (l *Log) writeMirroredFrame(segment vfs.File, m mirroredFrame) error {
	l.options.Logger.Warn("restoring a torn or corrupt commit from its mirror file", "commit", m.Commit)
	return l.directory.WriteWithSpare(func() error {
		_, err := segment.WriteAt(m.data, m.Offset)
		return err
	})
}
