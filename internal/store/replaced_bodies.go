package store

import (
	"bytes"
	"sync"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// replacedBodiesPerGeneration exceeds the records in the requests that can overtake each other.
const replacedBodiesPerGeneration = 1 << 14

// replacedBodyTable has the locations of the bodies that versioned writes have replaced recently. A write waits only for a
// majority to store the history record of its base, so another member can receive that record after the write.
//
// The table does not keep a body from being reclaimed. A reader must verify the body, and copy it instead of sharing it.
type replacedBodyTable struct {
	mutex             sync.Mutex
	current, previous map[replacedBodyKey]replica.Location
}

type replacedBodyKey struct {
	objectKeyHash  uint64
	contentVersion record.Version
}

// observeChange precedes the publication of next, which replaces base.
func (r *replacedBodyTable) observeChange(base, next *schema.Entry) {
	if !next.IsVersionedWrite() || base.BodySize() == 0 || base.Damaged || base.GetContentVersion() == next.GetContentVersion() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current == nil {
		r.current, r.previous = map[replacedBodyKey]replica.Location{}, map[replacedBodyKey]replica.Location{}
	} else if len(r.current) == replacedBodiesPerGeneration {
		r.current, r.previous = r.previous, r.current
		clear(r.current)
	}
	location := base.Location
	location.Inline = bytes.Clone(location.Inline) // It can alias the buffer of a request.
	r.current[replacedBodyKey{xxh3.HashString(base.Key), base.GetContentVersion()}] = location
}

// findBody returns an entry that names the replaced body of item, or nil.
func (r *replacedBodyTable) findBody(item *replica.Item) *schema.Entry {
	key := replacedBodyKey{xxh3.HashString(item.GetSiblingKey()), item.GetContentVersion()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	location, isFound := r.current[key]
	if !isFound {
		location, isFound = r.previous[key]
	}
	if !isFound || location.File == 0 && int64(len(location.Inline)) != item.BodySize() {
		return nil
	}
	return &schema.Entry{Entry: item.Entry, Location: location}
}
