package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"plenum/internal/store/filesystem"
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
	frameHeaderSize        = 32
)

// frame is one group commit.
type frame struct {
	commit      uint64
	segment     uint64
	offset, end int64
	// checksum covers the encoded state and changes.
	checksum uint64

	// state is set if it changed, and in the first frame of each segment.
	state   *memberState
	changes []change
}

func (f *frame) Code(c *wire.Codec) {
	wire.Optional(c, &f.state)
	wire.Slice(c, &f.changes)
}

// containsBody reports whether the body of e was written by this frame.
func (f *frame) containsBody(e *entry) bool {
	return e.Location.File == f.segment && e.Location.Offset >= f.offset
}

// checksumHeader binds a header to one position in one data directory.
func (s *Store) checksumHeader(f *frame, header []byte) uint32 {
	return uint32(xxh3.HashSeed(header[:frameHeaderCheckOffset], s.identity.Salt^f.segment<<36^uint64(f.offset)))
}

// encodeFrame completes buffer, which has room for the header and the bodies.
func (s *Store) encodeFrame(f *frame, buffer []byte) []byte {
	bodyEnd := len(buffer)
	buffer = wire.Append(buffer, f)
	f.checksum, f.end = xxh3.Hash(buffer[bodyEnd:]), f.offset+int64(len(buffer))
	copy(buffer, frameMagic)
	binary.LittleEndian.PutUint64(buffer[frameCommitOffset:], f.commit)
	binary.LittleEndian.PutUint32(buffer[frameBodyBytesOffset:], uint32(bodyEnd-frameHeaderSize))
	binary.LittleEndian.PutUint32(buffer[frameDecisionsOffset:], uint32(len(buffer)-bodyEnd))
	binary.LittleEndian.PutUint64(buffer[frameChecksumOffset:], f.checksum)
	binary.LittleEndian.PutUint32(buffer[frameHeaderCheckOffset:], s.checksumHeader(f, buffer))
	return buffer
}

// readFrame reads the frame at offset, without its bodies.
func (s *Store) readFrame(file io.ReaderAt, segment uint64, offset, fileSize int64) (*frame, error) {
	f, header := &frame{segment: segment, offset: offset}, make([]byte, frameHeaderSize)
	if _, err := file.ReadAt(header, offset); err != nil {
		return nil, err
	}
	if string(header[:len(frameMagic)]) != frameMagic || binary.LittleEndian.Uint32(header[frameHeaderCheckOffset:]) != s.checksumHeader(f, header) {
		return nil, filesystem.ErrChecksum
	}
	f.commit, f.checksum = binary.LittleEndian.Uint64(header[frameCommitOffset:]), binary.LittleEndian.Uint64(header[frameChecksumOffset:])
	bodyEnd := offset + frameHeaderSize + int64(binary.LittleEndian.Uint32(header[frameBodyBytesOffset:]))
	if f.end = bodyEnd + int64(binary.LittleEndian.Uint32(header[frameDecisionsOffset:])); f.end > fileSize {
		return nil, io.ErrUnexpectedEOF
	}
	decisions := make([]byte, f.end-bodyEnd)
	if _, err := file.ReadAt(decisions, bodyEnd); err != nil {
		return nil, err
	}
	if xxh3.Hash(decisions) != f.checksum {
		return nil, filesystem.ErrChecksum
	}
	return f, wire.Decode(decisions, f)
}

// scanFrames visits the intact frames of a segment from offset on, and skips
// everything else. A skipped commit shows as a gap in the commit numbers.
func (s *Store) scanFrames(segment uint64, offset int64, visit func(*frame) error) error {
	file, err := s.fs.Open(s.getSegmentPath(segment))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for offset < info.Size() {
		f, err := s.readFrame(file, segment, offset, info.Size())
		switch {
		case err == nil:
			offset, err = f.end, visit(f)
		case isDamage(err):
			offset, err = findFrameMagic(file, offset+1, info.Size())
		}
		if err != nil {
			return fmt.Errorf("segment %d: %w", segment, err)
		}
	}
	return nil
}

// findFrameMagic returns the next offset with frameMagic, or fileSize.
func findFrameMagic(file io.ReaderAt, offset, fileSize int64) (int64, error) {
	window := make([]byte, 16<<10)
	for ; offset < fileSize; offset += int64(len(window) - len(frameMagic)) {
		count, err := file.ReadAt(window, offset)
		if err != nil && !isDamage(err) {
			return 0, err
		}
		if index := bytes.Index(window[:count], []byte(frameMagic)); index >= 0 {
			return offset + int64(index), nil
		}
	}
	return fileSize, nil
}
