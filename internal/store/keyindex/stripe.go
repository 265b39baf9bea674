package keyindex

import (
	"sync"
	"sync/atomic"
)

const (
	// slotsPerStripe gives the default table 32,768 stripes, each with cacheWayCount cached entries.
	slotsPerStripe = 1 << 8
	cacheWayCount  = 4
)

// stripe fills one cache line. It has the sequence lock of slotsPerStripe slots, and the latest lookups of their keys.
// A cached entry and its slotDigest are current, because a change first evicts the entries of its slot.
type stripe struct {
	sequence atomic.Uint64
	// mutex keeps an insertion from passing its check of sequence before an eviction, and finishing after it.
	// Lookups do not take it.
	mutex sync.Mutex
	// tags has the cacheTag of each way, or zero if the way is empty.
	tags atomic.Uint64
	ways [cacheWayCount]atomic.Pointer[packedEntry]
	// replaced is the last cached entry whose key was overwritten.
	replaced atomic.Pointer[packedEntry]
}

// cacheTag has the index of a key's slot within its stripe, and above that further bits of its hash. It is never zero.
type cacheTag uint16

func makeCacheTag(slot, keyHash uint64) cacheTag {
	return cacheTag(slot%slotsPerStripe | (keyHash>>56|1)*slotsPerStripe)
}

func getWayTag(tags uint64, way int) cacheTag { return cacheTag(tags >> (16 * way)) }

// findEntry returns the cached entry of key, or nil.
func (s *stripe) findEntry(tag cacheTag, key string) *packedEntry {
	tags := s.tags.Load()
	for way := range cacheWayCount {
		if getWayTag(tags, way) == tag {
			if e := s.ways[way].Load(); e != nil && e.getKey() == key {
				return e
			}
		}
	}
	return nil
}

// setWay needs the mutex.
func (s *stripe) setWay(way int, tag cacheTag, e *packedEntry) {
	s.ways[way].Store(e)
	s.tags.Store(s.tags.Load()&^(0xffff<<(16*way)) | uint64(tag)<<(16*way))
}

// insertEntry caches e, which was looked up at sequence, unless a change has begun since.
func (s *stripe) insertEntry(sequence uint64, tag cacheTag, e *packedEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sequence.Load() != sequence || s.findEntry(tag, e.getKey()) != nil {
		return
	}
	// The victim depends on all the tags, so two keys do not keep evicting each other.
	tags := s.tags.Load()
	victim := int((tags + uint64(tag)) * 0x9e3779b97f4a7c15 >> 32 % cacheWayCount)
	for way := range cacheWayCount {
		if getWayTag(tags, way) == 0 {
			victim = way
		}
	}
	s.setWay(victim, tag, e)
}

// beginChange makes the sequence odd, and evicts the entries that share a slot with key.
func (s *stripe) beginChange(tag cacheTag, key string, isOverwrite bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sequence.Or(1)
	tags := s.tags.Load()
	if tags == 0 {
		return
	}
	if e := s.findEntry(tag, key); e != nil && isOverwrite {
		s.replaced.Store(e)
	}
	for way := range cacheWayCount {
		if getWayTag(tags, way)%slotsPerStripe == tag%slotsPerStripe {
			s.setWay(way, 0, nil)
		}
	}
}
