// Package tilecache keeps the most popular ranges of bodies in memory, after their checksums
// have passed. A hit saves the copy from the page cache and the checksums. The page cache still
// holds everything less popular. journal/byte-path.md has the measurements.
package tilecache

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"plenum/internal/immutable"
	"plenum/internal/record"
)

const (
	// bytesPerSlot gives about five slots for each cached tile of the mean size.
	bytesPerSlot = 64 << 10
	// A range is copied into the cache at admissionScore. maxScore bounds the misses that evict it.
	admissionScore, maxScore = 4, 16
)

// Key names a range of one stored copy of a body. Its content never changes.
type Key struct {
	Content        record.Version
	File           uint64
	Offset, Length int64
}

// slot belongs to the key that has most of its lookups: each of those raises score, any other
// lookup lowers it, and at zero the slot changes hands. Ranges that are read once thus cost no
// allocation, and evict no range that is read more often than all of them together.
type slot struct {
	mutex sync.Mutex
	key   Key
	score int
	data  []byte
}

// Cache is safe for concurrent use.
type Cache struct {
	slots        []slot
	freeBytes    atomic.Int64
	hits, misses atomic.Uint64
}

// New returns a cache of up to capacity bytes.
func New(capacity int64) *Cache {
	c := &Cache{slots: make([]slot, capacity/bytesPerSlot+1)}
	c.freeBytes.Store(capacity)
	return c
}

func (c *Cache) lockSlot(key Key) *slot {
	const goldenRatio = 0x9e3779b97f4a7c15
	index, _ := bits.Mul64((key.File*goldenRatio+uint64(key.Offset))*goldenRatio, uint64(len(c.slots)))
	s := &c.slots[index]
	s.mutex.Lock()
	return s
}

// Load returns the content of key, which the caller must not change. On a miss that is the result of read, which returns
// the verified content or nil. It is copied into the cache if calls of Load have made key popular and there is room.
func (c *Cache) Load(key Key, read func() []byte) []byte {
	data, isAdmitted := c.lookUp(key)
	if data != nil {
		c.hits.Add(1)
		return data
	}
	c.misses.Add(1)
	if data = read(); isAdmitted && len(data) > 0 {
		c.store(key, immutable.Clone(data))
	}
	return data
}

func (c *Cache) lookUp(key Key) (data []byte, isAdmitted bool) {
	s := c.lockSlot(key)
	defer s.mutex.Unlock()
	if s.key == key {
		s.score = min(s.score+1, maxScore)
		return s.data, s.score >= admissionScore && c.freeBytes.Load() >= key.Length
	}
	if s.score--; s.score <= 0 {
		c.freeBytes.Add(int64(len(s.data)))
		s.key, s.score, s.data = key, 1, nil
	}
	return nil, false
}

// store keeps data, unless the slot or the room has been taken since lookUp.
func (c *Cache) store(key Key, data []byte) {
	s := c.lockSlot(key)
	defer s.mutex.Unlock()
	if s.key != key || s.data != nil {
		return
	}
	if size := int64(len(data)); c.freeBytes.Add(-size) < 0 {
		c.freeBytes.Add(size)
		return
	}
	s.data = data
}

// GetCounts returns the number of calls of Load that found their key, and of the others.
func (c *Cache) GetCounts() (hits, misses uint64) { return c.hits.Load(), c.misses.Load() }
