package extent

import (
	"encoding/binary"

	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// All members store the same checksums with a body, so its coordinator computes them once. They then also cover the
// memory of each receiver (journal/write-path.md).

// ComputeBodyChecksums returns the CRCs that follow the body of item.
func ComputeBodyChecksums(item *replica.Item) []byte {
	return AppendChecksums(nil, ComputeBodySeed(item.GetContentVersion()), item.Body)
}

// GetBodyChecksums is ComputeBodyChecksums, but returns item.Checksums if their count and the last one are right.
// Those of another content version are not.
func GetBodyChecksums(item *replica.Item) []byte {
	last := schema.CountBlocks(int64(len(item.Body))) - 1
	if last >= 0 && int64(len(item.Checksums)) == (last+1)*schema.ChecksumSize {
		expected := checksumBlock(ComputeBodySeed(item.GetContentVersion()), last, item.Body[last*schema.BlockSize:])
		if binary.LittleEndian.Uint32(item.Checksums[last*schema.ChecksumSize:]) == expected {
			return item.Checksums
		}
	}
	return ComputeBodyChecksums(item)
}
