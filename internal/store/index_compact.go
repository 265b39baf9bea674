package store

import (
	"sync"
	"time"

	"plenum/internal/store/lifecycle"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// minSkippedKeys is the number of deleted keys in one scan from which the
	// scanned range is compacted.
	minSkippedKeys = 4096
	// maxListingPause bounds the pause between compactions for listings, which
	// clients wait for, and maxBackgroundPause that for all other scans.
	maxListingPause    = 5 * time.Second
	maxBackgroundPause = 5 * time.Minute
)

// deletionRanges has, for each key space, the latest range in which a scan had
// to skip many of Pebble's deletion markers.
type deletionRanges struct {
	mutex  sync.Mutex
	ranges []pebble.KeyRange
	ready  chan struct{}
}

// scheduleIndexCompaction asks for the removal of the deletion markers in keys.
func (s *Store) scheduleIndexCompaction(keys pebble.KeyRange) {
	d := &s.backgroundDeletions
	if keys.Start[0] == recordSpace {
		d = &s.listingDeletions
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

// runIndexCompactions compacts the ranges of d. It works at most a quarter of the
// time, unless that takes a pause above maxPause.
func (s *Store) runIndexCompactions(d *deletionRanges, maxPause time.Duration) {
	for lifecycle.WaitFor(s.running, s.lifecycle, d.ready) == nil {
		started := time.Now()
		for _, keys := range d.takeAll() {
			s.counters.indexCompactions.Add(1)
			s.lifecycle.LogFailure("index compaction", s.counters.jobs.indexCompaction.RunStep(func() error {
				return s.db.Compact(s.running, keys.Start, keys.End, false)
			}))
		}
		d.takeAll() // Scans during the compaction reported the same markers.
		_ = s.lifecycle.Sleep(s.running, min(max(time.Second, 3*time.Since(started)), maxPause))
	}
}
