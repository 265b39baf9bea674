package commitlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// A frame is a header, the extents of its bodies, and its encoded decisions.
// These are the offsets in the header, whose integers are little-endian.
const (
	frameMagic             = "\xf7PL1"
	frameCommitOffset      = 4
	frameBodyBytesOffset   = 12
	frameDecisionsOffset   = 16
	frameChecksumOffset    = 20
	frameHeaderCheckOffset = 28
	FrameHeaderSize        = 32
)

const historyHashSize = 8

// searchWindowBytes is what a search for a frame reads at a time.
const searchWindowBytes = 16 << 10

// Frame is one group commit.
type Frame struct {
	Commit      uint64
	Segment     uint64
	Offset, End int64
	// checksum covers the encoded state and changes.
	checksum uint64
	bodyEnd  int64

	// State is set if it changed, and in the first frame of each segment.
	State   *schema.MemberState
	Changes []schema.Change
	// trailer is the result of encodeTrailer, or a prefix of it in a frame of an earlier format.
	trailer []byte
}

func (f *Frame) Code(c *wire.Codec) {
	wire.Optional(c, &f.State)
	wire.Slice(c, &f.Changes)
	c.Remainder(&f.trailer)
}

// encodeTrailer returns the trailer of a frame: one more than the number of sectors in which its bodies have only zeros,
// and the history hash of its predecessor. That hash is odd and big-endian, so the last byte of a frame is never zero.
func encodeTrailer(zeroSectorCount, previousHistory uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.AppendUvarint(nil, zeroSectorCount+1), previousHistory)
}

// decodeTrailer returns the arguments of encodeTrailer. zeroSectorCount is 0 before format 3, and previousHistory before format 4.
func (f *Frame) decodeTrailer() (zeroSectorCount, previousHistory uint64) {
	encodedCount, size := binary.Uvarint(f.trailer)
	if size > 0 && len(f.trailer) >= size+historyHashSize {
		previousHistory = binary.BigEndian.Uint64(f.trailer[size:])
	}
	return max(encodedCount, 1) - 1, previousHistory
}

// ContainsBody reports whether the body of e was written by this frame.
func (f *Frame) ContainsBody(e *schema.Entry) bool {
	return e.Location.File == f.Segment && e.Location.Offset >= f.Offset
}

// checksumHeader binds a header to one position in one data directory.
func (l *Log) checksumHeader(f *Frame, header []byte) uint32 {
	return uint32(xxh3.HashSeed(header[:frameHeaderCheckOffset], l.options.Salt^f.Segment<<36^uint64(f.Offset)))
}

// encodeFrame completes buffer, which has room for the header and the bodies of f, the frame after previous.
func (l *Log) encodeFrame(previous Position, f *Frame, buffer []byte) []byte {
	bodyEnd := len(buffer)
	f.bodyEnd = f.Offset + int64(bodyEnd)
	f.trailer = encodeTrailer(countZeroSectors(buffer[FrameHeaderSize:], f.Offset+FrameHeaderSize), previous.History)
	buffer = wire.Append(buffer, f)
	f.checksum, f.End = xxh3.Hash(buffer[bodyEnd:]), f.Offset+int64(len(buffer))
	copy(buffer, frameMagic)
	binary.LittleEndian.PutUint64(buffer[frameCommitOffset:], f.Commit)
	binary.LittleEndian.PutUint32(buffer[frameBodyBytesOffset:], uint32(bodyEnd-FrameHeaderSize))
	binary.LittleEndian.PutUint32(buffer[frameDecisionsOffset:], uint32(len(buffer)-bodyEnd))
	binary.LittleEndian.PutUint64(buffer[frameChecksumOffset:], f.checksum)
	binary.LittleEndian.PutUint32(buffer[frameHeaderCheckOffset:], l.checksumHeader(f, buffer))
	return buffer
}

// decodeHeader completes f, which has its segment and offset, and reports whether header is intact.
func (l *Log) decodeHeader(f *Frame, header []byte) bool {
	f.Commit = binary.LittleEndian.Uint64(header[frameCommitOffset:])
	f.checksum = binary.LittleEndian.Uint64(header[frameChecksumOffset:])
	f.bodyEnd = f.Offset + FrameHeaderSize + int64(binary.LittleEndian.Uint32(header[frameBodyBytesOffset:]))
	f.End = f.bodyEnd + int64(binary.LittleEndian.Uint32(header[frameDecisionsOffset:]))
	return string(header[:len(frameMagic)]) == frameMagic &&
		binary.LittleEndian.Uint32(header[frameHeaderCheckOffset:]) == l.checksumHeader(f, header)
}

