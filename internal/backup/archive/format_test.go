package archive

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"plenum/internal/export"
	"plenum/internal/record"
	"plenum/internal/wire"
)

func newExampleSegment() *Segment {
	pack := PackID{Segment: 7, Random: 0xab00000000000001}
	return &Segment{
		Header: Header{Number: 7, ID: 1, PreviousID: 2, Writer: 3, Checkpoint: 7, Time: time.UnixMilli(1234).UTC(), ObjectCount: 1, ByteCount: 4, UnreadableCount: 1},
		Entries: []Entry{
			{Record: record.Record{Key: "otiles/a", Version: record.Version{Time: 5, Writer: 6}, Size: 4, Metadata: []byte{1}}, Extents: []Extent{NewExtent(pack, 9, []byte("tile"))}},
			{Record: record.Record{Key: "otiles/b"}, IsRemoval: true},
		},
		UnreadableKeys: []string{"otiles/c"}, Filter: "all buckets", Ancestry: []byte{8},
	}
}

func TestEnvelopeDetectsEachChangedBitAndAnotherName(t *testing.T) {
	codec, segment := newEnvelopeCodec(), newExampleSegment()
	data, err := codec.encodeEnvelope("log/7", &segment.Header, segment)
	require.NoError(t, err)
	decode := func(name string, data []byte) (*Segment, error) {
		decoded := new(Segment)
		return decoded, codec.decodeEnvelope(name, data, &decoded.Header, decoded)
	}
	decoded, err := decode("log/7", data)
	require.NoError(t, err)
	require.Equal(t, segment, decoded)
	_, err = decode("log/8", data)
	require.Error(t, err)
	for bit := range 8 * len(data) {
		changed := bytes.Clone(data)
		changed[bit/8] ^= 1 << (bit % 8)
		_, err = decode("log/7", changed)
		require.Error(t, err, "bit %d", bit)
		_, err = decode("log/7", data[:bit/8])
		require.Error(t, err, "%d bytes", bit/8)
	}
}

// FuzzDecode bypasses the checksums, which only detect accidents.
func FuzzDecode(f *testing.F) {
	segment := newExampleSegment()
	f.Add(wire.Append(nil, segment))
	f.Add(wire.Append(nil, &segment.Header))
	f.Add(wire.Append(nil, &Manifest{Parts: []ManifestPart{{1, "a", "b"}}, Packs: []PackUsage{{PackID{1, 2}, 3}}}))
	codec := newEnvelopeCodec()
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = parsePackName(string(data))
		_ = wire.Decode(data, new(Header))
		_ = wire.Decode(data, new(Manifest))
		_ = codec.decodeEnvelope("name", appendChecksum("name", bytes.Clone(data)), new(Header), new(Segment))
		var decoded Segment
		if wire.Decode(data, &decoded) != nil {
			return
		}
		for _, entry := range decoded.Entries {
			new(Filter).Selects(entry.Key)
			var size int64
			for _, extent := range entry.Extents {
				require.True(t, extent.Offset >= 0 && extent.Length > 0 && extent.Length <= MaxExtentBytes)
				size += extent.Length
			}
			require.Equal(t, entry.Size, size)
		}
	})
}

func TestFilterNeedsEachRangeWithAKeyThatItSelects(t *testing.T) {
	buckets, keys := rapid.SampledFrom([]string{"abc", "abc-d", "abcd"}), rapid.StringOfN(rapid.RuneFrom([]rune("a/\x00\x01é")), 0, 3, -1)
	selections := rapid.Custom(func(t *rapid.T) export.Selection {
		return export.Selection{Bucket: buckets.Draw(t, "bucket"), KeyPrefix: keys.Draw(t, "prefix")}
	})
	rapid.Check(t, func(t *rapid.T) {
		filter := Filter{Include: rapid.SliceOfN(selections, 1, 3).Draw(t, "include")}
		bucket, key := buckets.Draw(t, "bucket"), keys.Draw(t, "key")+"a"
		scope := bucket + rapid.SampledFrom([]string{"", ":2"}).Draw(t, "generation")
		objectKey := "o" + scope + "/" + key
		isIncluded := slices.ContainsFunc(filter.Include, func(s export.Selection) bool { return s.Includes(bucket, key) })
		for _, recordKey := range []string{objectKey, record.GetHistoryKey(objectKey, record.Version{Time: 1})} {
			require.Equal(t, isIncluded, filter.Selects(recordKey), "%q", recordKey)
			require.True(t, !isIncluded || filter.MaySelectRange(recordKey, recordKey), "%q", recordKey)
		}
		for _, recordKey := range []string{"b" + bucket, "p" + scope, "c" + scope, "l" + scope} {
			require.True(t, !isIncluded || filter.Selects(recordKey) && filter.MaySelectRange(recordKey, recordKey), "%q", recordKey)
		}
	})
}
