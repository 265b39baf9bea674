package keyindex

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// maxCachedRecordSize keeps long part lists out of the cache.
const maxCachedRecordSize = 2 << 10

// LookUp is GetEntry through the cache. It sets e.SlotDigest if it can.
func (x *Index) LookUp(key string, e *schema.Entry) error {
	for !x.lookUpCached(key, e) && !x.lookUpInTables(key, true, e) {
		reading, acceptCount := x.slots.beginRead(xxh3.HashString(key)), x.options.Bodies.GetAcceptCount()
		if err := x.GetEntry(key, e); err != nil {
			return err
		}
		if x.finishLookup(reading, acceptCount, e, nil) {
			break
		}
	}
	return nil
}

// LookUpInMemory is LookUp if that needs only the entry cache or the page cache, and otherwise returns false. It may follow Close.
func (x *Index) LookUpInMemory(key string, e *schema.Entry) bool {
	return x.lookUpCached(key, e) || x.lookUpInTables(key, false, e)
}

// lookUpInTables is LookUp without Pebble's iterators. It returns false if GetEntry is needed, which also diagnoses each error.
func (x *Index) lookUpInTables(key string, mayWait bool, e *schema.Entry) bool {
	keyHash := xxh3.HashString(key)
	reading, acceptCount := x.slots.beginRead(keyHash), x.options.Bodies.GetAcceptCount()
	var packed *packedEntry
	indexKey := appendRecordKey(make([]byte, 0, 256), recordSpace, key)
	if !x.tables.Find(indexKey, keyHash, mayWait, func(value []byte) { packed = newPackedEntry(key, value) }) {
		return false
	} else if packed == nil {
		packed = newPackedEntry(key, nil)
	}
	if packed.decode(e) != nil || isAbridged(e) || isLarge(e.Blobs) {
		return false
	}
	x.UpdateLoss(e)
	return x.finishLookup(reading, acceptCount, e, packed)
}

// finishLookup sets e.SlotDigest and caches e, if it can. It returns false if the lookup must be repeated, because
// a loss of bodies has been accepted since acceptCount. packed, unless nil, is the encoding of e.
func (x *Index) finishLookup(reading slotReading, acceptCount uint64, e *schema.Entry, packed *packedEntry) bool {
	if x.options.Bodies.GetAcceptCount() != acceptCount {
		return false
	}
	if reading.finish(e) && e.GetRecordSize() <= maxCachedRecordSize {
		if packed == nil {
			packed = newPackedEntry(e.Key, wire.Append(nil, e))
		}
		packed.slotDigest = e.SlotDigest
		reading.stripe.insertEntry(reading.sequence, reading.tag, packed)
	}
	return true
}

// LookUpVersion sets *e to the entry of write, or returns ErrGone. While a busy
// key is being overwritten, a majority may still vote for its previous version,
// whose body remains in its segment.
func (x *Index) LookUpVersion(write record.KeyVersion, e *schema.Entry) error {
	if err := x.LookUp(write.Key, e); err != nil || e.Version == write.Version && !e.Version.IsZero() {
		return err
	}
	if x.slots.built.Load() {
		_, stripe, _ := x.slots.locate(xxh3.HashString(write.Key))
		old := new(schema.Entry)
		if packed := stripe.replaced.Load(); packed != nil && packed.decode(old) == nil && old.IsLive() && old.KeyVersion() == write {
			*e = *old
			return nil
		}
	}
	return fmt.Errorf("key %q has version %s, not %s: %w", e.Key, e.Version, write.Version, replica.ErrGone)
}
