package record

import (
	"encoding/hex"

	"plenum/internal/wire"
)

const (
	// MaxBodySize is the largest body that travels and is stored with its
	// record. Larger content is a list of blobs.
	MaxBodySize = 8 << 20
	// MaxKeySize bounds a key, including its key space and bucket prefixes, and the escapes of a history key.
	MaxKeySize = 2304
)

// The first byte of a key is its key space. Package catalog defines the others.
const (
	// ObjectKeySpace has the records that a node reports as its object count.
	ObjectKeySpace = 'o'
	// HistoryKeySpace has the noncurrent versions and the delete markers of versioned buckets.
	HistoryKeySpace = 'h'
	// IntentKeySpace has small records that precede batches of deletes, so a full disk admits them like deletes.
	IntentKeySpace = 'i'
	BucketKeySpace = 'b'
	// MembershipKeySpace has the successor of each replica.Membership.
	MembershipKeySpace = 'n'
)

// HasPromises reports whether key can be written conditionally. A replica votes
// for every version of any other key.
func HasPromises(key string) bool {
	return key[0] == ObjectKeySpace || key[0] == BucketKeySpace || key[0] == MembershipKeySpace
}

// Record is the state of one key: a value or a tombstone. Two records with the
// same key and version have the same content. Records are immutable once shared.
type Record struct {
	Key     string
	Version Version
	// Lineage is nil for a plain write under its own version.
	Lineage *Lineage
	// Tombstone means that the key is deleted. The fields below are then empty.
	Tombstone bool
	// ContentVersion is zero unless the record has the content of an earlier write, as after a tag change: see
	// GetContentVersion. Protocol versions below 5 cannot decode it, so only an upgraded cluster may set it.
	ContentVersion Version
	// Size is the content length: that of the body, or the sum over Blobs.
	Size int64
	// Metadata is opaque below package catalog.
	Metadata []byte
	// Blobs, if not empty, hold the content in order, and there is no body.
	Blobs []Blob
}

// IsLive reports whether r is neither absent nor a tombstone.
func (r *Record) IsLive() bool { return !r.Tombstone && !r.Version.IsZero() }

// GetContentVersion returns the version under which the content of r was first written. It identifies that
// content and seeds its checksums. It survives a reproposal, and a write that changes only the metadata.
func (r *Record) GetContentVersion() Version {
	if r.ContentVersion.IsZero() {
		return r.GetWriteVersion()
	}
	return r.ContentVersion
}

// BodySize returns the length of the body that accompanies r.
func (r *Record) BodySize() int64 {
	if len(r.Blobs) > 0 {
		return 0
	}
	return r.Size
}

// KeyVersion returns the key and version of r.
func (r *Record) KeyVersion() KeyVersion { return KeyVersion{Key: r.Key, Version: r.Version} }

// Code implements wire.Message.
func (r *Record) Code(c *wire.Codec) {
	c.String(&r.Key)
	r.Version.Code(c)
	hasLineage, hasContentVersion := r.Lineage != nil, !r.ContentVersion.IsZero()
	c.Flags(&r.Tombstone, &hasLineage, &hasContentVersion)
	r.CodeLineage(c, hasLineage)
	if hasContentVersion {
		r.ContentVersion.Code(c)
	}
	wire.Int(c, &r.Size)
	c.Bytes(&r.Metadata)
	wire.Slice(c, &r.Blobs)
}

// BlobID is the random name of immutable content. Records may share a blob.
type BlobID [16]byte

func (id BlobID) String() string { return hex.EncodeToString(id[:]) }

// Code implements wire.Message.
func (id *BlobID) Code(c *wire.Codec) { c.Array(id[:]) }

// Blob is a reference to content that is stored apart from any record.
type Blob struct {
	ID   BlobID
	Size int64
}

// Code implements wire.Message.
func (b *Blob) Code(c *wire.Codec) {
	b.ID.Code(c)
	wire.Int(c, &b.Size)
}

// GetPrefixEnd returns the smallest key above every key that starts with
// prefix, which must contain a byte below 0xff, as each key space does.
func GetPrefixEnd(prefix string) string {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return string(end)
}
