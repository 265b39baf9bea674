package keyindex

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/store/schema"
)

// MinBatchLookups is the key count from which a prefetch shares an iterator.
const MinBatchLookups = 8

// Prefetch has entries that a caller looked up at or after a commit.
type Prefetch struct {
	Entries []schema.Entry
	Commit  uint64
}

// PrefetchEntries looks keys up outside the committer.
func (x *Index) PrefetchEntries(keys []string) (p Prefetch, err error) {
	p.Commit = x.overview.Load().Position.Commit
	p.Entries = make([]schema.Entry, len(keys))
	// Every PUT names its bucket, which the cache has.
	var misses []int
	for index, key := range keys {
		if !x.LookUpCached(key, &p.Entries[index]) {
			misses = append(misses, index)
		}
	}
	if len(misses) < MinBatchLookups {
		for _, index := range misses {
			err = cmp.Or(err, x.LookUp(keys[index], &p.Entries[index]))
		}
		return p, err
	}
	missedKeys := make([]string, len(misses))
	for position, index := range misses {
		missedKeys[position] = keys[index]
	}
	entries, err := x.GetEntries(missedKeys)
	for position := range entries {
		p.Entries[misses[position]] = entries[position]
	}
	return p, err
}

// PrefetchWrites is PrefetchEntries for a decision about certain versions. A key
// that holds exactly that version as a tombstone is read from tombstoneSpace, where
// a batch is contiguous (journal/deletes.md). Its entry then lacks Confirmed, so the
// decision must not store it again without that flag.
func (x *Index) PrefetchWrites(writes []record.KeyVersion) (Prefetch, error) {
	current := x.overview.Load()
	// tombstoneSpace does not show suspect marks and tentative flags.
	totals := &current.Totals
	if len(writes) < MinBatchLookups || totals.Tombstones == 0 || totals.Damaged > 0 || totals.Tentative > 0 {
		return x.PrefetchEntries(record.GetKeys(writes))
	}
	held, err := x.findTombstones(writes)
	if err != nil {
		return Prefetch{}, err
	}
	var otherKeys []string
	for index := range writes {
		if !held[index] {
			otherKeys = append(otherKeys, writes[index].Key)
		}
	}
	others, err := x.PrefetchEntries(otherKeys)
	if err != nil {
		return Prefetch{}, err
	}
	p := Prefetch{Entries: make([]schema.Entry, len(writes)), Commit: current.Position.Commit}
	for index, write := range writes {
		if held[index] {
			p.Entries[index].Record = record.Record{Key: write.Key, Version: write.Version, Tombstone: true}
		} else {
			p.Entries[index], others.Entries = others.Entries[0], others.Entries[1:]
		}
	}
	return p, nil
}

// findTombstones reports for each of writes whether it is a current tombstone
// without a lineage.
func (r Reader) findTombstones(writes []record.KeyVersion) ([]bool, error) {
	held := make([]bool, len(writes))
	order := SortIndexes(len(writes), func(a, b int) int { return writes[a].Version.Compare(writes[b].Version) })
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
