package store

import (
	"sync/atomic"
	"time"

	"plenum/internal/replica"
)

type counters struct {
	changes, replayedCommits                        atomic.Uint64
	relocatedBytes, deletedSegments                 atomic.Uint64
	damagedRecords, scrubbedBytes, correctedDigests atomic.Uint64
	// rebuildUnixTime is Metrics.RebuildUnixTime.
	rebuildUnixTime atomic.Int64

	jobs jobMeters
}

// Metrics are a store's counters since Open, and then its gauges.
type Metrics struct {
	// Commits counts log syncs, which wrote Changes entries in LogBytes and took
	// SyncTime.
	Commits, Changes, LogBytes uint64
	SyncTime                   time.Duration
	BlobBytesWritten           uint64
	ReplayedCommits            uint64
	// BodyBytesWritten went to body files, in BodySyncs syncs.
	BodyBytesWritten, BodySyncs, DeletedBodyFiles uint64
	// RelocatedBytes were copied by compaction.
	RelocatedBytes, DeletedSegments uint64
	// IndexCompactions were started because scans met many deletion markers.
	IndexCompactions                                uint64
	DamagedRecords, ScrubbedBytes, CorrectedDigests uint64
	TileCacheHits, TileCacheMisses                  uint64
	CacheHits, CacheMisses                          uint64

	QueuedRequests, SegmentCount, BodyFileCount int
	// RebuildUnixTime is when Open rebuilt the index, in seconds, or 0 if it did not.
	RebuildUnixTime int64
	// LiveBodyBytes is the space of the current bodies in body files.
	LiveBodyBytes int64
	// SegmentBytes less LiveSegmentBytes is what compaction could free.
	SegmentBytes, LiveSegmentBytes, BlobBytes, IndexBytes int64
	// IndexReadAmplification is the number of files that a lookup may consult. It is
	// at most nine, unless compactions fail or lack space.
	IndexReadAmplification int
	// Scopes has the live objects of each bucket generation. It is empty unless AreScopesCounted,
	// which is false only during one count after an upgrade from format 1.
	Scopes           []replica.ScopeUsage
	AreScopesCounted bool
}

// GetMetrics returns the current metrics. It also works on a stopped store.
func (s *Store) GetMetrics() Metrics {
	c, log := &s.counters, s.log.GetCounters()
	metrics := Metrics{
		Commits: log.FrameCount, Changes: c.changes.Load(), LogBytes: log.WrittenBytes,
		SyncTime: log.SyncTime, BlobBytesWritten: uint64(s.blobs.GetUsage().WrittenBytes),
		ReplayedCommits: c.replayedCommits.Load(), RelocatedBytes: c.relocatedBytes.Load(),
		DeletedSegments: c.deletedSegments.Load(), RebuildUnixTime: c.rebuildUnixTime.Load(),
		DamagedRecords: c.damagedRecords.Load(), ScrubbedBytes: c.scrubbedBytes.Load(),
		CorrectedDigests: c.correctedDigests.Load(), BlobBytes: s.blobs.GetUsage().StoredBytes,
	}
	metrics.Scopes, metrics.AreScopesCounted = s.index.ListScopes()
	metrics.TileCacheHits, metrics.TileCacheMisses = s.tiles.GetCounts()
	disks := s.bodies.GetStatus()
	metrics.BodyBytesWritten, metrics.BodySyncs = disks.WrittenBytes, disks.Syncs
	metrics.DeletedBodyFiles, metrics.BodyFileCount = disks.DeletedFiles, disks.FileCount
	metrics.LiveBodyBytes = disks.LiveBytes
	for _, g := range s.log.Segments.List() {
		metrics.SegmentCount++
		metrics.SegmentBytes += g.Size
		metrics.LiveSegmentBytes += g.LiveBytes
	}
	s.queue.mutex.Lock()
	metrics.QueuedRequests = len(s.queue.foreground.requests) + len(s.queue.background.requests)
	s.queue.mutex.Unlock()
	if s.acquireReference() == nil {
		defer s.releaseReference()
		index := s.index.GetMetrics()
		metrics.CacheHits, metrics.CacheMisses, metrics.IndexCompactions = index.CacheHits, index.CacheMisses, index.ScanCompactions
		metrics.IndexBytes, metrics.IndexReadAmplification = index.DiskBytes, index.ReadAmplification
	}
	return metrics
}

func (s *Store) measureIndex() { s.indexBytes.Store(s.index.GetMetrics().DiskBytes) }

// runScopeCount counts the objects of a directory of format 1, and then ends.
func (s *Store) runScopeCount() {
	job := &s.counters.jobs.scopeCount
	for s.Err() == nil && !s.index.GetOverview().AreScopesCounted {
		err := job.RunStep(func() error {
			missing, err := s.index.CountScopes(s.running, job.RecordProgress)
			if err != nil {
				return err
			}
			return s.runInCommitter(s.running, func() error { return s.index.CompleteScopes(missing) })
		})
		if err != nil {
			s.lifecycle.LogFailure("counting the objects of each bucket", err)
			_ = s.lifecycle.Sleep(s.running, s.options.CheckInterval)
		}
	}
}
