package record

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/wire"
)

func FuzzHistoryKeysKeepTheOrderOfKeysAndInvertThatOfIDs(f *testing.F) {
	f.Add("a", "a\x00b", uint64(1), uint64(2))
	f.Add("a\x01", "a\x00", uint64(0), uint64(0))
	f.Add("a", "a", uint64(0), uint64(7))
	f.Add("a\x01\x01", "a\x01\x02", uint64(9), uint64(3))
	f.Fuzz(func(t *testing.T, first, second string, firstTime, secondTime uint64) {
		first, second = "o"+first, "o"+second
		firstID, secondID := Version{Time: firstTime}, Version{Time: secondTime}
		firstKey, secondKey := GetHistoryKey(first, firstID), GetHistoryKey(second, secondID)
		require.Equal(t, cmp.Or(strings.Compare(first, second), secondID.Compare(firstID)), strings.Compare(firstKey, secondKey))
		require.Equal(t, strings.HasPrefix(first, second), strings.HasPrefix(firstKey, GetHistoryPrefix(second)))
		require.Equal(t, first == second, strings.HasPrefix(firstKey, GetKeyHistoryPrefix(second)))
		objectKey, id := SplitHistoryKey(firstKey)
		require.Equal(t, KeyVersion{first, firstID}, KeyVersion{objectKey, id})
	})
}

func FuzzParseIDAcceptsOnlyFormattedIDs(f *testing.F) {
	for _, text := range []string{"", "null", MaxVersion.FormatID(), strings.ToUpper(MaxVersion.FormatID()), strings.Repeat("0", 33)} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, isValid := ParseID(text); isValid {
			require.Equal(t, text, id.FormatID())
		}
	})
}

func TestLineageKeepsItsPendingChangesInAReproposalButNotInASuccessor(t *testing.T) {
	version := Version{Time: 5, Writer: NewWriter(1, 2)}
	pending := []HistoryChange{{ID: Version{Time: 3}, IsRemoval: true}, {ID: version, Metadata: []byte("marker")}}
	tombstone := Record{Key: "ob/k", Version: version, Tombstone: true, Lineage: &Lineage{Applied: []Version{version}, IsVersioned: true, Pending: pending}}
	var decoded Record
	require.NoError(t, wire.Decode(wire.Append(nil, new(tombstone.Repropose(Version{Time: 9}))), &decoded))
	require.Equal(t, tombstone.Lineage, decoded.Lineage)
	for _, stored := range decoded.GetPendingRecords() {
		require.Equal(t, uint64(9), stored.Version.Time)
		require.NotEqual(t, decoded.Version, stored.Version)
	}
	require.Empty(t, decoded.GetLineage().WithApplied(Version{Time: 10}).Pending)
}
