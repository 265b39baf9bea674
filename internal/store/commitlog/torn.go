package commitlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"plenum/internal/store/filesystem"
)

// This file distinguishes a torn frame, which was never acknowledged, from a corrupt one, which may have been.
// A frame is written only over zeros or past the end of its file, and a device writes each sector atomically.
// A torn frame therefore is truncated, or has a sector of zeros that it was not written with.

// sectorBytes is the smallest unit that a device writes.
const sectorBytes = 512

// countZeroSectors splits data, which is at offset in its file, at the sector boundaries, and counts the parts that have only zeros.
func countZeroSectors(data []byte, offset int64) (count uint64) {
	var zeros [sectorBytes]byte
	for size := sectorBytes - int(offset%sectorBytes); len(data) > 0; size = sectorBytes {
		size = min(size, len(data))
		if bytes.Equal(data[:size], zeros[:size]) {
			count++
		}
		data = data[size:]
	}
	return count
}

// HasTornBodies reports whether the bodies of last have more sectors of zeros than they were written with.
func (l *Log) HasTornBodies(last *Frame) (bool, error) {
	file, err := l.directory.FS.Open(l.GetSegmentPath(last.Segment))
	if err != nil {
		return false, err
	}
	defer file.Close()
	writtenCount, _ := last.decodeTrailer()
	count, err := readZeroSectorCount(file, last.Offset+FrameHeaderSize, last.bodyEnd)
	return count > writtenCount, err
}

// readZeroSectorCount is countZeroSectors for the bytes of file from start to end.
func readZeroSectorCount(file io.ReaderAt, start, end int64) (uint64, error) {
	data := make([]byte, end-start)
	_, err := file.ReadAt(data, start)
	return countZeroSectors(data, start), err
}

// FindCorruptEnd returns, given the end of the replay, the problem that a frame follows which is neither intact nor torn, or "".
func (l *Log) FindCorruptEnd(end Position) (string, error) {
	for _, g := range l.Segments.List() {
		if g.Number < end.Segment {
			continue
		}
		start := Position{Commit: end.Commit, Segment: g.Number, Offset: end.GetOffsetIn(g.Number)}
		isCorrupt, err := l.isFrameCorrupt(start)
		if err := cmp.Or(l.noteReadError(g.Number, start.Offset+FrameHeaderSize, err), ignoreDamage(err)); err != nil {
			return "", err
		}
		if isCorrupt {
			return fmt.Sprintf("the frame after commit %d, at offset %d of segment %d, is corrupt and may have acknowledged writes",
				end.Commit, start.Offset, g.Number), nil
		}
	}
	return "", nil
}

// isFrameCorrupt reports whether the header or the decisions at start fail their checksum although none of their sectors is torn.
func (l *Log) isFrameCorrupt(start Position) (bool, error) {
	file, err := l.directory.FS.Open(l.GetSegmentPath(start.Segment))
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() < start.Offset+FrameHeaderSize {
		return false, err
	}
	header := make([]byte, FrameHeaderSize)
	if _, err := file.ReadAt(header, start.Offset); err != nil || bytes.Equal(header, l.encodeContinuation(start)) {
		return false, err
	}
	f := &Frame{Segment: start.Segment, Offset: start.Offset}
	if !l.decodeHeader(f, header) {
		if countZeroSectors(header, f.Offset) > 0 {
			return false, nil
		} else if bytes.HasPrefix(header, []byte(frameMagic)) || f.Commit == start.Commit+1 {
			return true, nil
		}
		// An earlier release did not erase a frame that lacked space, whose rest may thus follow a shorter one.
		previous, err := l.findFrame(start.Commit, start.Segment, start.Offset)
		return previous == nil || len(previous.trailer) > 0, err
	}
	if _, err := l.readFrame(file, f.Segment, f.Offset, info.Size()); !errors.Is(err, filesystem.ErrChecksum) {
		return false, err
	}
	// The decisions may begin with zeros, so their first sector counts whole.
	count, err := readZeroSectorCount(file, max(f.Offset, f.bodyEnd-f.bodyEnd%sectorBytes), f.End)
	return count == 0 && err == nil, err
}

// eraseIncompleteFrame overwrites with zeros what a write that lacked space has left after the last frame.
func (l *Log) eraseIncompleteFrame() error {
	return l.directory.RetryTransient(func() error {
		info, err := l.file.Stat()
		if err != nil || info.Size() <= l.offset {
			return l.directory.HandleWriteError(err)
		}
		if _, err := l.file.WriteAt(make([]byte, info.Size()-l.offset), l.offset); err != nil {
			return l.directory.HandleWriteError(err) // A copy-on-write file system may lack space even for this.
		}
		return l.syncSegment()
	})
}
