// Package schema has the values that both the log and the index store, and their encodings.
package schema

import (
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/wire"
)

// Entry is the state of one key. Location.File is the number of the segment
// with the body, a bodies.FileID, or 0 if the body is Location.Inline.
type Entry replica.LocalEntry

// Code covers everything but the key.
func (e *Entry) Code(c *wire.Codec) { e.code(c, nil) }

// ListedEntry decodes like Entry, but without the lineage of a tombstone that has no suspect mark.
// It allocates no lineage, so that of its Entry lasts only until the next decoding.
type ListedEntry struct {
	Entry
	lineage record.Lineage
}

// Code only decodes.
func (e *ListedEntry) Code(c *wire.Codec) { e.code(c, &e.lineage) }

// code decodes a ListedEntry if listedLineage is not nil.
func (e *Entry) code(c *wire.Codec, listedLineage *record.Lineage) {
	isListed := listedLineage != nil
	suspect, hasBlobs, hasLineage := !e.Suspect.IsZero(), len(e.Blobs) > 0, e.Lineage != nil
	damaged, hasContentVersion := e.HasDamageMark(), !e.ContentVersion.IsZero()
	c.Flags(&e.Tombstone, &e.Confirmed, &damaged, &suspect, &hasBlobs, &e.SuspectAfterLoss, &e.Tentative, &hasLineage, &hasContentVersion,
		&e.Provisional)
	if c.IsDecoding() {
		e.Damaged = damaged
	}
	e.Version.Code(c)
	if isListed && e.Tombstone && !suspect {
		c.SkipRemainder()
		return
	}
	if isListed && hasLineage {
		e.Lineage = listedLineage
		listedLineage.Code(c)
	} else {
		e.CodeLineage(c, hasLineage)
	}
	if hasContentVersion {
		e.ContentVersion.Code(c)
	}
	c.Bytes(&e.Metadata)
	wire.Int(c, &e.Size)
	if suspect {
		e.Suspect.Code(c)
	}
	if hasBlobs {
		wire.Slice(c, &e.Blobs)
	}
	if wire.Int(c, &e.Location.File); e.Location.File != 0 {
		wire.Int(c, &e.Location.Offset)
	} else if hasBlobs {
		wire.Slice(c, &e.Location.BlobDisks) // Format 1 has an empty body here, which decodes as no disks.
	} else {
		c.Bytes(&e.Location.Inline)
	}
}

// HasDamageMark reports whether the index stores e as damaged.
func (e *Entry) HasDamageMark() bool { return e.Damaged && !e.Location.IsLost }

// IsEmpty reports whether the key has neither a record nor a suspect mark.
func (e *Entry) IsEmpty() bool { return e.Version.IsZero() && e.Suspect.IsZero() }

// WithoutRecord returns e after the removal of its record.
func (e *Entry) WithoutRecord() Entry {
	return Entry{Entry: replica.Entry{Record: record.Record{Key: e.Key}, Suspect: e.Suspect, SuspectAfterLoss: e.SuspectAfterLoss}}
}

// HasSameBody reports whether both entries name the same stored copy of a body,
// which a reproposal or a tag change shares with its base.
func (e *Entry) HasSameBody(other *Entry) bool {
	return e.GetContentVersion() == other.GetContentVersion() &&
		e.Location.File == other.Location.File && e.Location.Offset == other.Location.Offset
}

// GetRecordSize estimates the encoded size of the record without its body.
func (e *Entry) GetRecordSize() int64 {
	const fixedSize, blobSize = 32, 24
	size := fixedSize + len(e.Key) + len(e.Metadata) + blobSize*len(e.Blobs)
	for _, change := range e.GetPending() {
		size += fixedSize + len(change.Metadata) + blobSize*len(change.Blobs)
	}
	return int64(size)
}

// Summary is what an entry contributes to derived data. The log has the
// summary of each replaced entry, so replay needs no lookups.
type Summary struct {
	Version                                          record.Version
	Tombstone, IsUncountable, Tentative, Provisional bool
	IsPromoted                                       bool
	Size                                             int64
	// The body takes FileBytes of a segment or a body file. Only the latter has Offset.
	File              uint64
	FileBytes, Offset int64
	Blobs             []record.Blob
	BlobDisks         []replica.DiskNumber
}

// GetSummary returns what e contributes to derived data.
func (e *Entry) GetSummary() Summary {
	s := Summary{
		Version: e.Version, Tombstone: e.Tombstone, IsUncountable: e.HasDamageMark() || !e.Suspect.IsZero(),
		Tentative: e.Tentative, Provisional: e.Provisional, Size: e.Size, Blobs: e.Blobs, File: e.Location.File, BlobDisks: e.Location.BlobDisks,
	}
	s.IsPromoted = e.Lineage != nil && e.Lineage.IsPromoted
	if bodies.IsFileID(s.File) {
		s.FileBytes, s.Offset = bodies.AlignUp(GetStoredSize(e.Size)), e.Location.Offset
	} else if s.File != 0 {
		s.FileBytes = GetStoredSize(e.Size) + e.GetRecordSize()
	}
	return s
}

func (s *Summary) Code(c *wire.Codec) {
	present, hasBlobDisks := !s.Version.IsZero(), len(s.BlobDisks) > 0
	c.Flags(&present, &s.Tombstone, &s.IsUncountable, &s.Tentative, &hasBlobDisks, &s.Provisional, &s.IsPromoted)
	if !present {
		return
	}
	s.Version.Code(c)
	wire.Int(c, &s.Size)
	wire.Int(c, &s.File)
	wire.Int(c, &s.FileBytes)
	if bodies.IsFileID(s.File) {
		wire.Int(c, &s.Offset)
	}
	wire.Slice(c, &s.Blobs)
	if hasBlobDisks {
		wire.Slice(c, &s.BlobDisks)
	}
}

// Change replaces the entry of Next.Key. An empty entry removes the key.
type Change struct {
	Previous Summary
	Next     Entry
	// IsCopy means that the index has Next already, and only the log needs it. It is not coded.
	IsCopy bool
}

func (ch *Change) Code(c *wire.Codec) {
	c.String(&ch.Next.Key)
	ch.Next.Code(c)
	ch.Previous.Code(c)
}
