package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/extent"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/readqueue"
	"plenum/internal/store/schema"
)

// Filling and reclaiming the page cache takes more CPU time than a direct read. A disk that reads one MiB within
// maxFastDiskTime therefore fills it with only one read in cachedReadPeriod, which soon selects a popular tile.
// See journal/cold-fast-disks.md.
const (
	maxFastDiskTime  = 10 * time.Millisecond
	cachedReadPeriod = 16
	// minDirectBytes exceeds the checksums of a body, which all of its parts read.
	minDirectBytes = 16 << 10
)

// shouldBypassPageCache decides on one read for a client, from the estimate of its disk.
func shouldBypassPageCache(disk replica.ReadEstimate) bool {
	diskTime := disk.TimePerRead + disk.TimePerMiB
	return diskTime > 0 && diskTime <= maxFastDiskTime && rand.N(cachedReadPeriod) != 0
}

// uncachedReader is a buffered bodyReader, except for ranges from minDirectBytes.
type uncachedReader struct{ bodyReader }

func (r uncachedReader) ReadAt(data []byte, offset int64) (int, error) {
	if len(data) >= minDirectBytes {
		r.mode = filecache.InPlaceRead
	}
	return r.bodyReader.ReadAt(data, offset)
}

// readBodyUncached is readBody of a body file past the page cache. It leaves every failure for readBody to diagnose.
func (s *Store) readBodyUncached(e *schema.Entry, offset, length int64, buffer *[]byte) ([]byte, error) {
	if extent.CheckRange(offset, length, e.BodySize()) == nil {
		file := uncachedReader{bodyReader{s.bodies, bodies.FileID(e.Location.File), filecache.BufferedRead}}
		if data, err := readBodyFile(s, e, file, offset, length, buffer); err == nil {
			return data, nil
		}
	}
	return s.readBody(e, offset, length, buffer)
}

// readWholeBody is readBody for a copy, which must not evict the index and the popular tiles. The bodies in a
// segment share pages, so they go through the page cache.
func (s *Store) readWholeBody(ctx context.Context, e *schema.Entry, isBackground bool, buffer *[]byte) ([]byte, error) {
	if bodies.IsFileID(e.Location.File) {
		return s.verifyBody(ctx, e, isBackground, buffer)
	}
	return s.readBody(e, 0, e.Size, buffer)
}

// readBodyDirectly returns the whole body of e as its device holds it. A body file is read from its disk's queue.
func (s *Store) readBodyDirectly(
	ctx context.Context, e *schema.Entry, isBackground bool, buffer *[]byte,
) ([]byte, error) {
	if !bodies.IsFileID(e.Location.File) {
		return s.readStoredBody(e, 0, e.Size, filecache.DirectRead, buffer)
	}
	file := bodyReader{s.bodies, bodies.FileID(e.Location.File), filecache.DirectRead}
	if isBackground && hasStalledReads(s.bodies, e) {
		return nil, fmt.Errorf("%s: %w", file.id, bodies.ErrStalled)
	}
	return readBodyFile(s, e, readqueue.Reader{
		Context: ctx, Queue: s.readQueues.getBodyQueue(&e.Location), File: file, IsBackground: isBackground,
	}, 0, e.Size, buffer)
}

// verifyBody is readBody past the page cache. If only the cache has an intact body, it returns that
// and marks the record.
func (s *Store) verifyBody(ctx context.Context, e *schema.Entry, isBackground bool, buffer *[]byte) ([]byte, error) {
	data, cause := s.readBodyDirectly(ctx, e, isBackground, buffer)
	if !bodies.IsDamage(cause) {
		return data, cause
	}
	data, err := s.readBody(e, 0, e.Size, buffer)
	// A file that was absent has been compacted, or has come back with its disk.
	if err != nil || !filesystem.IsDamage(cause) || errors.Is(cause, fs.ErrNotExist) {
		return data, err
	}
	if !e.Damaged {
		s.reportDamage(e, cause)
	}
	return data, nil
}
