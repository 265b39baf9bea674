package keyindex

import "github.com/cockroachdb/pebble/v2"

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
)

// blockCache is a cache of Options.CacheBytes, of which it withholds what the index is too small for.
type blockCache struct {
	*pebble.Cache
	releaseReservation func()
}

// resizeBlockCache adapts the cache to the size of the tables, and charges it the memory of x.tables. It is a write.
func (x *Index) resizeBlockCache() {
	tableBytes := int64(x.db.Metrics().DiskSpaceUsage())
	usableBytes := maxMemTableCount*int64(x.pebbleOptions.MemTableSize) + max(tableBytes/tableBytesPerCachedByte, minBlockCacheBytes)
	if x.blockCache.releaseReservation != nil {
		x.blockCache.releaseReservation()
	}
	x.blockCache.releaseReservation = x.blockCache.Reserve(int(max(x.options.CacheBytes-usableBytes, x.tables.GetLoadedBytes())))
}
