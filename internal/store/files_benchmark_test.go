package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// BenchmarkOpenWithManyBodyFiles opens a store with as many body files as 60 TB take. TMPDIR selects the file system.
func BenchmarkOpenWithManyBodyFiles(b *testing.B) {
	options := Options{Directory: b.TempDir(), MaxLogBodyBytes: 1 << 10, BodyFileBytes: 1}
	s := openTileStore(b, options)
	options.MemberCount, options.Witness = s.options.MemberCount, s.options.Witness
	body := makeBytes(1, 2000)
	runWorkers(b, 16, 60_000, func(number int) error {
		_, err := s.Apply(b.Context(), &replica.ApplyRequest{Items: []replica.Item{makeTile(number, body)}})
		return err
	})
	require.NoError(b, s.Close())
	for b.Loop() {
		s, err := Open(options)
		b.StopTimer()
		require.NoError(b, err)
		require.NoError(b, s.Close())
		b.StartTimer()
	}
}

// BenchmarkParts writes blobs of 8 MiB, the usual size of a multipart part. TMPDIR selects the file system.
func BenchmarkParts(b *testing.B) {
	const chunkCount = 8
	for _, workerCount := range []int{1, 8} {
		b.Run(fmt.Sprint("workers=", workerCount), func(b *testing.B) {
			s, chunk := openTileStore(b, Options{Directory: b.TempDir()}), makeBytes(1, replica.BlobChunkSize)
			b.SetBytes(chunkCount * replica.BlobChunkSize)
			b.ResetTimer()
			runWorkers(b, workerCount, b.N, func(number int) (err error) {
				id := record.BlobID{byte(number), byte(number >> 8), byte(number >> 16)}
				for index := int64(0); index < chunkCount && err == nil; index++ {
					_, err = s.WriteBlob(b.Context(), &replica.WriteBlobRequest{
						ID: id, Offset: index * replica.BlobChunkSize, Last: index == chunkCount-1, Data: chunk,
					})
				}
				return err
			})
		})
	}
}
