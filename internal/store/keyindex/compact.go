package keyindex

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/store/lifecycle"
)

const (
	// MinSkippedKeys is the number of deleted keys in one scan from which the
	// scanned range is compacted.
	MinSkippedKeys = 4096
	// maxListingPause bounds the pause between compactions for listings, which
	// clients wait for, and maxBackgroundPause that for all other scans.
	maxListingPause    = 5 * time.Second
	maxBackgroundPause = 5 * time.Minute
	// A compaction begins with a flush of the whole memtable. For background scans it waits until they have skipped one
	// key for every MemTableBytesPerSkippedKey of that, which costs about as much (journal/deletes.md).
	MemTableBytesPerSkippedKey = 16
)

// deletionRanges has, for each key space, the latest range in which a scan had
// to skip many of Pebble's deletion markers.
type deletionRanges struct {
	mutex  sync.Mutex
	ranges []pebble.KeyRange
	ready  chan struct{}
	// lastSkippedCount is the index's skippedKeyCount after the last compaction.
	lastSkippedCount atomic.Uint64
}

// scheduleCompaction asks for the removal of the deletion markers in keys.
func (x *Index) scheduleCompaction(d *deletionRanges, keys pebble.KeyRange) {
	minSkippedCount := d.lastSkippedCount.Load() + uint64(x.options.MemTableBytes/MemTableBytesPerSkippedKey)
	if d == &x.backgroundDeletions && x.skippedKeyCount.Load() < minSkippedCount {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer lifecycle.Notify(d.ready)
	for index := range d.ranges {
		if d.ranges[index].Start[0] == keys.Start[0] {
			d.ranges[index] = keys
			return
		}
	}
	d.ranges = append(d.ranges, keys)
}

func (d *deletionRanges) takeAll() (ranges []pebble.KeyRange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	ranges, d.ranges = d.ranges, nil
	return ranges
}

// runCompactions compacts the ranges of d. It works at most a quarter of the
// time, unless that takes a pause above maxPause.
func (x *Index) runCompactions(d *deletionRanges, maxPause time.Duration) {
	for lifecycle.WaitFor(x.lifecycle.Context(), x.lifecycle, d.ready) == nil {
		started := time.Now()
		for _, keys := range d.takeAll() {
			x.compactionCount.Add(1)
			x.lifecycle.LogFailure("index compaction", x.jobs.compaction.RunStep(func() error {
				return x.db.Compact(x.lifecycle.Context(), keys.Start, keys.End, false)
			}))
		}
		d.lastSkippedCount.Store(x.skippedKeyCount.Load())
		d.takeAll() // Scans during the compaction reported the same markers.
		_ = x.lifecycle.Sleep(x.lifecycle.Context(), min(max(time.Second, 3*time.Since(started)), maxPause))
	}
}
