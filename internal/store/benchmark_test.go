package store

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
)

var (
	benchmarkRecords = flag.Int("store.records", 2_000_000, "records in the benchmarks of the index")
	benchmarkCache   = flag.Int64("store.cache", 0, "CacheBytes in benchmarks; 0 is the default")
)

// makeTileKey spreads consecutive numbers over 64 acquisitions in progress.
func makeTileKey(number int) string {
	rig, tile := number%64, number/64
	return fmt.Sprintf("omicroscopy/rig-%02d/plate-%05d.ome.zarr/B/7/0/0/%d/%d/%d", rig, tile>>14, tile>>10&15, tile>>5&31, tile&31)
}

// makeTile returns a record with 30 bytes of metadata, 16 of them random.
func makeTile(number int, body []byte) replica.Item {
	version := record.Version{
		Time:   1_800_000_000_000_000 + uint64(number)*250 + rand.Uint64N(250),
		Writer: record.NewWriter(0x9e3779b97f4a7c15*uint64(number%7+1), number%7),
	}
	metadata := binary.BigEndian.AppendUint64(append(make([]byte, 0, 30), 1, 0, 0, 0, 0, 16), version.Time/1000)
	metadata = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(metadata, rand.Uint64()), rand.Uint64())
	return replica.Item{Body: body, Entry: replica.Entry{
		Record: record.Record{Key: makeTileKey(number), Version: version, Size: int64(len(body)), Metadata: metadata},
	}}
}

func openBenchmarkStore(b *testing.B, options Options) *Store {
	options.MemberCount, options.CacheBytes = 1, *benchmarkCache
	s, err := Open(options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, s.Close()) })
	return s
}

