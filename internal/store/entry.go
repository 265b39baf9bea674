package store

import (
	"encoding/binary"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/wire"
)

// The first byte of an index key. Everything but recordSpace and stateSpace is
// derived from those two by publish.
const (
	blobSpace      = 'b' // Blob ID, key: the blob's size.
	damageSpace    = 'd' // Key: the highest version of a damaged or suspect key.
	extentSpace    = 'e' // Body file, offset, key: the body's stored size.
	bodyFileSpace  = 'f' // Body file: its usage.
	recordSpace    = 'k' // Key: entry.
	tentativeSpace = 'n' // Version, key: nothing.
	tombstoneSpace = 't' // Version, key: lineageMarker if the tombstone has a lineage.
	versionSpace   = 'v' // Version, key: nothing.
	runSpace       = 'w' // First version: the run's digest.
	segmentSpace   = 'x' // Segment number: its usage.
	positionSpace  = 'y' // The log position and the totals.
	stateSpace     = 'z' // The member state.
)

const versionSize = 16

var lineageMarker = []byte{1}

func appendRecordKey(buffer []byte, space byte, key string) []byte {
	return append(append(buffer, space), key...)
}

func appendVersionKey(buffer []byte, space byte, version record.Version, key string) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, space), version.Time)
	return append(binary.BigEndian.AppendUint64(buffer, version.Writer), key...)
}

func parseVersion(data []byte) record.Version {
	return record.Version{Time: binary.BigEndian.Uint64(data), Writer: binary.BigEndian.Uint64(data[8:])}
}

func appendBlobKey(buffer []byte, id record.BlobID, key string) []byte {
	return append(append(append(buffer, blobSpace), id[:]...), key...)
}

func makeSegmentKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{segmentSpace}, number)
}

// entry is the state of one key. Location.File is the number of the segment
// with the body, a bodies.FileID, or 0 if the body is Location.Inline.
type entry replica.LocalEntry

// Code covers everything but the key.
func (e *entry) Code(c *wire.Codec) {
	suspect, hasBlobs, hasLineage := !e.Suspect.IsZero(), len(e.Blobs) > 0, e.Lineage != nil
	damaged := e.hasDamageMark()
	c.Flags(&e.Tombstone, &e.Confirmed, &damaged, &suspect, &hasBlobs, &e.SuspectAfterLoss, &e.Tentative, &hasLineage)
	if c.IsDecoding() {
		e.Damaged = damaged
	}
	e.Version.Code(c)
	e.CodeLineage(c, hasLineage)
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
	} else {
		c.Bytes(&e.Location.Inline)
	}
}

// hasDamageMark reports whether the index stores e as damaged.
func (e *entry) hasDamageMark() bool { return e.Damaged && !e.Location.IsLost }

// isEmpty reports whether the key has neither a record nor a suspect mark.
func (e *entry) isEmpty() bool { return e.Version.IsZero() && e.Suspect.IsZero() }

// withoutRecord returns e after the removal of its record.
func (e *entry) withoutRecord() entry {
	return entry{Entry: replica.Entry{Record: record.Record{Key: e.Key}, Suspect: e.Suspect, SuspectAfterLoss: e.SuspectAfterLoss}}
}

// hasSameBody reports whether both entries name the same stored copy of a body,
// which a reproposal shares with its base.
func (e *entry) hasSameBody(other *entry) bool {
	return e.GetWriteVersion() == other.GetWriteVersion() &&
		e.Location.File == other.Location.File && e.Location.Offset == other.Location.Offset
}

// getRecordSize estimates the encoded size of the record without its body.
func (e *entry) getRecordSize() int64 {
	const fixedSize, blobSize = 32, 24
	return int64(fixedSize + len(e.Key) + len(e.Metadata) + blobSize*len(e.Blobs))
}

// footprint is what an entry contributes to derived data. The log has the
// footprint of each replaced entry, so replay needs no lookups.
type footprint struct {
	version                           record.Version
	tombstone, uncountable, tentative bool
	size                              int64
	// The body takes fileBytes of a segment or a body file. Only the latter has offset.
	file              uint64
	fileBytes, offset int64
	blobs             []record.Blob
}

func (e *entry) getFootprint() footprint {
	f := footprint{
		version: e.Version, tombstone: e.Tombstone, uncountable: e.hasDamageMark() || !e.Suspect.IsZero(),
		tentative: e.Tentative, size: e.Size, blobs: e.Blobs, file: e.Location.File,
	}
	if bodies.IsFileID(f.file) {
		f.fileBytes, f.offset = bodies.AlignUp(getStoredSize(e.Size)), e.Location.Offset
	} else if f.file != 0 {
		f.fileBytes = getStoredSize(e.Size) + e.getRecordSize()
	}
	return f
}

func (f *footprint) Code(c *wire.Codec) {
	present := !f.version.IsZero()
	c.Flags(&present, &f.tombstone, &f.uncountable, &f.tentative)
	if !present {
		return
	}
	f.version.Code(c)
	wire.Int(c, &f.size)
	wire.Int(c, &f.file)
	wire.Int(c, &f.fileBytes)
	if bodies.IsFileID(f.file) {
		wire.Int(c, &f.offset)
	}
	wire.Slice(c, &f.blobs)
}

// change replaces the entry of next.Key. An empty entry removes the key.
type change struct {
	previous footprint
	next     entry
}

func (ch *change) Code(c *wire.Codec) {
	c.String(&ch.next.Key)
	ch.next.Code(c)
	ch.previous.Code(c)
}

// totals are sums over all entries.
type totals struct{ objects, tombstones, damaged, tentative, liveBytes int64 }

// add counts a footprint with sign 1, or takes it back with sign -1.
func (t *totals) add(key string, f *footprint, sign int64) {
	if f.uncountable {
		t.damaged += sign
	}
	if f.tentative {
		t.tentative += sign
	}
	if f.tombstone {
		t.tombstones += sign
	} else if !f.version.IsZero() {
		t.liveBytes += sign * f.size
		if key[0] == record.ObjectKeySpace {
			t.objects += sign
		}
	}
}
