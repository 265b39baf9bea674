package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
)

var benchmarkFileCount = flag.Int("store.files", 60_000, "body files in BenchmarkManyBodyFiles; 60,000 hold 60 TB")

// BenchmarkManyBodyFiles measures a store with one small body in each file. TMPDIR selects the file system.
func BenchmarkManyBodyFiles(b *testing.B) {
	options := Options{Directory: b.TempDir(), MaxLogBodyBytes: 1 << 10, BodyFileBytes: 1, Witness: NewMemoryWitness()}
	s, body, count := openTileStore(b, options), makeBytes(1, 2000), *benchmarkFileCount
	applyTile := func(number int) error {
		_, err := s.Apply(b.Context(), &replica.ApplyRequest{Items: []replica.Item{makeTile(number, body)}})
		return err
	}
	waitForReclaims := func() {
		for len(s.bodies.ListCandidates(s.directory.GetPath(bodiesName), true, nil)) > 0 {
			time.Sleep(time.Second)
		}
	}
	started := time.Now()
	runWorkers(b, 64, count, applyTile)
	b.Log("seeding took", time.Since(started))
	waitForReclaims()
	require.NoError(b, s.Close())
	options.BodyFileBytes, options.TileCacheBytes, started = 0, 1, time.Now()
	s = openBenchmarkStore(b, options)
	b.Log("the start took", time.Since(started))
	b.Run("Read", func(b *testing.B) {
		latencies := make([]time.Duration, b.N)
		runWorkers(b, 4, b.N, func(number int) error {
			var found replica.LocalEntry
			started := time.Now()
			err := s.Lookup(makeTileKey(rand.IntN(count)), &found)
			if err == nil {
				_, err = s.ReadEntryBody(b.Context(), &found, 0, found.Size)
			}
			latencies[number] = time.Since(started)
			return err
		})
		slices.Sort(latencies)
		b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
	})
	writtenCount := count
	b.Run("Write", func(b *testing.B) {
		runWorkers(b, 64, b.N, func(number int) error { return applyTile(writtenCount + number) })
		writtenCount += b.N
	})
	require.NoError(b, s.Close())
	require.NoError(b, os.RemoveAll(filepath.Join(options.Directory, keyindex.DirectoryName)))
	s, started = openBenchmarkStore(b, options), time.Now()
	waitForReclaims()
	b.Log("the pass over all files after a rebuild took", time.Since(started))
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
