package store

import (
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/filecache"
	"plenum/internal/store/schema"
	"plenum/internal/store/tilecache"
)

// LookupCached implements replica.LocalReader. It needs no reference, since it does not use Pebble.
func (s *Store) LookupCached(key string, result *replica.LocalEntry) bool {
	return s.Err() == nil && s.index.LookUpCached(key, (*schema.Entry)(result))
}

// ReadCachedBody implements replica.LocalReader. It leaves every failure for ReadLocalBody to diagnose.
func (s *Store) ReadCachedBody(found *replica.LocalEntry, offset, length int64, buffer *[]byte) []byte {
	if s.Err() != nil || checkRange(offset, length, found.BodySize()) != nil {
		return nil
	}
	return s.tiles.Load(makeTileCacheKey(found, offset, length), func() []byte {
		file := s.files.GetIfOpen(found.Location.File)
		if file == nil {
			return nil
		}
		defer file.Release()
		data, _ := getBodyExtent((*schema.Entry)(found)).read(filecache.CachedReader{File: file}, offset, length, buffer)
		return data
	})
}

// GetBodyDisk implements replica.LocalReader.
func (s *Store) GetBodyDisk(found *replica.LocalEntry) replica.DiskNumber {
	return replica.DiskNumber(bodies.FileID(found.Location.File).GetDiskNumber())
}

// NeedsPrefetch implements replica.LocalReader.
func (s *Store) NeedsPrefetch(found *replica.LocalEntry) bool {
	if !bodies.IsFileID(found.Location.File) || found.Damaged {
		return false
	}
	if s.tiles.Contains(makeTileCacheKey(found, 0, min(found.Size, replica.BlobChunkSize))) {
		return false
	}
	file := s.files.GetIfOpen(found.Location.File)
	if file == nil {
		return true
	}
	defer file.Release()
	// The pages of a body are usually read and evicted together, and each one that is checked costs a cached GET time.
	return file.HasMissingPages(found.Location.Offset, 1)
}

// PrefetchBody implements replica.LocalReader.
func (s *Store) PrefetchBody(found *replica.LocalEntry) {
	if s.acquireReference() == nil {
		defer s.releaseReference()
		s.bodies.Prefetch(bodies.FileID(found.Location.File), found.Location.Offset, schema.GetStoredSize(found.Size))
	}
}

func makeTileCacheKey(found *replica.LocalEntry, offset, length int64) tilecache.Key {
	location := &found.Location
	return tilecache.Key{Write: found.GetWriteVersion(), File: location.File, Offset: location.Offset + offset, Length: length}
}
