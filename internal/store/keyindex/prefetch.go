package keyindex

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// MinBatchLookups is the key count from which a prefetch shares an iterator.
const MinBatchLookups = 8

// minBulkLookups exceeds the batches of clients, whose keys may be cached.
const minBulkLookups = 1024

// Prefetch has entries that a caller looked up at or after a commit.
type Prefetch struct {
	Entries []schema.Entry
	Commit  uint64
}

var entryPool recycle.SlicePool[schema.Entry]

// ReleaseEntries recycles Prefetch.Entries or the result of GetEntries, which is optional. Copies of the entries stay valid.
func ReleaseEntries(entries []schema.Entry) { entryPool.Put(entries) }

// PrefetchEntries looks keys up outside the committer.
func (x *Index) PrefetchEntries(keys []string) (Prefetch, error) {
	p := Prefetch{Entries: entryPool.Get(len(keys)), Commit: x.overview.Load().Position.Commit}
	return p, x.LookUpAll(keys, func(index int, e *schema.Entry) { p.Entries[index] = *e })
}

// maxPrefetchedLargeBytes bounds the large entries of PrefetchAbridged, by schema.Entry.GetRecordSize.
const maxPrefetchedLargeBytes = 1 << 20

// PrefetchAbridged is PrefetchEntries, but abridges the large entries beyond maxPrefetchedLargeBytes.
func (x *Index) PrefetchAbridged(keys []string) (Prefetch, error) {
	p := Prefetch{Entries: entryPool.Get(len(keys)), Commit: x.overview.Load().Position.Commit}
	var largeBytes int64
	lookUp := x.LookUpAll
	if len(keys) >= minBulkLookups {
		lookUp = x.lookUpBulk
	}
	return p, lookUp(keys, func(index int, e *schema.Entry) {
		if p.Entries[index] = *e; isLarge(e.Blobs) {
			if largeBytes += e.GetRecordSize(); largeBytes > maxPrefetchedLargeBytes {
				p.Entries[index].Blobs, p.Entries[index].Metadata = abridgedBlobs, nil
			}
		}
	})
}

// lookUpBulk is LookUpAll without the slot table, whose cache misses cost more than the lookups of new keys in a bulk copy.
func (x *Index) lookUpBulk(keys []string, visit func(index int, e *schema.Entry)) error {
	acceptCount := x.options.Bodies.GetAcceptCount()
	if err := x.visitEntries(keys, visit); err != nil || x.options.Bodies.GetAcceptCount() == acceptCount {
		return err
	}
	return x.LookUpAll(keys, visit)
}

// IsAbridged reports whether the entry at index lacks its blobs and metadata.
func (p Prefetch) IsAbridged(index int) bool { return isAbridged(&p.Entries[index]) }

// LookUpAll visits the result of LookUp for each of keys, in any order. Each visit overwrites *e.
// Many keys share an iterator, and do not replace the cached entries.
func (x *Index) LookUpAll(keys []string, visit func(index int, e *schema.Entry)) error {
	var e schema.Entry
	var misses []int
	for index, key := range keys {
		if index%recycle.PrefetchStride == 0 {
			x.slots.prefetchKeys(keys[index:])
		}
		if x.lookUpCached(key, &e) || len(keys) <= replica.MaxPointLookups && x.lookUpInTables(key, true, &e) {
			visit(index, &e)
		} else {
			misses = append(slices.Grow(misses, len(keys)-index), index)
		}
	}
	if len(misses) >= MinBatchLookups {
		var err error
		if misses, err = x.lookUpBatch(keys, misses, visit); err != nil {
			return err
		}
	}
	for _, index := range misses {
		if err := x.LookUp(keys[index], &e); err != nil {
			return err
		}
		visit(index, &e)
	}
	return nil
}

