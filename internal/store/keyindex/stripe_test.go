package keyindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newKeyedEntry(key string) *packedEntry { return newPackedEntry(key, nil) }

func TestChangeEvictsOnlyTheEntriesOfItsSlot(t *testing.T) {
	var s stripe
	tags := map[string]cacheTag{
		"changed": makeCacheTag(7, 2<<56), "same slot": makeCacheTag(7, 4<<56), "other slot": makeCacheTag(8, 2<<56), "slot 0": makeCacheTag(0, 0),
	}
	for key, tag := range tags {
		s.insertEntry(0, tag, newKeyedEntry(key))
	}
	s.beginChange(tags["changed"], "changed", true)
	for key, isKept := range map[string]bool{"changed": false, "same slot": false, "other slot": true, "slot 0": true} {
		require.Equal(t, isKept, s.findEntry(tags[key], key) != nil, key)
	}
	require.Equal(t, "changed", s.replaced.Load().getKey())
}

func TestLookupThatOverlapsAChangeIsNotCached(t *testing.T) {
	var s stripe
	tag, sequence := makeCacheTag(1, 0), s.sequence.Load()
	s.beginChange(tag, "key", true)
	s.insertEntry(sequence, tag, newKeyedEntry("key"))
	require.Nil(t, s.findEntry(tag, "key"))
}

func TestFullStripeCachesTheLatestLookupUnderItsOwnKey(t *testing.T) {
	var s stripe
	for index := range 4 * cacheWayCount {
		tag, key := makeCacheTag(uint64(index/2), 0), fmt.Sprint(index)
		require.Nil(t, s.findEntry(tag, key))
		s.insertEntry(0, tag, newKeyedEntry(key))
		require.Equal(t, key, s.findEntry(tag, key).getKey())
	}
}