// readFrame reads the frame at offset, without its bodies.
func (l *Log) readFrame(file io.ReaderAt, segment uint64, offset, fileSize int64) (*Frame, error) {
	return l.readFrameParts(file, segment, offset, fileSize, true)
}

// frameState decodes only the state of a frame.
type frameState Frame

func (f *frameState) Code(c *wire.Codec) {
	wire.Optional(c, &f.State)
	c.SkipRemainder()
}

// readFrameParts is readFrame, but only verifies the changes and the trailer unless decodesChanges is set.
func (l *Log) readFrameParts(file io.ReaderAt, segment uint64, offset, fileSize int64, decodesChanges bool) (*Frame, error) {
	f, header := &Frame{Segment: segment, Offset: offset}, make([]byte, FrameHeaderSize)
	if _, err := file.ReadAt(header, offset); err != nil {
		return nil, err
	}
	if !l.decodeHeader(f, header) {
		return nil, filesystem.ErrChecksum
	}
	if f.End > fileSize {
		return nil, io.ErrUnexpectedEOF
	}
	decisions := make([]byte, f.End-f.bodyEnd)
	if _, err := file.ReadAt(decisions, f.bodyEnd); err != nil {
		return nil, err
	}
	if xxh3.Hash(decisions) != f.checksum {
		return nil, filesystem.ErrChecksum
	} else if !decodesChanges {
		return f, wire.Decode(decisions, (*frameState)(f))
	}
	return f, wire.Decode(decisions, f)
}

// ErrStopScan is for the visit function of ScanFrames to end the scan without an error.
var ErrStopScan = errors.New("stop scan")

// ScanFrames visits the intact frames of a segment from offset on, and skips
// everything else. A skipped commit shows as a gap in the commit numbers.
func (l *Log) ScanFrames(segment uint64, offset int64, visit func(*Frame) error) error {
	return l.scanFrames(segment, offset, true, visit)
}

func (l *Log) scanFrames(segment uint64, offset int64, decodesChanges bool, visit func(*Frame) error) error {
	file, err := l.directory.FS.Open(l.GetSegmentPath(segment))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	reader := &scannedSegment{ReaderAt: file, log: l, number: segment}
	for offset < info.Size() && reader.failure == nil {
		f, err := l.readFrameParts(reader, segment, offset, info.Size(), decodesChanges)
		switch {
		case err == nil:
			offset, err = f.End, visit(f)
		case filesystem.IsDamage(err):
			offset, err = findFrameMagic(reader, offset+1, info.Size())
		}
		if errors.Is(err, ErrStopScan) {
			break
		} else if err != nil {
			return fmt.Errorf("segment %d: %w", segment, err)
		}
	}
	return reader.failure
}

// findFrame returns the intact frame with that commit number which ends at end, or nil.
// It searches backward, and so reads no earlier frame if it finds this one.
func (l *Log) findFrame(commit, segment uint64, end int64) (_ *Frame, failure error) {
	opened, err := l.directory.FS.Open(l.GetSegmentPath(segment))
	if err != nil {
		return nil, cmp.Or(l.noteReadError(segment, end, err), ignoreDamage(err))
	}
	defer opened.Close()
	file := &scannedSegment{ReaderAt: opened, log: l, number: segment}
	defer func() { failure = cmp.Or(file.failure, failure) }()
	prefix, window := binary.LittleEndian.AppendUint64([]byte(frameMagic), commit), make([]byte, searchWindowBytes)
	for searchEnd := end; searchEnd >= int64(len(prefix)); {
		start := max(0, searchEnd-searchWindowBytes)
		count, err := file.ReadAt(window[:searchEnd-start], start)
		if ignoreDamage(err) != nil {
			return nil, err
		}
		if index := bytes.LastIndex(window[:count], prefix); index >= 0 {
			start += int64(index)
			if f, err := l.readFrame(file, segment, start, end); err == nil && f.End == end {
				return f, nil
			} else if ignoreDamage(err) != nil {
				return nil, err
			}
		}
		searchEnd = start + int64(len(prefix)) - 1
	}
	return nil, nil
}

func ignoreDamage(err error) error {
	if filesystem.IsDamage(err) {
		return nil
	}
	return err
}

// findFrameMagic returns the next offset with frameMagic, or fileSize.
func findFrameMagic(file io.ReaderAt, offset, fileSize int64) (int64, error) {
	window := make([]byte, searchWindowBytes)
	for ; offset < fileSize; offset += int64(len(window) - len(frameMagic)) {
		count, err := file.ReadAt(window, offset)
		if err != nil && !filesystem.IsDamage(err) {
			return 0, err
		}
		if index := bytes.Index(window[:count], []byte(frameMagic)); index >= 0 {
			return offset + int64(index), nil
		}
	}
	return fileSize, nil
}
