package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/store/schema"
)

// minBatchLookups is the key count from which a prefetch shares an iterator.
const minBatchLookups = 8

// prefetch has entries that a caller looked up at or after a commit.
type prefetch struct {
	entries []schema.Entry
	commit  uint64
}

func (s *Store) prefetchEntries(keys []string) (p prefetch, err error) {
	p.commit = s.contents.Load().position.Commit
	if len(keys) >= minBatchLookups {
		p.entries, err = s.index.getEntries(keys)
		return p, err
	}
	// Every PUT names its bucket, which the cache has.
	p.entries = make([]schema.Entry, len(keys))
	for index := 0; index < len(keys) && err == nil; index++ {
		err = s.lookUp(keys[index], &p.entries[index])
	}
	return p, err
}

// prefetchWrites is prefetchEntries for a decision about certain versions. A key
// that holds exactly that version as a tombstone is read from tombstoneSpace, where
// a batch is contiguous (journal/deletes.md). Its entry then lacks Confirmed, so the
// decision must not store it again without that flag.
func (s *Store) prefetchWrites(writes []record.KeyVersion) (prefetch, error) {
	current := s.contents.Load()
	// tombstoneSpace does not show suspect marks and tentative flags.
	totals := &current.totals
	if len(writes) < minBatchLookups || totals.tombstones == 0 || totals.damaged > 0 || totals.tentative > 0 {
		return s.prefetchEntries(record.GetKeys(writes))
	}
	held, err := s.index.findTombstones(writes)
	if err != nil {
		return prefetch{}, err
	}
	var otherKeys []string
	for index := range writes {
		if !held[index] {
			otherKeys = append(otherKeys, writes[index].Key)
		}
	}
	others, err := s.prefetchEntries(otherKeys)
	if err != nil {
		return prefetch{}, err
	}
	p := prefetch{entries: make([]schema.Entry, len(writes)), commit: current.position.Commit}
	for index, write := range writes {
		if held[index] {
			p.entries[index].Record = record.Record{Key: write.Key, Version: write.Version, Tombstone: true}
		} else {
			p.entries[index], others.entries = others.entries[0], others.entries[1:]
		}
	}
	return p, nil
}

// findTombstones reports for each of writes whether it is a current tombstone
// without a lineage.
func (r indexReader) findTombstones(writes []record.KeyVersion) ([]bool, error) {
	held := make([]bool, len(writes))
	order := sortIndexes(len(writes), func(a, b int) int { return writes[a].Version.Compare(writes[b].Version) })
	lower := appendVersionKey(nil, tombstoneSpace, writes[order[0]].Version, "")
	upper := appendVersionKey(nil, tombstoneSpace, writes[order[len(order)-1]].Version.Next(), "")
	return held, r.iterate(lower, upper, func(iterator *pebble.Iterator) error {
		var indexKey []byte
		for _, index := range order {
			indexKey = appendVersionKey(indexKey[:0], tombstoneSpace, writes[index].Version, writes[index].Key)
			// The next key is usually the one, and a step costs less than a seek.
			if !iterator.Valid() || bytes.Compare(iterator.Key(), indexKey) < 0 {
				if !iterator.SeekGE(indexKey) {
					break
				}
			}
			isCurrent := bytes.Equal(iterator.Key(), indexKey)
			held[index] = isCurrent && len(iterator.Value()) == 0
			if isCurrent && !iterator.Next() {
				break
			}
		}
		return nil
	})
}
