package versioning

import "math/bits"

// maxVersionCount bounds the version IDs of one run, so that an idSet can hold them.
const maxVersionCount = 32

// versionID is a record's content version. Each send of a PUT or DELETE has its own. Zero means none.
type versionID uint8

type idSet uint32

func (s idSet) contains(id versionID) bool { return s&(1<<id) != 0 }
func (s *idSet) add(id versionID)          { *s |= 1 << id }
func (s idSet) getSize() int               { return bits.OnesCount32(uint32(s)) }

type objectLock struct {
	retainUntil  int
	hasLegalHold bool
}

type entryKind uint8

const (
	absentEntry entryKind = iota
	objectEntry
	markerEntry
	tombstoneEntry
)

// historyEntry is a record in the history key space, which has no promises: the higher version wins.
type historyEntry struct {
	version int
	id      versionID
	kind    entryKind
	lock    objectLock
	// derivedMarker is the DELETE that replaced this version. Only the mutation deriveMarkers sets it.
	derivedMarker versionID
	// replacedBy is the write that archived this version. Only the mutation handOffByReplacingID sets it.
	replacedBy versionID
}

func (e historyEntry) isVisible() bool { return e.kind == objectEntry || e.kind == markerEntry }

// getBodyID returns the ID of the body that e refers to, or zero.
func (e historyEntry) getBodyID() versionID {
	if e.kind == objectEntry {
		return e.id
	}
	return 0
}

// history is indexed by version ID.
type history [maxVersionCount]historyEntry

func (h *history) merge(entry historyEntry) (isStored bool) {
	if entry.version <= h[entry.id].version {
		return false
	}
	h[entry.id] = entry
	return true
}

// findNewest returns the visible entry with the highest ID, or the zero value.
func (h *history) findNewest() historyEntry {
	for id := maxVersionCount - 1; id > 0; id-- {
		if h[id].isVisible() {
			return h[id]
		}
	}
	return historyEntry{}
}

// currentRecord is the record in the object key space. It is a tombstone if id is zero.
type currentRecord struct {
	// version changes with a reproposal, and writeVersion does not.
	version, writeVersion int
	id                    versionID
	lock                  objectLock
	// pending is the change of the history that this record decides, if its kind is not absentEntry.
	pending historyEntry
	// lineage has a bit for each operation that was applied since the last purge. Each operation has its own member.
	lineage uint64
	// ancestors holds the IDs that this record and its bases created. The oracle reads it, and findOwnID
	// uses it in place of the version in a lineage entry.
	ancestors idSet
}

type replica struct {
	index              int
	current            currentRecord
	isVote             bool
	promised, minEpoch int
	history            history
	// A body exists as long as a record refers to it: the current one, or an entry in historyBodies.
	hasCurrentBody bool
	historyBodies  idSet
	clockOffset    int
	isLost         bool
}

func (r *replica) holdsBody(id versionID) bool {
	return r.current.id == id && r.hasCurrentBody || r.historyBodies.contains(id)
}

// applyCurrent stores record unless it is superseded, and reports whether the replica votes for it.
func (r *replica) applyCurrent(record currentRecord) (isVote bool) {
	isVote = record.version >= r.promised || record.version == r.current.version && r.isVote
	if record.version >= r.current.version {
		r.current, r.isVote, r.hasCurrentBody = record, isVote, record.id != 0
	}
	return isVote
}

func (r *replica) applyHistory(entry historyEntry, hasBody bool) {
	if !r.history.merge(entry) {
		return
	}
	r.historyBodies &^= 1 << entry.id
	if hasBody && entry.kind == objectEntry {
		r.historyBodies.add(entry.id)
	}
}
