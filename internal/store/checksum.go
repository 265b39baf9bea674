package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errRange   = errors.New("range is outside the content")
)

// extent is a stored body or blob chunk: size contiguous bytes, then one CRC-32C
// for each block. The CRCs start from seed, which names the content, so intact
// bytes of other content do not pass.
type extent struct {
	offset, size int64
	seed         uint32
}

func computeBodySeed(version record.Version) uint32 {
	var buffer [17]byte
	binary.BigEndian.PutUint64(buffer[1:], version.Time)
	binary.BigEndian.PutUint64(buffer[9:], version.Writer)
	return uint32(xxh3.Hash(buffer[:]))
}

func getBodyExtent(e *schema.Entry) extent {
	return extent{offset: e.Location.Offset, size: e.Size, seed: computeBodySeed(e.GetWriteVersion())}
}

// checksumBlock returns the CRC of the first block of data.
func checksumBlock(seed uint32, blockIndex int64, data []byte) uint32 {
	return crc32.Update(seed+uint32(blockIndex), castagnoli, data[:min(schema.BlockSize, len(data))])
}

func appendChecksums(buffer []byte, seed uint32, data []byte) []byte {
	for index := range schema.CountBlocks(int64(len(data))) {
		buffer = binary.LittleEndian.AppendUint32(buffer, checksumBlock(seed, index, data[index*schema.BlockSize:]))
	}
	return buffer
}

// read returns a verified range of the extent, in *buffer. A range that reaches
// the last block takes one system call, and any other takes two.
func (x extent) read(file io.ReaderAt, offset, length int64, buffer *[]byte) ([]byte, error) {
	firstBlock, endBlock := offset/schema.BlockSize, schema.CountBlocks(offset+length)
	start, end := firstBlock*schema.BlockSize, min(endBlock*schema.BlockSize, x.size)
	stored := growBuffer(buffer, end-start+endBlock*schema.ChecksumSize)
	data, checksums := stored[:end-start], stored[end-start:]
	var err error
	if end == x.size {
		_, err = file.ReadAt(stored, x.offset+start)
	} else if _, err = file.ReadAt(data, x.offset+start); err == nil {
		_, err = file.ReadAt(checksums, x.offset+x.size)
	}
	if err != nil {
		return nil, err
	}
	for index := firstBlock; index < endBlock; index++ {
		if checksumBlock(x.seed, index, data[index*schema.BlockSize-start:]) != binary.LittleEndian.Uint32(checksums[index*schema.ChecksumSize:]) {
			return nil, fmt.Errorf("block at offset %d: %w", x.offset+index*schema.BlockSize, filesystem.ErrChecksum)
		}
	}
	return data[offset-start:][:length:length], nil
}

// newReadBuffer returns a buffer of a reply that holds all blocks of any range of length bytes, and their checksums.
func newReadBuffer(buffers *replica.ContentBuffers, length int64) *[]byte {
	length = min(length, replica.MaxMessageSize)
	return buffers.NewBuffer(length, schema.GetStoredSize(length+2*schema.BlockSize))
}

func growBuffer(buffer *[]byte, size int64) []byte {
	if int64(cap(*buffer)) < size {
		*buffer = make([]byte, size)
	}
	return (*buffer)[:size]
}

// isDamage tells lost content from other read errors, such as a lack of file
// descriptors.
func isDamage(err error) bool { return filesystem.IsDamage(err) || errors.Is(err, bodies.ErrLost) }

func checkRange(offset, length, size int64) error {
	if offset < 0 || length < 0 || length > size || offset > size-length {
		return fmt.Errorf("%w: %d bytes at offset %d of %d", errRange, length, offset, size)
	}
	return nil
}
