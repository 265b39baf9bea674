package store

import (
	"errors"
	"fmt"
	"io/fs"

	"plenum/internal/store/bodies"
	"plenum/internal/store/extent"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
)

// directBodyReader reads one body file past the page cache.
type directBodyReader bodyReader

func (r directBodyReader) ReadAt(data []byte, offset int64) (int, error) {
	return r.bodies.ReadDirectly(r.id, data, offset)
}

// readBodyDirectly returns the whole body of e as its device holds it.
func (s *Store) readBodyDirectly(e *schema.Entry, buffer *[]byte) ([]byte, error) {
	if e.Location.File == 0 {
		return s.readStoredBody(e, 0, e.Size, buffer)
	}
	if id := bodies.FileID(e.Location.File); bodies.IsFileID(e.Location.File) {
		data, err := extent.GetBody(e).Read(directBodyReader{s.bodies, id}, 0, e.Size, buffer)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", id, err)
		}
		return data, nil
	}
	file, err := s.log.OpenSegment(e.Location.File)
	if err != nil {
		return nil, err
	}
	defer file.Release()
	data, err := extent.GetBody(e).Read(filecache.DirectReader{File: file}, 0, e.Size, buffer)
	if err != nil {
		return nil, fmt.Errorf("segment %d: %w", e.Location.File, err)
	}
	return data, nil
}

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
	data, cause := s.readBodyDirectly(e, buffer)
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
