// Package checksum implements the S3 additional checksum algorithms.
package checksum

import (
	"crypto/sha1"
	"crypto/sha256"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/minio/crc64nvme"
)

// Algorithm identifies a checksum. The values are part of the disk format.
type Algorithm uint8

// The algorithms.
const (
	None Algorithm = iota
	CRC32
	CRC32C
	CRC64NVME
	SHA1
	SHA256
)

// All lists every algorithm but None.
var All = []Algorithm{CRC32, CRC32C, CRC64NVME, SHA1, SHA256}

// String returns the name that S3 uses.
func (a Algorithm) String() string {
	return [...]string{"", "CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"}[a]
}

// Parse returns the algorithm with that name, in any case, or None.
func Parse(name string) Algorithm {
	for _, algorithm := range All {
		if strings.EqualFold(name, algorithm.String()) {
			return algorithm
		}
	}
	return None
}

// NewHash returns a hash whose Sum is the checksum, or nil for None.
func (a Algorithm) NewHash() hash.Hash {
	switch a {
	case CRC32:
		return crc32.NewIEEE()
	case CRC32C:
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	case CRC64NVME:
		return crc64nvme.New()
	case SHA1:
		return sha1.New()
	case SHA256:
		return sha256.New()
	default:
		return nil
	}
}
