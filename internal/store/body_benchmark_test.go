package store

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

var (
	isLogOnly     = flag.Bool("store.log-only", false, "write all bodies to the log in the tile benchmarks")
	retentionRate = flag.Float64("store.rate", 100e6, "bytes per second in BenchmarkRetention")
	retentionTime = flag.Duration("store.duration", time.Minute, "measured time of BenchmarkRetention")
)

// tileBytes has the content of every tile.
var tileBytes = sync.OnceValue(func() []byte { return makeBytes(1, record.MaxBodySize) })

// drawTileBody returns a body of log-normal size, from 16 KB to 8 MB with a mean of 333 KB.
func drawTileBody() []byte {
	return tileBytes()[:min(max(int(202e3*math.Exp(rand.NormFloat64())), 16e3), 8e6)]
}

func openTileStore(b *testing.B, options Options) *Store {
	if *isLogOnly {
		options.MaxLogBodyBytes = record.MaxBodySize
	}
	s := openBenchmarkStore(b, options)
	require.NoError(b, s.StartVoting(0))
	return s
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// slowDiskFS makes each directory a disk whose syncs write at a limited rate, one after another.
type slowDiskFS struct {
	vfs.FS
	disks map[string]*rate.Limiter
}

func (f slowDiskFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if disk := f.disks[filepath.Dir(path)]; disk != nil && err == nil {
		return &slowFile{File: file, disk: disk}, nil
	}
	return file, err
}

type slowFile struct {
	vfs.File
	disk          *rate.Limiter
	unsyncedBytes atomic.Int64
}

func (f *slowFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsyncedBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *slowFile) SyncData() error {
	const transferBytes = 64 << 10
	var delay time.Duration
	for size := f.unsyncedBytes.Swap(0); size > 0; size -= transferBytes {
		delay = f.disk.ReserveN(time.Now(), int(min(size, transferBytes))).Delay()
	}
	time.Sleep(delay)
	return f.File.SyncData()
}

// BenchmarkTiles measures durable single-tile applies. TMPDIR selects the file system.
func BenchmarkTiles(b *testing.B) {
	for _, c := range []struct{ diskCount, megabytesPerSecond, workerCount int }{
		{1, 0, 1}, {1, 0, 8}, {1, 0, 64}, {1, 200, 64}, {6, 200, 64},
	} {
		b.Run(fmt.Sprintf("disks=%d/limit=%d/workers=%d", c.diskCount, c.megabytesPerSecond, c.workerCount), func(b *testing.B) {
			files := slowDiskFS{vfs.Default, map[string]*rate.Limiter{}}
			options := Options{FS: files, Directory: b.TempDir()}
			for range c.diskCount {
				path := b.TempDir()
				options.BodyDirectories = append(options.BodyDirectories, path)
				if c.megabytesPerSecond > 0 {
					files.disks[path] = rate.NewLimiter(1e6*rate.Limit(c.megabytesPerSecond), 64<<10)
				}
			}
			s, latencies := openTileStore(b, options), make([]time.Duration, b.N)
			drawTileBody()
			cpuTime := measureCPUTime(b)
			b.ResetTimer()
			runWorkers(b, c.workerCount, b.N, func(number int) error {
				started := time.Now()
				_, err := s.Apply(b.Context(), &replica.ApplyRequest{Items: []replica.Item{makeTile(number, drawTileBody())}})
				latencies[number] = time.Since(started)
				return err
			})
			b.StopTimer()
			slices.Sort(latencies)
			size := float64(s.index.GetOverview().Totals.LiveBytes)
			b.ReportMetric(size/1e6/b.Elapsed().Seconds(), "MB/s")
			b.ReportMetric((measureCPUTime(b)-cpuTime).Seconds()/(size/1e9), "CPU-s/GB")
			b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}

// retention is rigs that write acquisitions at once, to a disk on which the oldest make room.
type retention struct {
	b       *testing.B
	store   *Store
	limiter *rate.Limiter
	// acquisitionBytes is the mean size of an acquisition.
	acquisitionBytes int64
	tileCount        atomic.Int64
	storedBytes      atomic.Int64
	refusedCount     atomic.Int64
	finished         chan []string
	isStopped        atomic.Bool
}

func (r *retention) runRig(rig int) error {
	for acquisition := 0; ; acquisition++ {
		var keys []string
		for size := r.acquisitionBytes/2 + rand.Int64N(r.acquisitionBytes); size > 0; {
			if r.isStopped.Load() {
				return nil
			}
			item := makeTile(int(r.tileCount.Add(1)), drawTileBody())
			item.Key = fmt.Sprintf("omicroscopy/rig-%d/%05d.ome.zarr/0/%d/%d", rig, acquisition, len(keys)/32, len(keys)%32)
			if err := r.limiter.WaitN(r.b.Context(), len(item.Body)); err != nil {
				return err
			}
			reply, err := r.store.Apply(r.b.Context(), &replica.ApplyRequest{Items: []replica.Item{item}})
			if err != nil {
				return err
			} else if reply.Results[0].Outcome == replica.NoSpace {
				r.refusedCount.Add(1)
				continue
			}
			r.storedBytes.Add(item.Size)
			keys, size = append(keys, item.Key), size-item.Size
		}
		r.finished <- keys
	}
}

func (r *retention) deleteOldest() {
	request := &replica.ApplyRequest{}
	for _, key := range <-r.finished {
		item := makeTile(int(r.tileCount.Add(1)), nil)
		item.Key, item.Tombstone, item.Metadata = key, true, nil
		request.Items = append(request.Items, item)
	}
	_, err := r.store.Apply(r.b.Context(), request)
	require.NoError(r.b, err)
}

// deleteUntil keeps the live content at or below maxLiveBytes.
func (r *retention) deleteUntil(maxLiveBytes int64, isDone func() bool) {
	for ; !isDone(); time.Sleep(10 * time.Millisecond) {
		for r.store.index.GetOverview().Totals.LiveBytes > maxLiveBytes {
			r.deleteOldest()
		}
	}
}

// readWrittenBytes returns what the block device under path has written, journal included.
func readWrittenBytes(b *testing.B, path string) int64 {
	var info syscall.Stat_t
	require.NoError(b, syscall.Stat(path, &info))
	statistics, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", info.Dev>>8&0xfff, info.Dev&0xff))
	require.NoError(b, err, "TMPDIR must be on a block device")
	sectorCount, err := strconv.ParseInt(strings.Fields(string(statistics))[6], 10, 64)
	require.NoError(b, err)
	return 512 * sectorCount
}

// BenchmarkRetention fills the file system of TMPDIR, which must be small and otherwise empty,
// to 85%. Eight rigs then go on writing. Run it with -benchtime 1x.
func BenchmarkRetention(b *testing.B) {
	const rigCount, acquisitionsPerDisk, maxDiskBytes = 8, 50, 64 << 30
	directory := b.TempDir()
	s := openTileStore(b, Options{Directory: directory})
	empty := s.directory.MeasureSpace()
	if empty.TotalBytes > maxDiskBytes {
		b.Skipf("the file system of TMPDIR has %d bytes; expected at most %d", empty.TotalBytes, maxDiskBytes)
	}
	r := &retention{
		b: b, store: s, limiter: rate.NewLimiter(rate.Inf, record.MaxBodySize),
		acquisitionBytes: empty.TotalBytes / acquisitionsPerDisk, finished: make(chan []string, 100*acquisitionsPerDisk),
	}
	var rigs errgroup.Group
	for rig := range rigCount {
		rigs.Go(func() error { return r.runRig(rig) })
	}
	maxLiveBytes := empty.FreeBytes - empty.TotalBytes*15/100
	r.deleteUntil(maxLiveBytes, func() bool { return r.storedBytes.Load() > maxLiveBytes*95/100 })
	r.limiter.SetLimit(rate.Limit(*retentionRate))
	r.deleteUntil(maxLiveBytes, func() bool { return r.storedBytes.Load() > maxLiveBytes })
	started, cpuTime := time.Now(), measureCPUTime(b)
	storedBytes, writtenBytes := r.storedBytes.Load(), readWrittenBytes(b, directory)
	r.deleteUntil(maxLiveBytes, func() bool { return time.Since(started) > *retentionTime })
	r.isStopped.Store(true)
	require.NoError(b, rigs.Wait())
	storedBytes, writtenBytes = r.storedBytes.Load()-storedBytes, readWrittenBytes(b, directory)-writtenBytes
	b.ReportMetric(float64(storedBytes)/1e6/time.Since(started).Seconds(), "MB/s")
	b.ReportMetric(float64(r.refusedCount.Load()), "refused")
	b.ReportMetric(float64(writtenBytes)/float64(storedBytes), "written/stored")
	b.ReportMetric((measureCPUTime(b)-cpuTime).Seconds()/(float64(storedBytes)/1e9), "CPU-s/GB")

	// Then a third of the content is deleted, and all that is dead must return.
	for s.index.GetOverview().Totals.LiveBytes > maxLiveBytes*2/3 {
		r.deleteOldest()
	}
	getDeadBytes := func() int64 {
		return empty.FreeBytes - s.directory.MeasureSpace().FreeBytes - s.index.GetOverview().Totals.LiveBytes
	}
	deleted, deadBytes := time.Now(), getDeadBytes()
	for getDeadBytes() > deadBytes/20 && time.Since(deleted) < time.Minute {
		time.Sleep(100 * time.Millisecond)
	}
	b.ReportMetric(time.Since(deleted).Seconds(), "reclaim-s")
	b.ReportMetric(100-100*float64(getDeadBytes())/float64(deadBytes), "reclaimed-%")
	b.ReportMetric(float64(s.GetMetrics().BodyFileCount), "files")
}

// BenchmarkDirectTileReads reads tiles past the page cache from a configured body disk.
func BenchmarkDirectTileReads(b *testing.B) {
	const tileCount = 256
	s := openTileStore(b, Options{Directory: b.TempDir(), BodyDirectories: []string{b.TempDir()}})
	entries := make([]schema.Entry, tileCount)
	for number := range entries {
		item := makeTile(number, tileBytes()[:333_000])
		_, err := s.Apply(b.Context(), &replica.ApplyRequest{Items: []replica.Item{item}})
		require.NoError(b, errors.Join(err, s.index.GetEntry(item.Key, &entries[number])))
	}
	var buffer []byte
	cpuTime := measureCPUTime(b)
	for number := 0; b.Loop(); number++ {
		_, err := s.readBodyUncached(&entries[number%tileCount], 0, entries[0].Size, &buffer)
		require.NoError(b, err)
	}
	b.ReportMetric(float64((measureCPUTime(b)-cpuTime).Microseconds())/float64(b.N), "CPU-µs/op")
}
