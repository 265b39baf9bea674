package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

var gapTestOptions = Options{MinHiddenTombstones: 32, MemTableBytes: 8 << 20, SegmentBytes: 8 << 20, RunLength: 1000}

// applyTombstones stores count tombstones under prefix, with the times from firstTime on.
func (h *harness) applyTombstones(prefix string, firstTime uint64, count int) (tombstones []replica.Item) {
	for index := range uint64(count) {
		tombstones = append(tombstones, makeTombstone(fmt.Sprintf("%s%06d", prefix, index), firstTime+index))
	}
	h.apply(tombstones...)
	return tombstones
}

// hideTombstones treats every tombstone as committed, and returns how many were verified.
func (h *harness) hideTombstones() (verifiedCount int) {
	require.NoError(h.t, h.HideTombstones(background, func(tombstones []replica.Entry) ([]string, error) {
		verifiedCount += len(tombstones)
		return nil, nil
	}))
	return verifiedCount
}

func (h *harness) requireListed(expected ...string) {
	page, err := h.List(background, &replica.ListRequest{Prefix: "o", Limit: 10})
	require.NoError(h.t, err)
	var keys []string
	for index := range page.Entries {
		keys = append(keys, page.Entries[index].Key)
	}
	require.Equal(h.t, expected, keys)
}

func TestStartKeepsGapsAndSearchesOnlyNewTombstones(t *testing.T) {
	runStoreTest(t, gapTestOptions, func(t *testing.T, h *harness) {
		h.applyTombstones("oa", 1, 10_000)
		require.Equal(t, 10_000, h.hideTombstones())
		h.apply(makeObject("ob", 20_000, 1))
		h.applyTombstones("oc", 30_000, 100)
		require.Error(t, h.HideTombstones(background, func([]replica.Entry) ([]string, error) { return nil, errors.New("no majority") }))
		require.NoError(t, h.Flush(background))
		h.crash()
		require.Equal(t, 100, h.hideTombstones())
		h.requireListed("ob")
	})
}

func TestWriteInAStoredGapIsListedAfterACrash(t *testing.T) {
	runStoreTest(t, gapTestOptions, func(t *testing.T, h *harness) {
		tombstones := h.applyTombstones("o", 1, 1000)
		h.hideTombstones()
		flushed, replayed := tombstones[300].Key, tombstones[600].Key
		h.apply(makeObject("oz", 2000, 1))
		h.apply(makeObject(flushed, 2001, 1))
		require.NoError(t, h.Flush(background))
		h.apply(makeObject(replayed, 2002, 1))
		h.crash()
		h.requireListed(flushed, replayed, "oz")
		require.Empty(t, h.verify().Problems)
	})
}

func TestListingSkipsTheDeletionMarkersOfPurgedGaps(t *testing.T) {
	runStoreTest(t, gapTestOptions, func(t *testing.T, h *harness) {
		h.apply(makeObject("oz", 30_000, 1))
		tombstones := h.applyTombstones("o", 1, 20_000)
		h.hideTombstones()
		h.purge(tombstones...)
		h.hideTombstones()
		h.requireNoSkippedMarkers()
		h.apply(makeObject(tombstones[9000].Key, 30_001, 1))
		h.requireListed(tombstones[9000].Key, "oz")
	})
}

func TestTakeNewTombstones(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		requireNewTombstones := func(expectedLowest, expectedHighest record.Version) {
			lowest, highest := h.TakeNewTombstones()
			require.Equal(t, expectedLowest, lowest)
			require.Equal(t, [record.MaxMembers]record.Version{expectedHighest}, highest)
		}
		requireNewTombstones(record.Version{}, record.Version{})
		h.apply(makeTombstone("oa", 30), makeObject("ob", 10, 1), makeObject("od", 40, 1))
		h.apply(makeTombstone("oc", 20))
		requireNewTombstones(makeVersion(20), makeVersion(30))
		h.purge(makeTombstone("oc", 20))
		requireNewTombstones(record.MaxVersion, record.Version{})
	})
}

func TestSummaryAtTheEndOfDeletedVersionsSkipsFewMarkers(t *testing.T) {
	runStoreTest(t, gapTestOptions, func(t *testing.T, h *harness) {
		tombstones := h.applyTombstones("o", 1, 20_000)
		h.purge(tombstones[:15_000]...)
		skippedCount := h.index.GetMetrics().SkippedKeys
		versions := record.VersionRange{Start: makeVersion(14_900), End: record.MaxVersion}
		reply, err := h.Summarize(background, &replica.SummarizeRequest{Ranges: []record.VersionRange{versions}})
		require.NoError(t, err)
		require.Equal(t, h.getStatus().Digest, reply.Summaries[0].Digest)
		require.Less(t, h.index.GetMetrics().SkippedKeys-skippedCount, uint64(1000))
	})
}
