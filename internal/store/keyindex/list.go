package keyindex

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

const (
	// MaxPageEntries bounds the entries of any reply.
	MaxPageEntries = 20_000
	// maxPageBytes bounds the size of a listing page.
	maxPageBytes = 4 << 20
)

// ReadPage sets reply, except for its header. It ignores request.Guard.
func (x *Index) ReadPage(request *replica.ListRequest, reply *replica.ListReply) error {
	lower := appendRecordKey(nil, recordSpace, max(request.Prefix, request.Start))
	return x.iterate(lower, getRecordPrefixEnd(request.Prefix), func(iterator *pebble.Iterator) error {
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

// scanPage sets the digest and extent of a page, and with materialize also its
// entries. It reports whether all entries are votes.
func (x *Index) scanPage(iterator *pebble.Iterator, request *replica.ListRequest, reply *replica.ListReply, materialize bool) (bool, error) {
	*reply = replica.ListReply{}
	areVotes := true
	var entryCount, liveCount int
	var size int64
	var e schema.Entry
	for valid := iterator.First(); valid; {
		key, value := iterator.Key()[1:], iterator.Value()
		if materialize {
			both := bytes.Join([][]byte{key, value}, nil)
			key, value = both[:len(key)], both[len(key):]
		}
		if err := x.decodeBorrowed(key, value, &e); err != nil {
			return false, err
		}
		if materialize {
			reply.Entries = append(reply.Entries, e.Entry)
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
		switch {
		case liveCount >= max(request.Limit, 1) || entryCount >= MaxPageEntries || size >= maxPageBytes:
			reply.Truncated = true
			return areVotes, nil
		case group != "":
			valid = iterator.SeekGE(getRecordPrefixEnd(group))
		default:
			valid = iterator.Next()
		}
	}
	return areVotes, x.handleReadError(iterator.Error())
}
