package keyindex

import (
	"encoding/binary"

	"plenum/internal/record"
)

// The first byte of an index key. Except for the gaps, the origin and noSingleDeletesSpace, everything is derived from
// recordSpace and stateSpace by Publish.
const (
	blobSpace            = 'b' // Blob ID, key: the blob's size.
	damageSpace          = 'd' // Key: the highest version of a damaged or suspect key.
	extentSpace          = 'e' // Body file, offset, key: the body's stored size.
	bodyFileSpace        = 'f' // Body file: its usage.
	gapSpace             = 'g' // First key: the rest of a gap.
	gapSearchSpace       = 'h' // The versions of the tombstones that may lack a gap.
	originSpace          = 'i' // The data directory to which the index belongs.
	noSingleDeletesSpace = 'j' // Nothing. It is present once no table has single deletes.
	recordSpace          = 'k' // Key: entry.
	largeEntrySpace      = 'l' // Key: entry, if that in recordSpace is abridged.
	tentativeSpace       = 'n' // Version, key: nothing.
	provisionalSpace     = 'p' // Version, key: nothing.
	tombstoneSpace       = 't' // Version, key: the tombstone's lineage, if it has one.
	scopeSpace           = 'u' // Scope: the count and size of its live objects.
	versionSpace         = 'v' // Version, key: nothing. See isInVersionSpace.
	runSpace             = 'w' // First version: the run's digest.
	segmentSpace         = 'x' // Segment number: its usage.
	positionSpace        = 'y' // The log position and the totals.
	stateSpace           = 'z' // The member state.
)

const versionSize = 16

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
