package store

import (
	"hash/maphash"
	"sync"
)

// collectedGenerationSize later tombstones must be collected before collectedTombstones forgets one.
const collectedGenerationSize = 1 << 17

var collectedKeySeed = maphash.MakeSeed()

// collectedTombstones remembers the latest tombstones that this member has confirmed or purged, in at most 10 MB. No member
// purges one before all have confirmed it.
type collectedTombstones struct {
	mutex sync.RWMutex
	// current and previous map the hash of a key to the Time of its tombstone's version.
	current, previous map[uint64]uint64
}

func (c *collectedTombstones) add(key string, versionTime uint64) {
	hash := maphash.String(collectedKeySeed, key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) == collectedGenerationSize {
		c.current, c.previous = make(map[uint64]uint64), c.current
	}
	c.current[hash] = max(c.current[hash], versionTime)
}

// GetCollectedTime implements replica.LocalProposer.
func (s *Store) GetCollectedTime(key string) uint64 {
	c, hash := &s.committer.collected, maphash.String(collectedKeySeed, key)
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return max(c.current[hash], c.previous[hash])
}
