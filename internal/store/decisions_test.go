package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

// BenchmarkOverwriteTinyObjects loads 16-byte objects and overwrites random ones b.N times. Its
// short compaction interval makes the run include the cost of compaction.
func BenchmarkOverwriteTinyObjects(b *testing.B) {
	const keyCount, batchSize, writerCount = 500_000, 100, 8
	s, err := Open(Options{Directory: b.TempDir(), MemberCount: 1, SegmentBytes: 16 << 20, CompactionInterval: time.Second})
	require.NoError(b, err)
	defer s.Close()
	require.NoError(b, s.BeginIncarnation(1))
	require.NoError(b, s.StartVoting(1))
	var lastTime atomic.Uint64
	writeUntil := func(endTime uint64) {
		var writers sync.WaitGroup
		for range writerCount {
			writers.Go(func() {
				for lastTime.Load() < endTime {
					request := &replica.ApplyRequest{}
					for range batchSize {
						time := lastTime.Add(1)
						number := time
						if time > keyCount {
							number = 1 + rand.Uint64N(keyCount)
						}
						request.Items = append(request.Items, makeObject(fmt.Sprintf("o%015d", number), time, 16))
					}
					if _, err := s.Apply(background, request); err != nil {
						b.Error(err)
						return
					}
				}
			})
		}
		writers.Wait()
	}
	writeUntil(keyCount)
	loadedBytes := s.GetMetrics().LogBytes
	b.ResetTimer()
	writeUntil(keyCount + uint64(b.N))
	b.StopTimer()
	b.ReportMetric(float64(s.GetMetrics().LogBytes-loadedBytes)/float64(b.N), "logged-B/op")
	b.ReportMetric(float64(s.log.Segments.GetTotalBytes())/keyCount, "log-B/key")
}
