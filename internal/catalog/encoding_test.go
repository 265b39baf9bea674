package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
	"plenum/internal/record"
)

func newTile() *catalog.Object {
	return &catalog.Object{
		Key: "slide/0/1", Size: 4, Modified: time.Unix(1_800_000_000, 0).UTC(), MD5: [16]byte([]byte("0123456789abcdef")),
		Checksum:   catalog.Checksum{Algorithm: checksum.CRC32, Value: []byte("wxyz")},
		Attributes: catalog.Attributes{Headers: []catalog.Pair{{Name: "Content-Type", Value: "image/png"}}},
	}
}

func TestTileMetadataKeepsItsFormatAndSize(t *testing.T) {
	item := catalog.NewObjectItem(bucket, newTile(), []byte("tile"))
	require.Equal(t, "otiles/slide/0/1", item.Key)
	require.Equal(t, "\x01\x01wxyz0123456789abcdef\x80\xa4\xa7\xda\x06\x01\x13", string(item.Metadata))
	require.Less(t, len(item.Metadata), 30)
}

func TestObjectSurvivesEncoding(t *testing.T) {
	pairs := rapid.SliceOf(rapid.Custom(func(t *rapid.T) catalog.Pair {
		return catalog.Pair{
			Name:  rapid.SampledFrom([]string{"Content-Type", "Content-Encoding", "x-amz-meta-stain", ""}).Draw(t, "name"),
			Value: rapid.SampledFrom([]string{"image/png", "gzip", "é", ""}).Draw(t, "value"),
		}
	}))
	rapid.Check(t, func(t *rapid.T) {
		object := newTile()
		object.Key = rapid.StringN(1, -1, -1).Draw(t, "key")
		object.UploadDuration = time.Duration(rapid.Int64Range(0, 1<<30).Draw(t, "seconds")) * time.Second
		object.Modified = time.Unix(rapid.Int64Range(-1<<35, 1<<35).Draw(t, "time"), 0).UTC()
		object.Checksum = computeChecksum(checksum.Algorithm(rapid.IntRange(0, len(checksum.All)).Draw(t, "algorithm")), nil)
		object.PartCount = rapid.IntRange(0, 3).Draw(t, "part count")
		var parts []catalog.Part
		for number := range object.PartCount {
			parts = append(parts, catalog.Part{Number: 200 * number, Size: 1 << 32, Checksum: object.Checksum})
			object.Parts = catalog.NewPartList(parts)
		}
		object.Checksum.Composite = rapid.Bool().Draw(t, "composite")
		object.Headers = append([]catalog.Pair(nil), pairs.Draw(t, "headers")...)
		object.Tags = append([]catalog.Pair(nil), pairs.Draw(t, "tags")...)
		item := catalog.NewObjectItem(bucket, object, nil)
		decodedBucket, decoded, err := catalog.DecodeObject(&item.Record)
		require.NoError(t, err)
		require.Equal(t, bucket, decodedBucket)
		require.Equal(t, object, decoded)
		decodedParts, err := decoded.Parts.Decode()
		require.NoError(t, err)
		require.Equal(t, parts, decodedParts)
	})
}

func FuzzDecodeObject(f *testing.F) {
	f.Add(catalog.NewObjectItem(bucket, newTile(), nil).Metadata)
	f.Add([]byte{1, 7})
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, metadata []byte) {
		_, object, err := catalog.DecodeObject(&record.Record{Key: "otiles/key", Metadata: metadata})
		if err != nil {
			require.ErrorContains(t, err, "otiles/key")
			return
		}
		item := catalog.NewObjectItem(bucket, object, nil)
		_, decoded, err := catalog.DecodeObject(&item.Record)
		require.NoError(t, err)
		require.Equal(t, object.Attributes, decoded.Attributes)
	})
}

func BenchmarkDecodeObject(b *testing.B) {
	item := catalog.NewObjectItem(bucket, newTile(), nil)
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := catalog.DecodeObject(&item.Record); err != nil {
			b.Fatal(err)
		}
	}
}
