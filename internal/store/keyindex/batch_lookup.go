package keyindex

import (
	"bytes"
	"errors"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"plenum/internal/store/schema"
)

// A writer numbers its keys, so a batch has runs of keys that differ in a few bytes, and little else lies between them.
// One scan reads such a run for a fraction of the cost of a seek for each key (journal/catch-up.md).
const (
	maxNeighborDifference = 4
	minNeighborCount      = 4
)

// areNeighbors reports whether two keys differ only in the last maxNeighborDifference bytes before a common extension.
// Keys in different directories never are, since millions of deletion markers may lie between them.
func areNeighbors(a, b string) bool {
	if extension := path.Ext(a); strings.HasSuffix(b, extension) {
		a, b = a[:len(a)-len(extension)], b[:len(b)-len(extension)]
	}
	prefixLength := max(max(len(a), len(b))-maxNeighborDifference, strings.LastIndexByte(a, '/')+1, strings.LastIndexByte(b, '/')+1)
	return min(len(a), len(b)) >= prefixLength && a[:prefixLength] == b[:prefixLength]
}

// visitEntries visits the state of keys in key order. Outside a snapshot, the states
// need not be of one instant. Each visit overwrites *e.
func (r Reader) visitEntries(keys []string, visit func(index int, e *schema.Entry)) error {
	iterator, err := r.source.NewIter(nil)
	if err != nil {
		return r.index.handleReadError(err)
	}
	defer iterator.Close()
	var limit []byte
	var e schema.Entry
	decode := func(value []byte) { err = r.decode(bytes.Clone(value), &e) }
	task := r.newTask(len(keys))
	defer task.End()
	order := sortIndexesByKey(len(keys), func(index int) string { return keys[index] })
	for runLength := 1; len(order) > 0; order, runLength = order[runLength:], 1 {
		for runLength < len(order) && areNeighbors(keys[order[runLength-1]], keys[order[runLength]]) {
			runLength++
		}
		isScan, isAtNeighbor := runLength >= minNeighborCount, false
		for _, index := range order[:runLength] {
			task.CountRecord()
			e = schema.Entry{}
			e.Key, limit = keys[index], append(appendRecordKey(limit[:0], recordSpace, keys[index]), 0)
			var isFound bool
			if indexKey := limit[:len(limit)-1]; isScan {
				isFound = advanceToKey(iterator, limit, isAtNeighbor)
				isAtNeighbor = isAtNeighbor || isFound
			} else if r.source != r.index.db || !r.index.tables.Find(indexKey, xxh3.HashString(e.Key), true, decode) {
				isFound = iterator.SeekPrefixGE(indexKey)
			}
			if isFound {
				decode(iterator.Value())
			}
			if err := errors.Join(r.index.handleReadError(iterator.Error()), err); err != nil {
				return err
			}
			visit(index, &e)
		}
	}
	return nil
}

// advanceToKey moves iterator forward to the key that has limit as its successor, and reports whether that exists. isAtNeighbor
// means that iterator has found a key nearby. The limit keeps it from stepping over the deletion markers behind the key.
//
// A seek that finds nothing pauses at the next stored key. Pebble answers the seeks below that one with two
// comparisons, so new keys cost one search for each gap between stored keys, across directories too.
func advanceToKey(iterator *pebble.Iterator, limit []byte, isAtNeighbor bool) bool {
	indexKey := limit[:len(limit)-1]
	isBehind := func() bool { return iterator.Valid() && bytes.Compare(iterator.Key(), indexKey) < 0 }
	if isAtNeighbor && (!iterator.Valid() || isBehind()) {
		iterator.NextWithLimit(limit)
	}
	if !isAtNeighbor || isBehind() {
		iterator.SeekGEWithLimit(indexKey, limit)
	}
	return iterator.Valid() && bytes.Equal(iterator.Key(), indexKey)
}
