package repair_test

import (
	"flag"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
	"plenum/internal/wire"
)

var benchmarkRecordCount = flag.Int("records", 200_000, "records on each member at the start of a benchmark")

// startBenchmarkCluster returns seven members in this process, on the real disk
// and with production sizes. Repair is stopped.
func startBenchmarkCluster(b *testing.B) *harness {
	directory := b.TempDir()
	var witnesses [7]*store.MemoryWitness
	return newHarness(b, testcluster.Options{Size: len(witnesses), ManualRepair: true, ConfigureStore: func(options *store.Options) {
		member := options.Member
		witnesses[member] = store.NewMemoryWitness()
		*options = store.Options{
			Directory: filepath.Join(directory, strconv.Itoa(member)), Witness: witnesses[member],
			ClusterID: options.ClusterID, Member: member, MemberCount: options.MemberCount, CacheBytes: 256 << 20,
		}
	}})
}

// startLabWrites writes 4,000 records/s, a tenth of them overwrites, to all
// members. They reach member 0 one batch late.
func (h *harness) startLabWrites(firstKey int) (stop func()) {
	var group sync.WaitGroup
	var previous []replica.Item
	nextKey := firstKey
	stopWrites := startWrites(func() {
		late, items := previous, append(h.newItems(nextKey, 36, 1), h.newItems(rand.IntN(firstKey/2), 4, firstKey/8)...)
		previous, nextKey = items, nextKey+36
		group.Go(func() { h.write(h.getMembers(0), items...) })
		group.Go(func() { h.write([]int{0}, late...) })
	})
	return func() {
		stopWrites()
		group.Wait()
	}
}

func getCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkCatchUp times a member that has missed as many writes as it holds, a
// tenth of them overwrites.
func BenchmarkCatchUp(b *testing.B) {
	h, count := startBenchmarkCluster(b), *benchmarkRecordCount
	h.write(h.getMembers(), h.newItems(0, count, 1)...)
	for round := 1; b.Loop(); round++ {
		b.StopTimer()
		missed := append(h.newItems(round*count, count-count/10, 1), h.newItems(0, count/10, 10)...)
		h.write(h.getMembers(0), missed...)
		missedBytes := 0
		for index := range missed {
			missedBytes += len(wire.Append(nil, &missed[index]))
		}
		before := h.getReport(0).Counters.RecordsPulled
		byteCount := h.getBytesExchanged()
		b.StartTimer()
		h.StartRepair()
		h.WaitUntil("the copy starts", func() bool { return h.getReport(0).Counters.RecordsPulled > before })
		started := time.Now()
		for !h.IsConverged() {
			time.Sleep(10 * time.Millisecond)
		}
		b.ReportMetric(float64(count)/time.Since(started).Seconds(), "records/s")
		b.ReportMetric(float64(h.getBytesExchanged()-byteCount)/float64(missedBytes), "traffic/missed")
		h.StopRepair()
	}
}

// BenchmarkScatteredKeys times the repair of 30 keys from the whole history under
// live writes, and then measures the passes that find only writes in flight.
func BenchmarkScatteredKeys(b *testing.B) {
	h, count := startBenchmarkCluster(b), *benchmarkRecordCount
	h.write(h.getMembers(), h.newItems(0, count, 1)...)
	defer h.startLabWrites(count)()
	for round := uint64(1); b.Loop(); round++ {
		planted := h.newItems(-int(round)*30, 30, 1)
		for index := range planted {
			planted[index].Version.Time = 1<<40 + uint64(rand.IntN(count))*250 + round
		}
		h.write(h.getMembers(0), planted...)
		byteCount, started := h.getBytesExchanged(), time.Now()
		h.Nodes[0].StartRepair()
		for _, item := range planted {
			h.WaitUntil("a key is repaired", func() bool { return h.getEntry(0, item.Key).Version == item.Version })
		}
		b.ReportMetric(time.Since(started).Seconds(), "repair-s")
		b.ReportMetric(float64(h.getBytesExchanged()-byteCount), "repair-B")

		byteCount, before := h.getBytesExchanged(), h.getReport(0).Counters
		time.Sleep(20 * time.Second)
		after := h.getReport(0).Counters
		b.ReportMetric(float64(h.getBytesExchanged()-byteCount)/float64(after.Passes-before.Passes), "loaded-B/pass")
		b.ReportMetric(float64(after.RecordsFetched-before.RecordsFetched), "loaded-fetches")
		h.StopRepair()
	}
}

// BenchmarkIdlePasses measures the CPU that repair uses on members that are equal.
func BenchmarkIdlePasses(b *testing.B) {
	h := startBenchmarkCluster(b)
	h.write(h.getMembers(), h.newItems(0, *benchmarkRecordCount, 1)...)
	h.StartRepair()
	h.WaitUntil("the scrub ends", func() bool { return h.getReport(0).Scrub == nil && h.getReport(0).Counters.Passes > 3 })
	cpuSeconds, byteCount, passCount := getCPUSeconds(b), h.getBytesExchanged(), h.getReport(0).Counters.Passes
	for b.Loop() {
		time.Sleep(10 * time.Second)
	}
	b.ReportMetric(100*(getCPUSeconds(b)-cpuSeconds)/b.Elapsed().Seconds()/float64(len(h.Nodes)), "%core/member")
	b.ReportMetric(float64(h.getBytesExchanged()-byteCount)/float64(h.getReport(0).Counters.Passes-passCount), "B/pass")
}

// waitForFastListing returns how long it takes until a one-key quorum listing of
// the deleted keys needs less than 10 ms.
func (h *harness) waitForFastListing() time.Duration {
	started := time.Now()
	h.WaitUntil("a listing is fast", func() bool {
		listStarted := time.Now()
		_, err := h.Nodes[0].GetCoordinator().List(h.t.Context(), quorum.ConsistencyQuorum, quorum.ListOptions{Prefix: "olab/", Limit: 1})
		return err == nil && time.Since(listStarted) < 10*time.Millisecond
	})
	return time.Since(started)
}

// BenchmarkMassDelete times the collection of tombstones that one member wrote.
func BenchmarkMassDelete(b *testing.B) {
	h := startBenchmarkCluster(b)
	for b.Loop() {
		b.StopTimer()
		tombstones := h.newTombstones(h.newItems(0, *benchmarkRecordCount, 1)...)
		h.write(h.getMembers(), tombstones...)
		b.StartTimer()
		cpuSeconds := getCPUSeconds(b)
		h.StartRepair()
		h.WaitUntilCollected()
		b.StopTimer()
		b.ReportMetric(1e6*(getCPUSeconds(b)-cpuSeconds)/float64(len(tombstones)*len(h.Nodes)), "CPU-µs/copy")
		b.ReportMetric(h.waitForFastListing().Seconds(), "slow-list-s")
		h.StopRepair()
		b.StartTimer()
	}
}
