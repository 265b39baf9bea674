package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// maxPageBytes bounds the size of a listing page.
const maxPageBytes = 4 << 20

// List implements replica.Replica.
func (s *Store) List(_ context.Context, request *replica.ListRequest) (*replica.ListReply, error) {
	return serve(s, &replica.ListReply{}, func(reply *replica.ListReply) error {
		if request.Prefix == "" {
			return errors.New("list: the prefix is empty")
		}
		if guard := request.Guard; guard != nil {
			var held schema.Entry
			if err := s.index.getEntry(guard.Key, &held); err != nil {
				return err
			}
			if held.Version.Less(guard.Version) {
				return fmt.Errorf("key %q has version %s, below %s: %w", guard.Key, held.Version, guard.Version, replica.ErrGuardFailed)
			}
		}
		lower := appendRecordKey(nil, recordSpace, max(request.Prefix, request.Start))
		return s.index.iterate(lower, getRecordPrefixEnd(request.Prefix), func(iterator *pebble.Iterator) error {
			if request.Known != nil {
				areVotes, err := s.readPage(iterator, request, reply, false)
				reply.Omitted = areVotes && reply.Digest == *request.Known
				if reply.Omitted || err != nil {
					return err
				}
			}
			_, err := s.readPage(iterator, request, reply, true)
			return err
		})
	})
}

// getRecordPrefixEnd returns the index key above all records with that prefix.
func getRecordPrefixEnd(prefix string) []byte {
	return []byte(record.GetPrefixEnd(string(recordSpace) + prefix))
}

// readPage sets the digest and extent of a page, and with materialize also its
// entries. It reports whether all entries are votes.
func (s *Store) readPage(iterator *pebble.Iterator, request *replica.ListRequest, reply *replica.ListReply, materialize bool) (bool, error) {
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
		e = schema.Entry{}
		e.Key = unsafe.String(unsafe.SliceData(key), len(key))
		if err := s.index.decode(value, &e); err != nil {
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
		case liveCount >= max(request.Limit, 1) || entryCount >= maxPageEntries || size >= maxPageBytes:
			reply.Truncated = true
			return areVotes, nil
		case group != "":
			valid = iterator.SeekGE(getRecordPrefixEnd(group))
		default:
			valid = iterator.Next()
		}
	}
	return areVotes, s.handleIndexError(iterator.Error())
}
