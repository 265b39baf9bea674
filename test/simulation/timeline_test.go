package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/testcluster"
	"plenum/test/history"
)

// timeline is the model of the recovery seeds: the writes that lead to the cluster's current state. One client
// sends them in sequence, so a read must return the last acknowledged or observed write of a key, or a later failed one.
// The restore of a whole cluster replaces the timeline by that of the backup.
type timeline struct {
	// eTags has the ETag of each write of a key, or "" for a delete. Index 0 is the key's initial absence.
	eTags map[string][]string
	// minIndexes has the lowest index in eTags that a read may return.
	minIndexes map[string]int
	// images were taken in this timeline since its last change of history, so they need no `history join`.
	images []*diskImage
}

func newTimeline() timeline {
	t := timeline{eTags: map[string][]string{}, minIndexes: map[string]int{}}
	for index := range recoveryKeyCount {
		t.eTags[formatRestoreKey(index)] = []string{""}
	}
	return t
}

func (t *timeline) clone() timeline {
	return timeline{maps.Clone(t.eTags), maps.Clone(t.minIndexes), slices.Clone(t.images)}
}

func (t *timeline) addWrite(write *history.Operation) {
	t.eTags[write.Key] = append(slices.Clip(t.eTags[write.Key]), write.Value.ETag)
	if write.IsSuccess() {
		t.minIndexes[write.Key] = len(t.eTags[write.Key]) - 1
	}
}

// getETag returns the oldest value that a read of key may return.
func (t *timeline) getETag(key string) string { return t.eTags[key][t.minIndexes[key]] }

func isAnswered(operation *history.Operation) bool {
	return operation.IsSuccess() || operation.Status == http.StatusNotFound
}

// addListings checks concurrent listings of the whole bucket.
func (t *timeline) addListings(listings []*history.Operation) error {
	minIndexes := maps.Clone(t.minIndexes)
	for _, listing := range listings {
		for _, key := range slices.Sorted(maps.Keys(t.eTags)) {
			var eTag string
			if index := slices.IndexFunc(listing.Page.Entries, func(e history.Entry) bool { return e.Key == key }); index >= 0 {
				eTag = listing.Page.Entries[index].ETag
			}
			allowed := t.eTags[key][minIndexes[key]:]
			offset := slices.Index(allowed, eTag)
			switch {
			case offset >= 0:
				t.minIndexes[key] = max(t.minIndexes[key], minIndexes[key]+offset)
			case slices.Contains(t.eTags[key], eTag):
				return fmt.Errorf("stale read: key %s has ETag %.8q, expected one of %.8q in %s", key, eTag, allowed, listing)
			default:
				return fmt.Errorf("discarded write: key %s has ETag %.8q, expected one of %.8q in %s", key, eTag, allowed, listing)
			}
		}
	}
	return nil
}

// storedRecord is a record on a disk. put is nil unless it is an object that a client wrote.
type storedRecord struct {
	key     string
	version record.Version
	body    []byte
	put     *history.Operation
}

// diskImage is a copy of one member's disk.
type diskImage struct {
	name    string
	disk    testcluster.Disk
	records []storedRecord
}

// diskContent is what a member's disk holds when a recovery begins. image is nil unless the disk was restored.
type diskContent struct {
	image   *diskImage
	records []storedRecord
}

// scanRecords returns the records of a running member.
func (s *recoveryRun) scanRecords(m *member) (records []storedRecord) {
	// A recovering member may have suspect marks, which are errors of the scan and have no body.
	items, _ := scanReplica(s.t.Context(), m.GetStore())
	for _, item := range items {
		stored := storedRecord{key: item.Key, version: item.Version, body: item.Body}
		var writeID uint64
		if _, err := fmt.Sscanf(string(item.Body), "write %d\n", &writeID); err == nil {
			// A part has the body of its object, but another key.
			if put := s.puts[writeID]; put != nil && strings.HasSuffix(item.Key, put.Key) {
				stored.put = put
			}
		}
		records = append(records, stored)
	}
	return records
}

// mayBeLastCopy reports whether recovery must keep stored, an object in content, because the disks do not prove that
// a client has overwritten or deleted it.
func (s *recoveryRun) mayBeLastCopy(content diskContent, stored storedRecord) bool {
	isDiscarded := !slices.Contains(s.eTags[stored.put.Key], stored.put.Value.ETag)
	if !isDiscarded && (!s.incident.isLossAccepted || s.incident.writtenKeys[stored.put.Key]) {
		return false // A cover of current disks shows what has become of it.
	}
	isNewer := func(r storedRecord) bool { return r.key == stored.key && stored.version.Less(r.version) }
	for _, other := range s.incident.contents {
		// A write from another history replaces nothing.
		isComparable := !isDiscarded || other.image == nil && content.image == nil
		if isComparable && slices.ContainsFunc(other.records, isNewer) {
			return false
		}
	}
	return isDiscarded || !slices.ContainsFunc(s.incident.delayedRecords, isNewer)
}

// scanDelayedRecords sets incident.delayedRecords. It leaves out the versions that the recovery may have created.
func (s *recoveryRun) scanDelayedRecords() {
	for _, index := range s.selectMembers((*member).IsRunning) {
		isLater := func(r storedRecord) bool { return r.version.Time > s.incident.clock }
		s.incident.delayedRecords = append(s.incident.delayedRecords, slices.DeleteFunc(s.scanRecords(s.members[index]), isLater)...)
	}
}

// checkLastCopies requires that each possible last copy is served, or is durable in a quarantine.
func (s *recoveryRun) checkLastCopies() {
	var quarantined [][]byte
	for _, m := range s.members {
		for path, data := range m.CopyFiles() {
			if strings.Contains(path, "/quarantine") {
				quarantined = append(quarantined, data)
			}
		}
	}
	for index, content := range s.incident.contents {
		for _, stored := range content.records {
			if stored.put == nil || s.getETag(stored.put.Key) == stored.put.Value.ETag || !s.mayBeLastCopy(content, stored) {
				continue
			}
			s.addNote("CHECK quarantine of write %d from node %d", stored.put.Value.WriteID, index)
			require.True(s.t, slices.ContainsFunc(quarantined, func(data []byte) bool { return bytes.Equal(data, stored.body) }),
				"deleted last copy: no quarantine has this object from the disk of node %d: %s", index, stored.put)
		}
	}
}
