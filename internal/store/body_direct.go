package store

import (
	"errors"
	"io/fs"

	"plenum/internal/store/bodies"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
)

// readWholeBody is readBody for a copy, which must not evict the index and the popular tiles. The bodies in a
// segment share pages, so they go through the page cache.
func (s *Store) readWholeBody(e *schema.Entry, buffer *[]byte) ([]byte, error) {
	if bodies.IsFileID(e.Location.File) {
		return s.verifyBody(e, buffer)
	}
	return s.readBody(e, 0, e.Size, buffer)
}

// verifyBody is readBody past the page cache. If only the cache has an intact body, it returns that
// and marks the record.
func (s *Store) verifyBody(e *schema.Entry, buffer *[]byte) ([]byte, error) {
	data, cause := s.readStoredBody(e, 0, e.Size, filecache.DirectRead, buffer)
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
