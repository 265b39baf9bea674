package dataset

import (
	"bytes"
	"compress/flate"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func createDataset(t testing.TB, sizesText string) *Dataset {
	sizes, err := ParseSizes(sizesText)
	require.NoError(t, err)
	dataset, err := New("tiles/", 1, sizes)
	require.NoError(t, err)
	return dataset
}

func TestKeysSortInIndexOrderAndParseBack(t *testing.T) {
	dataset := createDataset(t, "16")
	require.Equal(t, "tiles/image-000180.ome.zarr/0/0/1/2/34/56", dataset.GetKey(180_123_456))
	rapid.Check(t, func(t *rapid.T) {
		first := rapid.Uint64Range(0, MaxKeyCount-2).Draw(t, "first")
		second := rapid.Uint64Range(first+1, MaxKeyCount-1).Draw(t, "second")
		require.Less(t, dataset.GetKey(first), dataset.GetKey(second))
		parsed, ok := dataset.ParseKey([]byte(dataset.GetKey(second)))
		require.True(t, ok)
		require.Equal(t, second, parsed)
	})
	for _, key := range []string{"", "tiles/", "other/" + keyTemplate, "tiles/" + keyTemplate} {
		_, ok := dataset.ParseKey([]byte(key))
		require.False(t, ok, key)
	}
}

func TestEveryRangeMatchesAndEveryFlippedByteDoesNot(t *testing.T) {
	dataset := createDataset(t, "16-20000")
	rapid.Check(t, func(t *rapid.T) {
		body := dataset.GetBody(rapid.Uint64Max(MaxKeyCount-1).Draw(t, "index"), rapid.Uint64().Draw(t, "generation"))
		start := rapid.Int64Range(0, body.Size-1).Draw(t, "start")
		data := body.GetBytes()[start:rapid.Int64Range(start+1, body.Size).Draw(t, "end")]
		require.True(t, body.MatchesAt(data, start))
		data[rapid.IntRange(0, len(data)-1).Draw(t, "position")] ^= 1
		require.False(t, body.MatchesAt(data, start))
	})
}

func TestTinyBodiesDifferByIndexAndGeneration(t *testing.T) {
	dataset := createDataset(t, "16")
	bodies := map[string]bool{}
	for index := range uint64(50) {
		for generation := range uint64(50) {
			bodies[string(dataset.GetBody(index, generation).GetBytes())] = true
		}
	}
	require.Len(t, bodies, 2500)
}

func TestBodiesAreIncompressible(t *testing.T) {
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = writer.Write(createDataset(t, "1MiB").GetBody(0, 0).GetBytes())
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.GreaterOrEqual(t, compressed.Len(), 1<<20)
}

func TestLabSizesHaveTheStatedBoundsAndMean(t *testing.T) {
	dataset := createDataset(t, "lab")
	const sampleCount = 1_000_000
	total, minimum, maximum := int64(0), int64(MaxSize), int64(0)
	for index := range uint64(sampleCount) {
		size := dataset.GetSize(index)
		total, minimum, maximum = total+size, min(minimum, size), max(maximum, size)
	}
	require.InEpsilon(t, 333_000, total/sampleCount, 0.01)
	require.EqualValues(t, labMinimum, minimum)
	require.InEpsilon(t, labMaximum, maximum, 0.01)
}

func TestInvalidParametersAreRefused(t *testing.T) {
	for _, text := range []string{"", "0", "-1", "4 tiles", "2KiB-1KiB", "9999999999999GiB", "1-2-3"} {
		_, err := ParseSizes(text)
		require.Error(t, err, text)
	}
	for _, prefix := range []string{"", "tiles", "/tiles/", "a b/", "../", "a\r\n/"} {
		_, err := New(prefix, 0, Sizes{})
		require.Error(t, err, prefix)
	}
}

func BenchmarkMatchesAt(b *testing.B) {
	body := createDataset(b, "256KiB").GetBody(0, 0)
	data := body.GetBytes()
	b.SetBytes(body.Size)
	for b.Loop() {
		if !body.MatchesAt(data, 0) {
			b.Fatal("body does not match itself")
		}
	}
}

func TestSparseBodyKeepsOneBlockOfEveryStride(t *testing.T) {
	dense, sparse := createDataset(t, "lab").GetBody(1, 0), createDataset(t, "lab-sparse").GetBody(1, 0)
	require.Equal(t, dense.Size, sparse.Size)
	dense.Size, sparse.Size = 2*sparseStride, 2*sparseStride
	expected := make([]byte, sparse.Size)
	dense.Fill(expected[:blockSize], 0)
	dense.Fill(expected[sparseStride:][:blockSize], sparseStride)
	require.True(t, sparse.MatchesAt(expected[100:], 100))
	expected[2*blockSize] = 1
	require.False(t, sparse.MatchesAt(expected[100:], 100))
}
