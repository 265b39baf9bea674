package s3_test

import (
	"io"
	"runtime"
	"testing"
	"time"

	"plenum/internal/replica"
	"plenum/internal/s3"
)

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// This test is not parallel, because it measures the heap.
func TestSlowDownloadsStayWithinBudgetWhenDiskHangs(t *testing.T) {
	const bufferBytes, downloadCount = 64 << 20, 14
	for name, hangsFirst := range map[string]bool{"before the first chunk": true, "after the first chunk": false} {
		t.Run(name, func(t *testing.T) {
			e := startEndpoint(t, s3.Options{Limits: s3.Limits{BufferBytes: bufferBytes, TransferTimeout: time.Hour}})
			node, tile := e.cluster.Nodes[0], makeBody(8<<20-1)
			e.putBytes("tile", tile)
			e.cluster.WaitUntilConverged()
			e.cluster.StopRepair() // The scrubs' buffers would count as the downloads'.
			e.requireContent("tile", tile)
			defer node.HealDisk()
			if hangsFirst {
				node.HangDisk()
			}
			baseline := measureLiveHeap()
			var bodies []io.Reader
			for range downloadCount {
				bodies = append(bodies, e.beginDownload("/tiles/tile"))
			}
			node.HangDisk()
			const prefixBytes = replica.BlobChunkSize + 1
			for _, body := range bodies {
				requireRemainder(t, tile[:prefixBytes], io.LimitReader(body, prefixBytes))
			}
			e.cluster.WaitUntil("the downloads hold less than BufferBytes", func() bool { return measureLiveHeap()-baseline < bufferBytes })
			for _, body := range bodies {
				requireRemainder(t, tile[prefixBytes:], body)
			}
		})
	}
}
