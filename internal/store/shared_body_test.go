package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
)

// makeArchive returns the history record of object with its body.
func makeArchive(object replica.Item, time uint64) replica.Item {
	object.Record = object.NewArchive(makeVersion(time))
	return object
}

// makePromotion returns the current record for the null version in archive.
func makePromotion(archive replica.Item, time uint64) replica.Item {
	archive.Key, _ = record.SplitHistoryKey(archive.Key)
	archive.Version = makeVersion(time)
	archive.Lineage = &record.Lineage{Applied: []record.Version{archive.Version}, IsVersioned: true, IsPromoted: true}
	return archive
}

func omitBody(item replica.Item) replica.Item {
	item.Body = nil
	return item
}

func TestVersionMovesToTheHistoryAndBackWithoutItsBody(t *testing.T) {
	for name, options := range layouts {
		for _, size := range []int{100, 5000, 100_000} {
			t.Run(name, func(t *testing.T) {
				runStoreTest(t, options, func(t *testing.T, h *harness) {
					original := makeObject("ob/k", 10, size)
					archive := makeArchive(original, 20)
					require.Equal(t, replica.BlobsMissing, h.apply(omitBody(archive)).Outcome)
					h.apply(original)
					first := h.lookup(original.Key).Location
					require.Equal(t, replica.Stored, h.apply(omitBody(archive)).Outcome)
					h.apply(makeTombstone(original.Key, 21))
					reclaimAndCrash := func() {
						require.NoError(t, h.Compact(background))
						time.Sleep(time.Minute)
						h.crash()
						require.Empty(t, h.verify().Problems)
					}
					reclaimAndCrash()
					h.requireStored(archive)
					require.Equal(t, []replica.ScopeUsage{{Scope: "b/history", ObjectCount: 1, Bytes: int64(size)}}, h.GetMetrics().Scopes)

					promotion := makePromotion(archive, 30)
					require.Equal(t, replica.Stored, h.apply(omitBody(promotion)).Outcome)
					require.Equal(t, []replica.ScopeUsage{{Scope: "b", ObjectCount: 1, Bytes: int64(size)}}, h.GetMetrics().Scopes)
					h.apply(makeTombstone(archive.Key, 31))
					reclaimAndCrash()
					h.requireCompleteRebuild()
					h.requireStored(promotion)
					if bodies.IsFileID(first.File) {
						require.Equal(t, first, h.lookup(original.Key).Location)
					}
				})
			})
		}
	}
}

func TestSiblingSharesABodyThatIsSentUnlessThatIsDamaged(t *testing.T) {
	runStoreTest(t, Options{MaxLogBodyBytes: 1000}, func(t *testing.T, h *harness) {
		original := makeObject("ob/k", 10, 100_000)
		archive := makeArchive(original, 20)
		h.apply(original)
		h.apply(archive)
		require.Equal(t, h.lookup(original.Key).Location, h.lookup(archive.Key).Location)

		h.corruptBody(archive.Key, 100)
		_, err := h.read(archive.Key)
		require.ErrorIs(t, err, replica.ErrDamaged)
		h.apply(archive)
		h.requireStored(archive)
	})
}

func makeVersionedTombstone(key string, time uint64) replica.Item {
	tombstone := makeTombstone(key, time)
	tombstone.Lineage = &record.Lineage{Applied: []record.Version{tombstone.Version}, IsVersioned: true}
	return tombstone
}

func TestHistoryRecordThatFollowsItsSuccessorGetsTheReplacedBody(t *testing.T) {
	for name, options := range layouts {
		for _, size := range []int{100, 5000, 100_000} {
			t.Run(name, func(t *testing.T) {
				runStoreTest(t, options, func(t *testing.T, h *harness) {
					separate, combined := makeObject("ob/separate", 10, size), makeObject("ob/combined", 11, size)
					h.apply(separate)
					h.apply(combined)
					h.apply(makeVersionedTombstone(separate.Key, 20))
					require.Equal(t, replica.Stored, h.apply(omitBody(makeArchive(separate, 20))).Outcome)

					// The sibling is live at the lookup, and replaced at the decision.
					reply, err := h.Apply(background, &replica.ApplyRequest{
						Items: []replica.Item{makeVersionedTombstone(combined.Key, 21), omitBody(makeArchive(combined, 21))},
					})
					require.NoError(t, err)
					require.Equal(t, replica.Stored, reply.Results[1].Outcome)

					require.NoError(t, h.Compact(background))
					time.Sleep(time.Minute)
					h.crash()
					require.Empty(t, h.verify().Problems)
					h.requireStored(makeArchive(separate, 20))
					h.requireStored(makeArchive(combined, 21))
				})
			})
		}
	}
}

func TestHistoryRecordGetsNoReclaimedBody(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		original := makeObject("ob/k", 10, 100_000)
		h.apply(original)
		h.apply(makeVersionedTombstone(original.Key, 20))
		time.Sleep(time.Minute)
		require.Equal(t, replica.BlobsMissing, h.apply(omitBody(makeArchive(original, 20))).Outcome)
		require.Empty(t, h.verify().Problems)
	})
}
