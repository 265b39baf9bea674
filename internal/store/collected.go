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
	// maxTime is the highest Time that was added, and maxPreviousTime its value when current was created.
	maxTime, maxPreviousTime uint64
	// forgottenTime bounds the Time of each collected tombstone up to maxTime that is in neither map.
	forgottenTime uint64
}

// add records a tombstone. clockFloor is the value before its collection.
func (c *collectedTombstones) add(key string, versionTime, clockFloor uint64) {
	hash := maphash.String(collectedKeySeed, key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.forgottenTime = c.getForgottenTime(clockFloor)
	if c.current == nil || len(c.current) == collectedGenerationSize {
		if c.current, c.previous = c.previous, c.current; c.current == nil {
			c.current = map[uint64]uint64{}
		}
		clear(c.current)
		c.forgottenTime, c.maxPreviousTime = max(c.forgottenTime, c.maxPreviousTime), c.maxTime
	}
	c.current[hash], c.maxTime = max(c.current[hash], versionTime), max(c.maxTime, versionTime)
}

// getForgottenTime counts a clockFloor above maxTime as forgotten: it comes from an earlier process, or from a peer.
func (c *collectedTombstones) getForgottenTime(clockFloor uint64) uint64 {
	if clockFloor > c.maxTime {
		return max(c.forgottenTime, clockFloor)
	}
	return c.forgottenTime
}

// GetCollectedTime implements replica.LocalProposer.
func (s *Store) GetCollectedTime(key string) uint64 {
	c, hash := &s.committer.collected, maphash.String(collectedKeySeed, key)
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return max(c.current[hash], c.previous[hash])
}

// GetForgottenTime implements replica.LocalProposer.
func (s *Store) GetForgottenTime(clockFloor uint64) uint64 {
	c := &s.committer.collected
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.getForgottenTime(clockFloor)
}
