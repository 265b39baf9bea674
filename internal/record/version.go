// Package record defines the replicated data model: versions, records, epochs
// and digests.
package record

import (
	"cmp"
	"fmt"
	"math"

	"plenum/internal/wire"
)

// Version orders the writes to a key. No two writes share a version, even on
// different keys. The zero Version stands for an absent key.
type Version struct {
	// Time is a hybrid logical clock, in microseconds since the Unix epoch.
	Time uint64
	// Writer identifies one process start. From the high bits down: 56 random
	// bits, the member index, and the outcome (see WithOutcome).
	Writer uint64
}

// MaxVersion is above the version of every record.
var MaxVersion = Version{Time: math.MaxUint64, Writer: math.MaxUint64}

// NewWriter returns the Writer for a process of the member with that index.
func NewWriter(random uint64, member int) uint64 { return random<<8 | uint64(member)<<4 }

// Member returns the index of the member that stamped v.
func (v Version) Member() int { return int(v.Writer >> 4 & 0xf) }

// WithOutcome returns the fixed version of an outcome (0 to 15) of the write v.
// Outcome 0 is the write itself; no stamped version lies between the outcomes.
func (v Version) WithOutcome(outcome uint8) Version {
	v.Writer = v.Writer&^0xf | uint64(outcome&0xf)
	return v
}

// Next returns the smallest version above v.
func (v Version) Next() Version {
	if v.Writer++; v.Writer == 0 {
		v.Time++
	}
	return v
}

// Compare returns -1, 0 or 1 as v is below, equal to or above other.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Time, other.Time), cmp.Compare(v.Writer, other.Writer))
}

// Less reports whether v is below other.
func (v Version) Less(other Version) bool { return v.Compare(other) < 0 }

// Max returns the higher of v and other.
func (v Version) Max(other Version) Version {
	if v.Less(other) {
		return other
	}
	return v
}

// Min returns the lower of v and other.
func (v Version) Min(other Version) Version {
	if other.Less(v) {
		return other
	}
	return v
}

// IsZero reports whether v stands for an absent key.
func (v Version) IsZero() bool { return v == Version{} }

func (v Version) String() string { return fmt.Sprintf("%d.%016x", v.Time, v.Writer) }

// Code implements wire.Message. The 16 bytes sort in version order.
func (v *Version) Code(c *wire.Codec) {
	c.Fixed64(&v.Time)
	c.Fixed64(&v.Writer)
}

// VersionRange is the half-open interval [Start, End).
type VersionRange struct{ Start, End Version }

// AllVersions contains the version of every record.
var AllVersions = VersionRange{End: MaxVersion}

// Code implements wire.Message.
func (r *VersionRange) Code(c *wire.Codec) {
	r.Start.Code(c)
	r.End.Code(c)
}

// KeyVersion names one write.
type KeyVersion struct {
	Key     string
	Version Version
}

// GetKeys returns the key of each of writes.
func GetKeys(writes []KeyVersion) []string {
	keys := make([]string, len(writes))
	for index := range writes {
		keys[index] = writes[index].Key
	}
	return keys
}

// Code implements wire.Message.
func (k *KeyVersion) Code(c *wire.Codec) {
	c.String(&k.Key)
	k.Version.Code(c)
}
