package record

import (
	"bytes"
	"encoding/hex"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"plenum/internal/wire"
)

var anyVersion = rapid.Make[Version]()

func TestEncodedVersionsSortInVersionOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := anyVersion.Draw(t, "a"), anyVersion.Draw(t, "b")
		require.Equal(t, a.Compare(b), bytes.Compare(wire.Append(nil, &a), wire.Append(nil, &b)))
		require.Equal(t, a.Compare(b) < 0, a.Less(b))
	})
}

func TestNextCarriesIntoTime(t *testing.T) {
	require.Equal(t, Version{Time: 1, Writer: 3}, Version{Time: 1, Writer: 2}.Next())
	require.Equal(t, Version{Time: 2}, Version{Time: 1, Writer: math.MaxUint64}.Next())
}

func TestOutcomesKeepMemberAndPrecedeNextWriter(t *testing.T) {
	for member := range MaxMembers {
		stamped := Version{Time: 5, Writer: NewWriter(math.MaxUint64, member)}
		last := stamped.WithOutcome(15)
		require.Equal(t, member, last.Member())
		require.Equal(t, stamped, last.WithOutcome(0))
		require.Equal(t, Version{Time: 5, Writer: NewWriter(math.MaxUint64, member+1)}, last.Next())
	}
}

func TestDigestIsOrderIndependentAndInvertible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		digests := rapid.Make[[3]Digest]().Draw(t, "digests")
		a, b, c := digests[0], digests[1], digests[2]
		require.Equal(t, a.Add(b).Add(c), c.Add(a).Add(b))
		require.Equal(t, a, a.Add(b).Subtract(b))
	})
	require.Equal(t, Digest{High: 1}, Digest{Low: math.MaxUint64}.Add(Digest{Low: 1}))
}

func TestDigestDistinguishesSwappedVersions(t *testing.T) {
	older := Version{Time: 1, Writer: 1}
	for _, newer := range []Version{{Time: 2, Writer: 1}, {Time: 1, Writer: 2}} {
		require.NotEqual(t, HashRecord("a", older).Add(HashRecord("b", newer)), HashRecord("a", newer).Add(HashRecord("b", older)))
	}
}

// Digests and records are stored and compared between members.
func TestHashAndEncodingAreStable(t *testing.T) {
	value := Record{Key: "ok", Version: Version{Time: 1, Writer: 2}, Size: 300, Metadata: []byte{9}, Blobs: []Blob{{ID: BlobID{7}, Size: 300}}}
	require.Equal(t, "1-81c0c24d7821103391798f3974b316a8", HashRecord(value.Key, value.Version).String())
	expected := "026f6b" + "0000000000000001" + "0000000000000002" + "00" + "ac02" + "0109" + "01" + "07" + strings.Repeat("00", 15) + "ac02"
	require.Equal(t, expected, hex.EncodeToString(wire.Append(nil, &value)))
}

func TestMergeTakesElementwiseMaximum(t *testing.T) {
	epochs := Epochs{{Incarnation: 1, Counter: 9}, {Incarnation: 2, Counter: 1}, {Incarnation: 2, Counter: 1}}
	epochs.Merge(&Epochs{{Incarnation: 2}, {Incarnation: 1, Counter: 9}, {Incarnation: 2, Counter: 2}})
	require.Equal(t, Epochs{{Incarnation: 2}, {Incarnation: 2, Counter: 1}, {Incarnation: 2, Counter: 2}}, epochs)

	incarnations := Incarnations{1, 5}
	incarnations.Merge(&Incarnations{2, 4, MaxMembers - 1: 3})
	require.Equal(t, Incarnations{2, 5, MaxMembers - 1: 3}, incarnations)
}

func TestRecordIsLiveOnlyWithVersionAndValue(t *testing.T) {
	require.False(t, (&Record{}).IsLive())
	require.False(t, (&Record{Version: Version{Time: 1}, Tombstone: true}).IsLive())
	require.True(t, (&Record{Version: Version{Time: 1}}).IsLive())
}

func TestRecordWithBlobsHasNoBody(t *testing.T) {
	require.EqualValues(t, 7, (&Record{Size: 7}).BodySize())
	require.Zero(t, (&Record{Size: 7, Blobs: []Blob{{Size: 7}}}).BodySize())
}

func TestPrefixEndBoundsExactlyThePrefixedKeys(t *testing.T) {
	suffix := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xfe, 0xff}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		prefix, key := "o"+string(suffix.Draw(t, "prefix")), "o"+string(suffix.Draw(t, "key"))
		require.Equal(t, strings.HasPrefix(key, prefix), prefix <= key && key < GetPrefixEnd(prefix))
	})
}

func TestContentVersionDefaultsToTheWriteVersionAndSurvivesAReproposal(t *testing.T) {
	written := Record{Key: "o", Version: Version{Time: 1}}
	changed := Record{Key: "o", Version: Version{Time: 2}, ContentVersion: written.Version}
	for _, original := range []Record{written, changed} {
		reproposed := original.Repropose(Version{Time: 3})
		var decoded Record
		require.NoError(t, wire.Decode(wire.Append(nil, &reproposed), &decoded))
		require.Equal(t, reproposed, decoded)
		require.Equal(t, written.Version, decoded.GetContentVersion())
		require.Equal(t, original.Version, decoded.GetWriteVersion())
	}
}
