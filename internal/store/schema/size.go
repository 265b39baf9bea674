package schema

// Stored content has one checksum of ChecksumSize bytes for each BlockSize bytes.
const (
	BlockSize    = 32 << 10
	ChecksumSize = 4
)

// CountBlocks returns the number of checksums of size bytes.
func CountBlocks(size int64) int64 { return (size + BlockSize - 1) / BlockSize }

// GetStoredSize returns the size of content with its checksums.
func GetStoredSize(size int64) int64 { return size + ChecksumSize*CountBlocks(size) }
