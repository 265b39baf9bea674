package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

// changeMetadata returns a conditional write with the content of base and other metadata.
func changeMetadata(base replica.Item, time uint64) replica.Item {
	changed := base
	changed.Version, changed.Metadata = makeVersion(time), makeBytes(time, 8)
	changed.Lineage, changed.ContentVersion = base.GetLineage().WithApplied(changed.Version), base.GetContentVersion()
	return changed
}

func TestMetadataChangeSharesTheStoredBody(t *testing.T) {
	for name, options := range layouts {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, options, func(t *testing.T, h *harness) {
				original := makeObject("o", 10, 20_000)
				h.apply(original, makeObject("odead", 11, 100_000))
				first := h.lookup("o")
				changed := changeMetadata(changeMetadata(original, 20), 21)
				changed.Record = changed.Repropose(makeVersion(22))
				require.Equal(t, replica.Stored, h.apply(changed).Outcome)
				require.Equal(t, first.Location, h.lookup("o").Location)
				require.Equal(t, original.Version, h.lookup("o").GetContentVersion())

				h.apply(makeTombstone("odead", 30))
				require.NoError(t, h.Compact(background))
				time.Sleep(time.Minute)
				body, err := h.readRange(first, 0, first.Size)
				require.NoError(t, err, "a download of the original write continues")
				require.Equal(t, original.Body, body)
				h.crash()
				h.requireStored(changed)
				require.Empty(t, h.verify().Problems)
				h.requireCompleteRebuild()
				h.requireStored(changed)
			})
		})
	}
}

func TestMetadataChangeStoresItsBodyWithoutAnIntactBase(t *testing.T) {
	for name, options := range layouts {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, options, func(t *testing.T, h *harness) {
				absent, damaged, outdated := makeObject("oa", 10, tileSize), makeObject("ob", 11, tileSize), makeObject("oc", 12, tileSize)
				h.apply(damaged, makeObject("oc", 5, tileSize))
				h.corruptBody("ob", 100)
				_, err := h.read("ob")
				require.ErrorIs(t, err, replica.ErrDamaged)
				changed := []replica.Item{changeMetadata(absent, 20), changeMetadata(damaged, 21), changeMetadata(outdated, 22)}
				h.apply(changed...)
				h.crash()
				h.requireStored(changed...)
				require.Empty(t, h.verify().Problems)
			})
		})
	}
}

func TestTombstoneWithAContentVersionIsRefused(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		tombstone := makeTombstone("o", 2)
		tombstone.ContentVersion = makeVersion(1)
		_, err := h.tryApply(tombstone)
		require.ErrorContains(t, err, "has content or metadata")
	})
}
