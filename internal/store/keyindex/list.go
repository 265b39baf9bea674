package keyindex

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

const (
	// MaxPageEntries bounds the entries of any reply.
	MaxPageEntries = 20_000
	// maxPageBytes bounds the size of a listing page.
	maxPageBytes = 4 << 20
)

// ReadPage sets reply, except for its header. It ignores request.Guard.
func (x *Index) ReadPage(request *replica.ListRequest, reply *replica.ListReply) error {
	lower, upper := appendRecordKey(nil, recordSpace, max(request.Prefix, request.Start)), getRecordPrefixEnd(request.Prefix)
	deletions := &x.listingDeletions
	if request.VerifiedEnd != "" {
		upper, deletions = appendRecordKey(nil, recordSpace, request.VerifiedEnd), &x.backgroundDeletions
	}
	return x.iterateFor(deletions, lower, upper, func(iterator *pebble.Iterator) error {
		if request.Known != nil {
			areVotes, err := x.scanPage(iterator, request, reply, false)
			reply.Omitted = areVotes && reply.Digest == *request.Known
			if reply.Omitted || err != nil {
				return err
			}
		}
		_, err := x.scanPage(iterator, request, reply, true)
		return err
	})
}

// getRecordPrefixEnd returns the index key above all records with that prefix.
func getRecordPrefixEnd(prefix string) []byte {
	return []byte(record.GetPrefixEnd(string(recordSpace) + prefix))
}

// decodeListed sets listed to an entry that aliases key and value, as a page has it. A tombstone has its lineage only with isWhole.
func (x *Index) decodeListed(key, value []byte, listed *schema.ListedEntry, isWhole bool) error {
	e := &listed.Entry
	*e = schema.Entry{}
	e.Key = unsafe.String(unsafe.SliceData(key), len(key))
	var message wire.Message = listed
	if isWhole {
		message = e
	}
	if err := wire.Decode(value, message); err != nil {
		return x.FailCorrupt(fmt.Errorf("decode the entry of key %q: %w", key, err))
	}
	if isLarge(e.Blobs) { // Format 1 has no abridged entries.
		x.abridge(e)
	}
	if isAbridged(e) {
		e.Blobs = nil
	}
	x.UpdateLoss(e)
	return nil
}

// A page with more than shortPageEntries is probably full. Growing that by appends allocates it four times.
const shortPageEntries = 64

// lineageArena has the lineages of a page. Each entry of a versioned bucket has one, usually with one applied write.
type lineageArena []struct {
	lineage record.Lineage
	applied [1]record.Version
}

func (a *lineageArena) cloneLineage(borrowed *record.Lineage) *record.Lineage {
	if len(*a) == 0 {
		*a = make(lineageArena, shortPageEntries)
	}
	slot := &(*a)[0]
	*a, slot.lineage = (*a)[1:], *borrowed
	if slot.lineage.Applied = nil; len(borrowed.Applied) > 0 {
		slot.lineage.Applied = append(slot.applied[:0], borrowed.Applied...)
	}
	return &slot.lineage
}

// cloneListed returns a copy of the result of decodeListed, in one allocation.
func cloneListed(borrowed *schema.Entry, lineages *lineageArena) replica.Entry {
	e, keySize := borrowed.Entry, len(borrowed.Key)
	both := append(append(make([]byte, 0, keySize+len(e.Metadata)), e.Key...), e.Metadata...)
	if e.Key = unsafe.String(unsafe.SliceData(both), keySize); e.Metadata != nil {
		e.Metadata = both[keySize:]
	}
	if e.Lineage != nil {
		e.Lineage = lineages.cloneLineage(e.Lineage)
	}
	return e
}

// scanPage sets the digest and extent of a page, and with materialize also its
// entries. It reports whether all entries are votes.
func (x *Index) scanPage(iterator *pebble.Iterator, request *replica.ListRequest, reply *replica.ListReply, materialize bool) (bool, error) {
	task := x.newTask(MaxPageEntries)
	defer task.End()
	// A scan for the digest alone may have counted the entries.
	expectedCount := max(min(request.Limit, MaxPageEntries), int(reply.Digest.Count))
	*reply = replica.ListReply{}
	areVotes, usesGaps := true, request.VerifiedEnd == "" && !request.IncludesTombstones
	// A step stops at the next gap, whose deletion markers Pebble would otherwise read.
	var nextGap []byte
	seek := func(key string) pebble.IterValidityState {
		if usesGaps {
			key, nextGap = x.gaps.skip(key)
		}
		return iterator.SeekGEWithLimit(appendRecordKey(nil, recordSpace, key), nextGap)
	}
	var entryCount, liveCount, runLength int
	var size int64
	var listed schema.ListedEntry
	var lineages lineageArena
	e := &listed.Entry
	for state := seek(max(request.Prefix, request.Start)); state != pebble.IterExhausted; {
		if entryCount >= minTaskKeys {
			task.CountRecord()
		}
		// Pebble does not promise to respect the limit.
		if state == pebble.IterAtLimit || nextGap != nil && bytes.Compare(iterator.Key(), nextGap) >= 0 {
			state = seek(string(nextGap[1:]))
			continue
		}
		if err := x.decodeListed(iterator.Key()[1:], iterator.Value(), &listed, request.IncludesTombstones); err != nil {
			return false, err
		}
		if !usesGaps || !isHideable(e) {
			runLength = 0
		} else if runLength++; runLength == x.gaps.minLength {
			key := strings.Clone(e.Key)
			x.gaps.addHints(hint{key, key})
		}
		if materialize {
			if len(reply.Entries) == shortPageEntries {
				reply.Entries = slices.Grow(reply.Entries, max(expectedCount-shortPageEntries, 0))
			}
			reply.Entries = append(reply.Entries, cloneListed(e, &lineages))
		}
		if !e.Version.IsZero() {
			reply.Digest = reply.Digest.Add(record.HashRecord(e.Key, e.Version))
		}
		areVotes = areVotes && e.IsVote()
		entryCount, size = entryCount+1, size+e.GetRecordSize()
		var group string
		if e.IsLive() {
			liveCount, group = liveCount+1, request.GetCommonPrefix(e.Key)
		}
		if request.IncludesTombstones {
			liveCount = entryCount
		}
		switch {
		case liveCount >= max(request.Limit, 1) || entryCount >= MaxPageEntries || size >= maxPageBytes:
			reply.Truncated = true
			return areVotes, nil
		case group != "":
			state = seek(record.GetPrefixEnd(group))
		default:
			state = iterator.NextWithLimit(nextGap)
		}
	}
	return areVotes, x.handleReadError(iterator.Error())
}
