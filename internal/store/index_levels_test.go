package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
)

// keyOrder names the key of write number index among count writes.
type keyOrder struct {
	name    string
	makeKey func(index, count int) (key string, isDelete bool)
}

func formatSequentialKey(index, writerCount int) string {
	return fmt.Sprintf("orig-%d/plate.ome.zarr/0/%010d", index%writerCount, index/writerCount)
}

// permuteIndex maps the indexes below count to themselves in a scattered order.
func permuteIndex(index, count int) int { return index * 1_000_003 % count * 7_919 % count }

var keyOrders = []keyOrder{
	{"sequential1", func(index, _ int) (string, bool) { return formatSequentialKey(index, 1), false }},
	{"sequential3", func(index, _ int) (string, bool) { return formatSequentialKey(index, 3), false }},
	{"sequential8", func(index, _ int) (string, bool) { return formatSequentialKey(index, 8), false }},
	{"reverse", func(index, count int) (string, bool) { return formatSequentialKey(count-1-index, 3), false }},
	{"random", func(index, count int) (string, bool) {
		return formatSequentialKey(permuteIndex(index, count), 8), false
	}},
	{"deletes", func(index, count int) (string, bool) {
		if index < count/2 {
			return formatSequentialKey(index, 8), false
		}
		return formatSequentialKey(permuteIndex(index, count/2), 8), true
	}},
}

// applyBatch applies the writes [first, first+batchSize) of count, with 16-byte bodies.
func (o keyOrder) applyBatch(ctx context.Context, s *Store, first, batchSize, count int, isBulk bool) error {
	items := make([]replica.Item, batchSize)
	for offset := range items {
		body := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, rand.Uint64()), rand.Uint64())
		item := makeTile(first+offset, body)
		if item.Key, item.Tombstone = o.makeKey(first+offset, count); item.Tombstone {
			item.Body, item.Size, item.Metadata = nil, 0, nil
		}
		items[offset] = item
	}
	_, err := s.Apply(ctx, &replica.ApplyRequest{Items: items, Background: isBulk})
	return err
}

// Each flush has a file that overlaps only that of the flush before. So each adds a
// sublevel, while no key is in more than two files. Sequential writers get there
// after millions of small records, and large inline bodies after a few flushes.
func TestChainOfOverlappingIndexFilesIsCompacted(t *testing.T) {
	const bodySize = 5 << 20
	options := Options{CacheBytes: 64 << 20, MemTableBytes: 64 << 20, SegmentBytes: 256 << 20, MaxInlineBytes: bodySize}
	runStoreTest(t, options, func(t *testing.T, h *harness) {
		h.apply(makeObject("oz1", 1, bodySize), makeObject("oz2", 2, bodySize))
		peak := 0
		for index := range 16 {
			h.apply(makeObject(formatSequentialKey(index, 1), uint64(100+2*index), 16),
				makeObject(formatSequentialKey(index+1, 1), uint64(101+2*index), bodySize))
			require.NoError(t, h.Flush(t.Context()))
			synctest.Wait()
			peak = max(peak, h.GetMetrics().IndexReadAmplification)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, keyOrders[0].applyBatch(ctx, h.Store, 0, 1000, 1000, true), "bulk apply")
		require.Less(t, peak, 10)
	})
}

// compactionFaultFS calls beforeCreate for each file that an index compaction writes.
type compactionFaultFS struct {
	vfs.FS
	beforeCreate func() error
}

func (f compactionFaultFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		if err := f.beforeCreate(); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(name, category)
}

func runWithCompactionFault(t *testing.T, beforeCreate func() error, test func(*testing.T, *Store)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := Options{FS: compactionFaultFS{vfs.NewMem(), beforeCreate}, Directory: "/data", MemberCount: 1}
		options.RunLength = 100
		s, err := Open(options.WithSmallSizes())
		require.NoError(t, err)
		defer func() { require.NoError(t, s.Close()) }()
		test(t, s)
	})
}

func TestSlowIndexCompactionsDelayWritesInsteadOfLookups(t *testing.T) {
	t.Parallel()
	const batchSize, count = 200, 30_000
	delayCompaction := func() error {
		time.Sleep(time.Second)
		return nil
	}
	for _, order := range keyOrders {
		for _, isBulk := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/bulk=%t", order.name, isBulk), func(t *testing.T) {
				runWithCompactionFault(t, delayCompaction, func(t *testing.T, s *Store) {
					ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
					defer cancel()
					for first := 0; first < count; first += batchSize {
						require.NoError(t, order.applyBatch(ctx, s, first, batchSize, count, isBulk))
						require.Less(t, s.GetMetrics().IndexReadAmplification, 10, "after %d writes", first)
					}
				})
			})
		}
	}
}

