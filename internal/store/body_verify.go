package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"plenum/internal/store/bodies"
	"plenum/internal/store/extent"
	"plenum/internal/store/filecache"
	"plenum/internal/store/schema"
)

// findBodies returns, in the order of their offsets, the records without a damage mark in the selected ranges of a file.
func (s *Store) findBodies(id bodies.FileID, isSelected func(stored bodies.Range) bool) ([]schema.Entry, error) {
	var keys []string
	offsets := map[string]int64{}
	err := s.index.ScanExtents(id, func(stored bodies.Range, key []byte) error {
		if isSelected(stored) {
			keys, offsets[string(key)] = append(keys, string(key)), stored.Start
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	entries, err := s.index.GetEntries(keys)
	return slices.DeleteFunc(entries, func(e schema.Entry) bool {
		return e.HasDamageMark() || e.Location.File != uint64(id) || e.Location.Offset != offsets[e.Key]
	}), err
}

// findAbsentBodies returns the records whose bodies a file lacks. During Open, a disk on which that hangs is unmounted.
func (s *Store) findAbsentBodies(truncation bodies.Truncation) ([]schema.Entry, error) {
	verify := func(recordProgress func()) ([]schema.Entry, error) {
		if err := s.acquireReference(); err != nil { // It may outlast its caller, and uses the index.
			return nil, err
		}
		defer s.releaseReference()
		return s.verifyBodyFile(truncation, recordProgress)
	}
	switch {
	case truncation.UnverifiedPath == "":
		return s.findBodies(truncation.File, func(stored bodies.Range) bool { return stored.End > truncation.Size })
	case s.lifecycle.IsServing():
		return verify(func() {})
	default:
		return bodies.RunUnlessHung(s.bodies, truncation.Disk, verify)
	}
}

// verifyBodyFile returns the records whose bodies are unreadable in the file at truncation.UnverifiedPath.
func (s *Store) verifyBodyFile(truncation bodies.Truncation, recordProgress func()) ([]schema.Entry, error) {
	file, err := s.options.FS.Open(truncation.UnverifiedPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Only the bodies in holes are read, and one other. If that fails, the file may be from another history.
	holeOffset, sampleOffset := int64(-1), int64(-1)
	entries, err := s.findUnreadableBodies(truncation.File, file, recordProgress, func(stored bodies.Range) bool {
		if holeOffset < stored.Start {
			holeOffset = findHole(file, stored.Start)
		}
		if stored.End <= holeOffset && sampleOffset < 0 {
			sampleOffset = stored.Start
		}
		return stored.End > holeOffset || stored.Start == sampleOffset
	})
	hasLostHoles := bodies.IsPunchedSize(truncation.Size) && findHole(file, 0) >= truncation.Size
	if hasLostHoles || slices.ContainsFunc(entries, func(e schema.Entry) bool { return e.Location.Offset == sampleOffset }) {
		return s.findUnreadableBodies(truncation.File, file, recordProgress, func(bodies.Range) bool { return true })
	}
	return entries, err
}

// findHole returns the first offset from start on that is not known to have data.
func findHole(file vfs.File, start int64) int64 {
	offset, err := unix.Seek(int(file.Fd()), start, unix.SEEK_HOLE)
	if err != nil {
		return start
	}
	return offset
}

func (s *Store) findUnreadableBodies(
	id bodies.FileID, file vfs.File, recordProgress func(), isSelected func(stored bodies.Range) bool,
) (unreadable []schema.Entry, err error) {
	entries, err := s.findBodies(id, isSelected)
	if err != nil {
		return nil, err
	}
	var buffer []byte
	for _, e := range entries {
		recordProgress()
		if _, err := extent.GetBody(&e).Read(filecache.DirectReader{File: file}, 0, e.Size, &buffer); bodies.IsDamage(err) {
			unreadable = append(unreadable, e)
		} else if err := errors.Join(err, s.Err()); err != nil {
			return nil, err
		}
	}
	return unreadable, nil
}
