package store

// recentChanges validates the lookups that callers made outside the committer. Each element fills a cache
// line, and has the last changes of the keys whose hashes select it, newest first.
type recentChanges [][4]recentChange

type recentChange struct{ keyHash, commit uint64 }

func (r recentChanges) getIndex(keyHash uint64) uint64 { return keyHash % uint64(len(r)) }

func (r recentChanges) addChange(keyHash, commit uint64) {
	changes := &r[r.getIndex(keyHash)]
	if changes[0].keyHash != keyHash {
		copy(changes[1:], changes[:])
	}
	changes[0].keyHash, changes[0].commit = keyHash, commit
}

// mayHaveChanged returns false only if no commit after commit has changed a key with keyHash.
func (r recentChanges) mayHaveChanged(keyHash, commit uint64) bool {
	for _, change := range &r[r.getIndex(keyHash)] {
		if change.commit <= commit || change.keyHash == keyHash {
			return change.commit > commit
		}
	}
	return true // The key's change may have been evicted.
}
