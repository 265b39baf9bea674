package record

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"plenum/internal/wire"
)

// Digest summarizes a set of records as their count and the 128-bit sum of
// their hashes. The zero Digest stands for the empty set.
type Digest struct {
	Count     uint64
	High, Low uint64
}

// HashRecord returns the digest of the one record with that key and version.
func HashRecord(key string, version Version) Digest {
	keyHash := xxh3.HashString128(key)
	var input [32]byte
	for index, word := range [...]uint64{keyHash.Hi, keyHash.Lo, version.Time, version.Writer} {
		binary.LittleEndian.PutUint64(input[8*index:], word)
	}
	hash := xxh3.Hash128(input[:])
	return Digest{Count: 1, High: hash.Hi, Low: hash.Lo}
}

// Add returns the digest of the union of two disjoint sets.
func (d Digest) Add(other Digest) Digest {
	low, carry := bits.Add64(d.Low, other.Low, 0)
	return Digest{Count: d.Count + other.Count, High: d.High + other.High + carry, Low: low}
}

// Subtract returns the digest of d without its subset other.
func (d Digest) Subtract(other Digest) Digest {
	low, borrow := bits.Sub64(d.Low, other.Low, 0)
	return Digest{Count: d.Count - other.Count, High: d.High - other.High - borrow, Low: low}
}

func (d Digest) String() string { return fmt.Sprintf("%d-%016x%016x", d.Count, d.High, d.Low) }

// Code implements wire.Message.
func (d *Digest) Code(c *wire.Codec) {
	wire.Int(c, &d.Count)
	c.Fixed64(&d.High)
	c.Fixed64(&d.Low)
}
