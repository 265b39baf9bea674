package store

import (
	"flag"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
)

var benchmarkFrameLength = flag.Int("store.frame", 1000, "records in each commit of BenchmarkRebuild")

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRebuild measures an Open that replaces a corrupt index.
func BenchmarkRebuild(b *testing.B) {
	count, frameLength := *benchmarkRecords, *benchmarkFrameLength
	options := Options{Directory: b.TempDir()}
	s := openBenchmarkStore(b, options)
	runWorkers(b, max(1, min(frameLength/250, 4)), count/frameLength, func(batch int) error {
		request := &replica.ApplyRequest{Background: true}
		for number := range frameLength {
			request.Items = append(request.Items, makeTile(batch*frameLength+number, []byte("16 bytes of data")))
		}
		_, err := s.Apply(b.Context(), request)
		return err
	})
	digest, processorTime := s.index.GetOverview().GetDigest(), time.Duration(0)
	for b.Loop() {
		b.StopTimer()
		require.NoError(b, s.Close())
		require.NoError(b, os.WriteFile(filepath.Join(options.Directory, keyindex.RebuildName), nil, 0o600))
		before := getProcessorTime(b)
		b.StartTimer()
		s = openBenchmarkStore(b, options)
		processorTime += getProcessorTime(b) - before
		require.Equal(b, digest, s.index.GetOverview().GetDigest())
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/record")
	b.ReportMetric(float64(processorTime.Microseconds())/float64(b.N*count), "CPU-µs/record")
}
