package store

import (
	"plenum/internal/replica"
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
	key := makeTileCacheKey(found, offset, length)
	if data := s.tiles.Get(key); data != nil {
		return data
	}
	file := s.files.GetIfOpen(found.Location.File)
	if file == nil {
		return nil
	}
	defer file.Release()
	data, _ := getBodyExtent((*schema.Entry)(found)).read(filecache.CachedReader{File: file}, offset, length, buffer)
	s.tiles.Offer(key, data)
	return data
}

func makeTileCacheKey(found *replica.LocalEntry, offset, length int64) tilecache.Key {
	location := &found.Location
	return tilecache.Key{Write: found.GetWriteVersion(), File: location.File, Offset: location.Offset + offset, Length: length}
}
