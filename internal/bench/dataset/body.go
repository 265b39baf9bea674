package dataset

import (
	"bytes"
	"crypto/subtle"
	"io"
	"math/rand/v2"
	"sync"
)

const (
	blockSize   = 4096
	windowCount = 1 << 16
	// sparseStride is the distance in bytes between the random blocks of a sparse body.
	sparseStride = 1 << 20
)

// getRandomTable returns two fixed random sequences that together fit in a core's L2 cache.
var getRandomTable = sync.OnceValue(func() *[2][windowCount + blockSize]byte {
	var table [2][windowCount + blockSize]byte
	source := rand.NewChaCha8([32]byte{})
	for sequenceIndex := range table {
		_, _ = source.Read(table[sequenceIndex][:]) // ChaCha8.Read never fails.
	}
	return &table
})

// Body is the content of one generation of one object. Each 4 KiB block is the XOR of two windows of a random
// table, selected by ID and the block number: 2^32 incompressible blocks, computed at memory speed from any offset.
type Body struct {
	Size int64
	ID   uint64
	// IsSparse replaces all blocks with zeros, except for one in every sparseStride bytes.
	IsSparse bool
}

// Fill writes the len(destination) bytes that start at offset to destination.
func (body Body) Fill(destination []byte, offset int64) {
	table := getRandomTable()
	for len(destination) > 0 {
		blockHash := mixBits(body.ID + uint64(offset/blockSize))
		first := table[0][blockHash%windowCount:][offset%blockSize : blockSize]
		second := table[1][(blockHash>>32)%windowCount:][offset%blockSize : blockSize]
		length := subtle.XORBytes(destination, first[:min(len(first), len(destination))], second)
		if body.IsSparse && offset%sparseStride >= blockSize {
			clear(destination[:length])
		}
		destination = destination[length:]
		offset += int64(length)
	}
}

// GetBytes returns the whole body in a new slice.
func (body Body) GetBytes() []byte {
	data := make([]byte, body.Size)
	body.Fill(data, 0)
	return data
}

// MatchesAt reports whether data equals the bytes that start at offset.
func (body Body) MatchesAt(data []byte, offset int64) bool {
	if offset+int64(len(data)) > body.Size {
		return false
	}
	var expected [blockSize]byte
	for len(data) > 0 {
		length := min(len(data), blockSize)
		body.Fill(expected[:length], offset)
		if !bytes.Equal(data[:length], expected[:length]) {
			return false
		}
		data = data[length:]
		offset += int64(length)
	}
	return true
}

// ReadAt implements io.ReaderAt.
func (body Body) ReadAt(destination []byte, offset int64) (int, error) {
	length := int(max(0, min(int64(len(destination)), body.Size-offset)))
	body.Fill(destination[:length], offset)
	if length < len(destination) {
		return length, io.EOF
	}
	return length, nil
}
