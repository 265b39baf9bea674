package keyindex

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

const (
	// An entry with more than maxInlineBlobs is large. It is whole in largeEntrySpace, and
	// abridged in recordSpace, so that listings do not read it.
	maxInlineBlobs = 8
	// largeCacheBytes bounds largeCache, by schema.Entry.GetRecordSize.
	largeCacheBytes = 32 << 20
)

// abridgedBlobs stands for the blobs of an abridged entry. No record has a blob of this size.
var abridgedBlobs = []record.Blob{{Size: -1}}

func isLarge(blobs []record.Blob) bool { return len(blobs) > maxInlineBlobs }

func isAbridged(e *schema.Entry) bool { return len(e.Blobs) == 1 && e.Blobs[0] == abridgedBlobs[0] }

// HasManyBlobs reports whether e, which must be whole, is large.
func HasManyBlobs(e *schema.Entry) bool { return isLarge(e.Blobs) }

func (x *Index) abridge(e *schema.Entry) {
	e.Blobs = abridgedBlobs
	if x.options.AbridgeMetadata != nil {
		e.Metadata = x.options.AbridgeMetadata(e.Metadata)
	}
}

// writeEntry sets or deletes the entry of one change.
func (u *update) writeEntry(ch *schema.Change) {
	e := &ch.Next
	if isLarge(e.Blobs) {
		u.set(appendRecordKey(u.key, largeEntrySpace, e.Key), e)
		e = new(*e)
		u.index.abridge(e)
	} else if isLarge(ch.Previous.Blobs) {
		u.write(-1, appendRecordKey(u.key, largeEntrySpace, e.Key), nil)
	}
	if e.IsEmpty() {
		u.write(-1, appendRecordKey(u.key, recordSpace, e.Key), nil)
	} else {
		u.set(appendRecordKey(u.key, recordSpace, e.Key), e)
	}
}

// expand replaces an abridged entry with the whole one, or with a later state of its key.
func (r Reader) expand(e *schema.Entry) error {
	if cached := r.index.largeCache.get(e.KeyVersion()); cached != nil {
		e.Metadata, e.Blobs = cached.Metadata, cached.Blobs
		return nil
	}
	// One iterator reads both key spaces at the same instant.
	iterator, err := r.source.NewIter(&pebble.IterOptions{})
	if err != nil {
		return r.index.handleReadError(err)
	}
	defer iterator.Close()
	key := e.Key
	for _, space := range [...]byte{largeEntrySpace, recordSpace} {
		*e = schema.Entry{}
		if e.Key = key; iterator.SeekPrefixGE(appendRecordKey(nil, space, key)) {
			if err = wire.Decode(bytes.Clone(iterator.Value()), e); err == nil && isAbridged(e) {
				err = errors.New("only its abridged form is stored")
			}
			break
		} else if iterator.Error() != nil {
			break
		}
	}
	if err != nil {
		return r.index.FailCorrupt(fmt.Errorf("the entry of key %q: %w", key, err))
	}
	return r.index.handleReadError(iterator.Error())
}

// largeCache has the decoded records of recently read large entries. A key and a version
// determine a record, so nothing invalidates it.
type largeCache struct {
	mutex   sync.Mutex
	records map[record.KeyVersion]*schema.Entry
	// queue is in the order of insertion, and its first element is evicted first.
	queue     []*schema.Entry
	byteCount int64
}

func (c *largeCache) get(write record.KeyVersion) *schema.Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.records[write]
}

// add keeps the slices of e, which must own them.
func (c *largeCache) add(e *schema.Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.records[e.KeyVersion()] != nil {
		return
	} else if c.records == nil {
		c.records = map[record.KeyVersion]*schema.Entry{}
	}
	added := new(CloneEntry(e))
	c.records[added.KeyVersion()], c.queue, c.byteCount = added, append(c.queue, added), c.byteCount+added.GetRecordSize()
	for c.byteCount > largeCacheBytes {
		oldest := c.queue[0]
		delete(c.records, oldest.KeyVersion())
		c.queue[0], c.queue, c.byteCount = nil, c.queue[1:], c.byteCount-oldest.GetRecordSize()
	}
}
