package tablelookup

import "sync/atomic"

// A change takes about 200 bytes of a memtable, so a word gets up to three keys, and 0.4% of all other keys match.
const memTableBytesPerWord = 640

// changeSet is a Bloom filter of the keys that have changed between two flushes. A key has three bits in one word.
type changeSet struct {
	words []atomic.Uint64
	// flushed is nil until the second of those flushes has begun.
	flushed <-chan struct{}
}

func newChangeSet(memTableBytes uint64) changeSet {
	return changeSet{words: make([]atomic.Uint64, 1+memTableBytes/memTableBytesPerWord)}
}

func (s changeSet) locate(keyHash uint64) (word *atomic.Uint64, mask uint64) {
	return &s.words[(keyHash>>32)*uint64(len(s.words))>>32], 1<<(keyHash&63) | 1<<(keyHash>>6&63) | 1<<(keyHash>>12&63)
}

func (s changeSet) add(keyHash uint64) {
	word, mask := s.locate(keyHash)
	word.Or(mask)
}

func (s changeSet) mayContain(keyHash uint64) bool {
	word, mask := s.locate(keyHash)
	return word.Load()&mask == mask
}

func (s changeSet) isFlushed() bool {
	select {
	case <-s.flushed:
		return true
	default:
		return false
	}
}