func TestFlushDoesNotWaitForIndexCompactionThatLacksSpace(t *testing.T) {
	runWithCompactionFault(t, func() error { return syscall.ENOSPC }, func(t *testing.T, s *Store) {
		const batchSize, count = 100, 2000
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		deletes := keyOrder{makeKey: func(index, _ int) (string, bool) { return formatSequentialKey(index, 3), true }}
		for first := 0; first < count; first += batchSize {
			require.NoError(t, deletes.applyBatch(ctx, s, first, batchSize, count, true))
			require.NoError(t, s.Flush(ctx))
		}
		jobs := s.GetJobStates()
		isCompaction := func(job replica.JobState) bool { return job.Name == "index compaction" }
		compaction := jobs[slices.IndexFunc(jobs, isCompaction)]
		require.True(t, compaction.HasWork)
		require.Contains(t, compaction.Cause, "no free space")
	})
}

func TestCompactionOfCorruptTableIsNotRetriedInBusyLoop(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		synctest.Wait() // The jobs that run at start could otherwise cache the block before it is damaged.
		const tablesPerFlush = 2
		for index, isDamaged := uint64(0), false; !isDamaged; index++ {
			h.apply(makeObject(fmt.Sprint("o", index), index+1, 16))
			tables := h.listFiles(keyindex.DirectoryName, ".sst")
			isDamaged = len(tables)+tablesPerFlush >= keyindex.Level0FileThreshold
			if isDamaged {
				for _, path := range tables {
					h.flipBit(path, 20)
				}
			}
			_ = h.Flush(t.Context()) // The last one starts the compaction, which stops the store.
		}
		<-h.Stopped()
		require.ErrorIs(t, h.Err(), ErrReopen)
		time.Sleep(time.Second) // A busy loop would keep virtual time from advancing.
		require.Less(t, h.index.GetMetrics().FailedCompactions, int64(20))
	})
}

func TestCompactionOfUnreadableTableIsNotRetriedInBusyLoop(t *testing.T) {
	const maxFailureCount = 1000 // Ends a busy loop, which would keep virtual time from advancing.
	for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileStat, errorfs.OpFileReadAt} {
		for _, errno := range []syscall.Errno{syscall.EIO, syscall.ESTALE} {
			t.Run(fmt.Sprint(kind, ",", errno), func(t *testing.T) {
				runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
					const tablesPerFlush = 2
					var failureCount atomic.Int64
					failTables := func(op errorfs.Op) error {
						if op.Kind == kind && keyindex.IsTable(op.Path) && failureCount.Add(1) < maxFailureCount {
							return errno
						}
						return nil
					}
					for index, isFailing := uint64(0), false; !isFailing; index++ {
						h.apply(makeObject(fmt.Sprint("o", index), index+1, 16))
						synctest.Wait()
						isFailing = len(h.listFiles(keyindex.DirectoryName, ".sst"))+tablesPerFlush >=
							keyindex.Level0FileThreshold
						if isFailing {
							h.inject(failTables)
						}
						_ = h.Flush(t.Context()) // The last one starts the compaction.
					}
					time.Sleep(time.Second)
					require.Positive(t, failureCount.Load())
					require.Less(t, failureCount.Load(), int64(maxFailureCount/10))
					require.Equal(t, errno == syscall.EIO, errors.Is(h.Err(), ErrReopen), "only damage needs a rebuild")
				})
			})
		}
	}
}

// BenchmarkKeyOrder applies records as a catch-up does, and then reads them.
func BenchmarkKeyOrder(b *testing.B) {
	const batchSize, lookupCount = 1000, 200_000
	count := *benchmarkRecords
	for _, order := range keyOrders {
		b.Run(order.name, func(b *testing.B) {
			s := openBenchmarkStore(b, Options{Directory: b.TempDir()})
			require.NoError(b, s.StartVoting(0))
			var peak atomic.Int64
			started, startCPU := time.Now(), getCPUTime(b)
			runWorkers(b, 8, count/batchSize, func(batch int) error {
				if batch%8 == 0 {
					peak.Store(max(peak.Load(), int64(s.GetMetrics().IndexReadAmplification)))
				}
				return order.applyBatch(b.Context(), s, batch*batchSize, batchSize, count, true)
			})
			b.ReportMetric(float64(count)/time.Since(started).Seconds(), "records/s")
			require.NoError(b, s.Flush(b.Context()))
			for time.Sleep(time.Second); s.index.GetMetrics().ActiveCompactions > 0; {
				time.Sleep(time.Second)
			}
			b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/float64(count), "CPU-µs/record")
			index := s.index.GetMetrics()
			b.ReportMetric(index.WriteAmplification, "write-amplification")
			b.ReportMetric(float64(peak.Load()), "peak-read-amplification")
			b.ReportMetric(float64(index.ReadAmplification), "idle-read-amplification")

			var found replica.LocalEntry
			started = time.Now()
			for range lookupCount {
				key, _ := order.makeKey(rand.IntN(count), count)
				require.NoError(b, s.Lookup(key, &found))
			}
			b.ReportMetric(float64(time.Since(started).Microseconds())/lookupCount, "lookup-µs")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
