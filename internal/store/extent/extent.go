// Package extent is the checksummed layout of a stored body or blob chunk.
package extent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrRange is the error of CheckRange.
var ErrRange = errors.New("range is outside the content")

// Extent is a stored body or blob chunk: Size contiguous bytes, then one CRC-32C
// for each block. The CRCs start from Seed, which names the content, so intact
// bytes of other content do not pass.
type Extent struct {
	Offset, Size int64
	Seed         uint32
}

// checksumBlock returns the CRC of the first block of data.
func checksumBlock(seed uint32, blockIndex int64, data []byte) uint32 {
	return crc32.Update(seed+uint32(blockIndex), castagnoli, data[:min(schema.BlockSize, len(data))])
}

// AppendChecksums appends the CRCs that follow data in an Extent with seed.
func AppendChecksums(buffer []byte, seed uint32, data []byte) []byte {
	for index := range schema.CountBlocks(int64(len(data))) {
		buffer = binary.LittleEndian.AppendUint32(buffer, checksumBlock(seed, index, data[index*schema.BlockSize:]))
	}
	return buffer
}

// Preloader is a file that can start to load a range without waiting for it.
type Preloader interface{ Preload(offset, length int64) }

// GetReadSize returns the size of the buffer that Read needs for a range: its blocks, and the checksums up to its last block.
func (x Extent) GetReadSize(offset, length int64) int64 {
	endBlock := schema.CountBlocks(offset + length)
	return min(endBlock*schema.BlockSize, x.Size) - offset/schema.BlockSize*schema.BlockSize + endBlock*schema.ChecksumSize
}

// Read returns a verified range of the extent, in *buffer. A range that reaches
// the last block takes one system call, and any other takes two.
func (x Extent) Read(file io.ReaderAt, offset, length int64, buffer *[]byte) ([]byte, error) {
	firstBlock, endBlock := offset/schema.BlockSize, schema.CountBlocks(offset+length)
	start, end := firstBlock*schema.BlockSize, min(endBlock*schema.BlockSize, x.Size)
	stored := GrowBuffer(buffer, x.GetReadSize(offset, length))
	data, checksums := stored[:end-start], stored[end-start:]
	var err error
	if end == x.Size {
		_, err = file.ReadAt(stored, x.Offset+start)
	} else {
		if preloader, ok := file.(Preloader); ok { // The second read would otherwise wait in the device's queue again.
			preloader.Preload(x.Offset+x.Size, int64(len(checksums)))
		}
		if _, err = file.ReadAt(data, x.Offset+start); err == nil {
			_, err = file.ReadAt(checksums, x.Offset+x.Size)
		}
	}
	if err != nil {
		return nil, err
	}
	for index := firstBlock; index < endBlock; index++ {
		expected := binary.LittleEndian.Uint32(checksums[index*schema.ChecksumSize:])
		if checksumBlock(x.Seed, index, data[index*schema.BlockSize-start:]) != expected {
			return nil, fmt.Errorf("block at offset %d: %w", x.Offset+index*schema.BlockSize, filesystem.ErrChecksum)
		}
	}
	return data[offset-start:][:length:length], nil
}

// GrowBuffer returns the first size bytes of *buffer, which it replaces if that is too small.
func GrowBuffer(buffer *[]byte, size int64) []byte {
	if int64(cap(*buffer)) < size {
		*buffer = make([]byte, size)
	}
	return (*buffer)[:size]
}

// CheckRange returns ErrRange unless content of size bytes has length bytes at offset.
func CheckRange(offset, length, size int64) error {
	if offset < 0 || length < 0 || length > size || offset > size-length {
		return fmt.Errorf("%w: %d bytes at offset %d of %d", ErrRange, length, offset, size)
	}
	return nil
}

// ComputeBodySeed returns the seed of a body with that content version.
func ComputeBodySeed(version record.Version) uint32 {
	var buffer [17]byte
	binary.BigEndian.PutUint64(buffer[1:], version.Time)
	binary.BigEndian.PutUint64(buffer[9:], version.Writer)
	return uint32(xxh3.Hash(buffer[:]))
}

// GetBody returns the extent of the body of e.
func GetBody(e *schema.Entry) Extent {
	return Extent{Offset: e.Location.Offset, Size: e.Size, Seed: ComputeBodySeed(e.GetContentVersion())}
}