// lookUpBatch visits the keys at indexes with one iterator, except those that it returns for another lookup.
func (x *Index) lookUpBatch(keys []string, indexes []int, visit func(index int, e *schema.Entry)) (remaining []int, err error) {
	selectedKeys, readings := make([]string, len(indexes)), make([]slotReading, len(indexes))
	for position, index := range indexes {
		selectedKeys[position], readings[position] = keys[index], x.slots.beginRead(xxh3.HashString(keys[index]))
	}
	acceptCount := x.options.Bodies.GetAcceptCount()
	err = x.visitEntries(selectedKeys, func(position int, e *schema.Entry) {
		if x.options.Bodies.GetAcceptCount() != acceptCount {
			remaining = append(remaining, indexes[position])
			return
		}
		readings[position].finish(e)
		visit(indexes[position], e)
	})
	return remaining, err
}

// PrefetchWrites is PrefetchEntries for a decision about certain versions. A key
// that holds exactly that version as a tombstone is read from tombstoneSpace, where
// a batch is contiguous (journal/deletes.md). Its entry then lacks Confirmed, so the
// decision must not store it again without that flag.
func (x *Index) PrefetchWrites(writes []record.KeyVersion) (Prefetch, error) {
	if len(writes) < MinBatchLookups {
		return x.PrefetchEntries(record.GetKeys(writes))
	}
	view := x.TakeSnapshot()
	defer view.Release()
	p := Prefetch{Entries: entryPool.Get(len(writes)), Commit: view.Position.Commit}
	if err := view.readTombstones(writes, p.Entries); err != nil {
		return p, err
	}
	var otherKeys []string
	var otherIndexes []int
	for index := range writes {
		if !p.Entries[index].Tombstone {
			otherKeys, otherIndexes = append(otherKeys, writes[index].Key), append(otherIndexes, index)
		}
	}
	return p, x.LookUpAll(otherKeys, func(position int, e *schema.Entry) { p.Entries[otherIndexes[position]] = *e })
}

// readTombstones sets the entry of each of writes that is a current tombstone. It sets none
// if any may have a suspect mark, or a tentative or provisional flag, which tombstoneSpace does not show.
func (v Snapshot) readTombstones(writes []record.KeyVersion, entries []schema.Entry) error {
	if v.Totals.Tombstones == 0 || v.Totals.Damaged > 0 {
		return nil
	}
	order := SortIndexes(len(writes), func(a, b int) int { return writes[a].Version.Compare(writes[b].Version) })
	versions := record.VersionRange{Start: writes[order[0]].Version, End: writes[order[len(order)-1]].Version.Next()}
	if tentative, _, err := v.ListTentative(versions, 1); err != nil || len(tentative) > 0 {
		return err
	}
	if provisional, _, err := v.ListProvisional(versions, 1); err != nil || len(provisional) > 0 {
		return err
	}
	lower, upper := getVersionBounds(tombstoneSpace, versions)
	return v.iterate(lower, upper, func(iterator *pebble.Iterator) error {
		var indexKey []byte
		task := v.newTask(len(order))
		defer task.End()
		for _, index := range order {
			task.CountRecord()
			write := writes[index]
			indexKey = appendVersionKey(indexKey[:0], tombstoneSpace, write.Version, write.Key)
			// The next key is usually the one, and a step costs less than a seek.
			if (!iterator.Valid() || bytes.Compare(iterator.Key(), indexKey) < 0) && !iterator.SeekGE(indexKey) {
				break
			}
			if !bytes.Equal(iterator.Key(), indexKey) {
				continue
			}
			tombstone := &entries[index].Record
			tombstone.Key, tombstone.Version, tombstone.Tombstone = write.Key, write.Version, true
			if value := iterator.Value(); len(value) > 0 {
				tombstone.Lineage = new(record.Lineage)
				if err := v.decode(value, tombstone.Lineage); err != nil {
					return err
				}
			}
			if !iterator.Next() {
				break
			}
		}
		return nil
	})
}
