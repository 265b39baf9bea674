package store

import (
	"plenum/internal/replica"
	"plenum/internal/store/extent"
	"plenum/internal/store/filecache"
	"plenum/internal/store/schema"
	"plenum/internal/store/tilecache"
)

// LookupCached implements replica.LocalReader. It needs no reference, since it does not use the Pebble database.
func (s *Store) LookupCached(key string, result *replica.LocalEntry) bool {
	return s.Err() == nil && s.index.LookUpInMemory(key, (*schema.Entry)(result))
}

// ReadCachedBody implements replica.LocalReader. It leaves every failure for ReadEntryBody to diagnose.
func (s *Store) ReadCachedBody(found *replica.LocalEntry, offset, length int64, buffer *[]byte) []byte {
	if s.Err() != nil {
		return nil
	}
	return s.tiles.Load(makeTileCacheKey(found, offset, length), func() []byte {
		data, _ := s.readPageCache((*schema.Entry)(found), offset, length, buffer)
		return data
	})
}

// readPageCache returns a verified range of e's body. It fails if that needs the disk.
func (s *Store) readPageCache(e *schema.Entry, offset, length int64, buffer *[]byte) ([]byte, error) {
	if err := extent.CheckRange(offset, length, e.BodySize()); err != nil {
		return nil, err
	}
	file := s.files.GetIfOpen(e.Location.File)
	if file == nil {
		return nil, filecache.ErrNotCached
	}
	defer file.Release()
	return extent.GetBody(e).Read(filecache.CachedReader{File: file}, offset, length, buffer)
}

// findCachedPieces returns the fields IsCached and CachedPieces of a replica.ReadEstimate.
func (s *Store) findCachedPieces(found *replica.LocalEntry, offset, length int64) (isCached bool, pieces uint64) {
	if found.Location.File == 0 {
		return true, 0
	}
	file := s.files.GetIfOpen(found.Location.File)
	if file == nil {
		return false, 0
	}
	defer file.Release()
	return file.FindCachedPieces(found.Location.Offset+offset, length, replica.PieceBytes)
}

func makeTileCacheKey(found *replica.LocalEntry, offset, length int64) tilecache.Key {
	location := &found.Location
	return tilecache.Key{Content: found.GetContentVersion(), File: location.File, Offset: location.Offset + offset, Length: length}
}
