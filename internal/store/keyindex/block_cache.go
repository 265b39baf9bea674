package keyindex

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Without cgo, the block cache is in the Go heap, and each GiB adds half a second of CPU time to every garbage collection.
// That sets the latency of the worst second. The cache therefore holds little more than the blocks of scans.
// Point lookups bypass it, and leave the data blocks to the kernel's page cache (journal/point-lookups.md).
const (
	blockBytes = 8 << 10
	// The filters above the last level take about a third of 1/tableBytesPerCachedByte of the tables.
	tableBytesPerCachedByte = 256
	minBlockCacheBytes      = 32 << 20
	// Pebble charges its memtables to the cache, and can have maxMemTableCount of them.
	maxMemTableCount = 3
	resizeInterval   = 250 * time.Millisecond
)

// blockCache is a cache of Options.CacheBytes, of which it withholds what the index is too small for.
type blockCache struct {
	*pebble.Cache
	releaseReservation func()
	resizedAt          time.Time
}

// resizeBlockCache adapts the cache to the size of the tables and memtables, and charges it the memory of x.tables. It is a write.
func (x *Index) resizeBlockCache() {
	metrics := x.db.Metrics()
	usableBytes := int64(metrics.MemTable.Size + metrics.MemTable.ZombieSize + max(metrics.DiskSpaceUsage()/tableBytesPerCachedByte, minBlockCacheBytes))
	x.blockCache.resizedAt = time.Now()
	if x.blockCache.releaseReservation != nil {
		x.blockCache.releaseReservation()
	}
	x.blockCache.releaseReservation = x.blockCache.Reserve(int(max(x.options.CacheBytes-usableBytes, x.tables.GetLoadedBytes())))
}