// runWorkers calls work with each number below count.
func runWorkers(b *testing.B, workerCount, count int, work func(number int) error) {
	var next atomic.Int64
	var group errgroup.Group
	for range workerCount {
		group.Go(func() error {
			for number := int(next.Add(1) - 1); number < count; number = int(next.Add(1) - 1) {
				if err := work(number); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
}

// BenchmarkApply measures durable single-record applies.
func BenchmarkApply(b *testing.B) {
	for _, size := range []int{4 << 10, 16 << 10, 256 << 10} {
		for _, workerCount := range []int{1, 4, 64} {
			b.Run(fmt.Sprintf("size=%d/workers=%d", size, workerCount), func(b *testing.B) {
				s := openBenchmarkStore(b, Options{Directory: b.TempDir()})
				body, latencies := makeBytes(1, size), make([]time.Duration, b.N)
				b.SetBytes(int64(size))
				b.ResetTimer()
				runWorkers(b, workerCount, b.N, func(number int) error {
					started := time.Now()
					_, err := s.Apply(b.Context(), &replica.ApplyRequest{Items: []replica.Item{makeTile(number, body)}})
					latencies[number] = time.Since(started)
					return err
				})
				b.StopTimer()
				slices.Sort(latencies)
				b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
				b.ReportMetric(float64(s.GetMetrics().LogBytes)/float64(b.N*size), "written/stored")
			})
		}
	}
}

// BenchmarkOpenSmall measures what a simulation pays for each store.
func BenchmarkOpenSmall(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		s, err := Open(Options{FS: vfs.NewCrashableMem(), Directory: "data", MemberCount: 1}.WithSmallSizes())
		require.NoError(b, err)
		require.NoError(b, s.StartVoting(0))
		require.NoError(b, s.Close())
	}
}

// BenchmarkLargeIndex seeds tiny records as a catch-up does, and then reads them.
func BenchmarkLargeIndex(b *testing.B) {
	const batchSize, bodySize = 1000, 16
	count := *benchmarkRecords
	options := Options{Directory: b.TempDir(), Witness: NewMemoryWitness()}
	s := openBenchmarkStore(b, options)
	require.NoError(b, s.StartVoting(0))
	started := time.Now()
	runWorkers(b, 8, count/batchSize, func(batch int) error {
		items := make([]replica.Item, batchSize)
		for index := range items {
			body := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, rand.Uint64()), rand.Uint64())
			items[index] = makeTile(batch*batchSize+index, body)
		}
		_, err := s.Apply(b.Context(), &replica.ApplyRequest{Items: items, Background: true})
		return err
	})
	seedTime := time.Since(started)
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	s.lifecycle.Stop(errClosed) // Close then skips its flush, as after kill -9.
	require.NoError(b, s.Close())
	started = time.Now()
	s = openBenchmarkStore(b, options)
	restartTime, replayed := time.Since(started), s.GetMetrics().ReplayedCommits
	require.NoError(b, s.Compact(b.Context()))
	metrics := s.GetMetrics()
	b.Run("Seed", func(b *testing.B) {
		b.ReportMetric(float64(count)/seedTime.Seconds(), "records/s")
		b.ReportMetric(float64(usage.Utime.Nano()+usage.Stime.Nano())/1e3/float64(count), "CPU-µs/record")
		b.ReportMetric(float64(usage.Maxrss>>10), "peak-RSS-MiB")
		b.ReportMetric(restartTime.Seconds(), "restart-s")
		b.ReportMetric(float64(replayed), "replayed-commits")
		b.ReportMetric(float64(metrics.IndexBytes+metrics.SegmentBytes)/float64(count)-bodySize, "disk-B/record")
	})
	b.Run("LookupUniform", func(b *testing.B) { benchmarkLookup(b, s, count) })
	b.Run("LookupCached", func(b *testing.B) { benchmarkLookup(b, s, 10_000) })
	b.Run("List1000", func(b *testing.B) {
		for b.Loop() {
			_, err := s.List(b.Context(), &replica.ListRequest{Prefix: "o", Start: makeTileKey(rand.IntN(count)), Limit: 1000})
			require.NoError(b, err)
		}
	})
	b.Run("Summarize16", func(b *testing.B) {
		for b.Loop() {
			versions := record.VersionRange{Start: makeTile(rand.IntN(count/2), nil).Version, End: record.MaxVersion}
			_, err := s.Summarize(b.Context(), &replica.SummarizeRequest{Ranges: []record.VersionRange{versions}, Split: 16})
			require.NoError(b, err)
		}
	})
	b.Run("Fetch1000", func(b *testing.B) {
		for b.Loop() {
			versions := record.VersionRange{Start: makeTile(rand.IntN(count/2), nil).Version, End: record.MaxVersion}
			_, err := s.Fetch(b.Context(), &replica.FetchRequest{Range: &versions, Limit: 1000})
			require.NoError(b, err)
		}
	})
}

func benchmarkLookup(b *testing.B, s *Store, count int) {
	keys := make([]string, 1<<20)
	for index := range keys {
		keys[index] = makeTileKey(rand.IntN(count))
	}
	var found replica.LocalEntry
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if err := s.Lookup(keys[index%len(keys)], &found); err != nil || !found.IsLive() {
			b.Fatalf("key %q: live %t, error %v", found.Key, found.IsLive(), err)
		}
	}
}

// BenchmarkSlotTable measures the time from Open until slot digests answer queries.
func BenchmarkSlotTable(b *testing.B) {
	const batchSize = 1000
	count := *benchmarkRecords
	options := Options{Directory: b.TempDir()}
	s := openBenchmarkStore(b, options)
	runWorkers(b, 4, count/batchSize, func(batch int) error {
		request := &replica.ApplyRequest{Background: true}
		for number := range batchSize {
			request.Items = append(request.Items, makeTile(batch*batchSize+number, nil))
		}
		_, err := s.Apply(b.Context(), request)
		return err
	})
	require.NoError(b, s.Compact(b.Context()))
	require.NoError(b, s.Close())
	for _, source := range []string{"file", "scan"} {
		b.Run(source, func(b *testing.B) {
			for b.Loop() {
				reopened := openBenchmarkStore(b, options)
				for found := new(replica.LocalEntry); found.SlotDigest == 0; time.Sleep(time.Millisecond) {
					require.NoError(b, reopened.Lookup(makeTileKey(0), found))
				}
				require.NoError(b, reopened.Close())
			}
		})
		require.NoError(b, os.RemoveAll(filepath.Join(options.Directory, keyindex.SlotFileName)))
	}
}
