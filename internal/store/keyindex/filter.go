package keyindex

import "github.com/cockroachdb/pebble/v2"

// lookupFilterPolicy leaves the key spaces that are ordered by version out of the Bloom filters. They hold over half
// of all keys, and must be read only by scans, never by Get or SeekPrefixGE.
type lookupFilterPolicy struct{ pebble.FilterPolicy }

func (p lookupFilterPolicy) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	return lookupFilterWriter{p.FilterPolicy.NewWriter(filterType)}
}

type lookupFilterWriter struct{ pebble.FilterWriter }

func (w lookupFilterWriter) AddKey(key []byte) {
	if key[0] != versionSpace && key[0] != tombstoneSpace && key[0] != tentativeSpace && key[0] != provisionalSpace {
		w.FilterWriter.AddKey(key)
	}
}
