package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// replayLog publishes the frames after the index's position.
//
// A frame is written only after its predecessor is synced, so only the last one
// can be torn. Losing that one leaves a consistent, older disk, which the
// witness detects. Any other loss is a gap in the commit numbers: the replay
// keeps the later frames, and the disk becomes stale.
func (s *Store) replayLog() error {
	numbers, err := s.listSegmentFiles()
	if err != nil {
		return err
	}
	start := s.contents.Load().position
	s.committer.segment = start.segment + 1
	var last *frame
	for _, number := range numbers {
		// Each Open starts a new segment, so nothing follows a torn frame.
		s.committer.segment = max(s.committer.segment, number+1)
		s.segments.update(number, func(*segment) {})
		if number < start.segment {
			continue
		}
		if err := s.modifySegment(number, func(vfs.File) error { return nil }); err != nil {
			return err
		}
		var offset int64
		if number == start.segment {
			offset = start.offset
		}
		err := s.scanFrames(number, offset, func(f *frame) (err error) {
			if last != nil {
				err = s.replayFrame(last)
			}
			last = f
			return err
		})
		if err != nil {
			return err
		}
	}
	if last == nil {
		return nil
	}
	return s.replayLastFrame(last)
}

// modifySegment runs modify on a segment and syncs it, unless the store is
// offline. A killed process may have written frames that it never synced.
func (s *Store) modifySegment(number uint64, modify func(vfs.File) error) error {
	if s.offline {
		return nil
	}
	file, err := s.fs.OpenReadWrite(s.getSegmentPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := errors.Join(modify(file), file.SyncData()); err != nil {
		return s.lifecycle.Fail(fmt.Errorf("sync segment %d: %w", number, err))
	}
	return nil
}

// replayLastFrame discards f if one of its bodies is torn. If the witness proves
// that f was synced, such a body is damage like any other.
func (s *Store) replayLastFrame(f *frame) error {
	if s.options.Witness.Load() == s.contents.Load().position.advance(f).history {
		return s.replayFrame(f)
	}
	var buffer []byte
	for index := range f.changes {
		if e := &f.changes[index].next; f.containsBody(e) {
			if _, err := s.readStoredBody(e, 0, e.Size, &buffer); isDamage(err) {
				s.options.Logger.Warn("discarding a torn commit", "commit", f.commit, "error", err)
				return s.modifySegment(f.segment, func(file vfs.File) error {
					_, err := file.WriteAt(make([]byte, frameHeaderSize), f.offset)
					return err
				})
			} else if err != nil {
				return err
			}
		}
	}
	return s.replayFrame(f)
}

func (s *Store) replayFrame(f *frame) error {
	previous := s.contents.Load().position
	position := previous.advance(f)
	if position.diverged && !previous.diverged {
		s.options.Logger.Error("commits are missing from the log", "after_commit", previous.commit, "next_commit", f.commit)
	}
	if position.diverged {
		if err := s.recomputeFootprints(f); err != nil {
			return err
		}
	}
	s.counters.replayedCommits.Add(1)
	s.segments.countDecisions(f)
	return s.publish(f, position)
}

// recomputeFootprints makes the changes of f describe what they replace in this
// index.
func (s *Store) recomputeFootprints(f *frame) error {
	keys := make([]string, len(f.changes))
	for index := range f.changes {
		keys[index] = f.changes[index].next.Key
	}
	entries, err := s.index.getEntries(keys)
	if err != nil {
		return err
	}
	changed := map[string]*entry{}
	for index, key := range keys {
		current := changed[key]
		if current == nil {
			current = &entries[index]
		}
		f.changes[index].previous, changed[key] = current.getFootprint(), &f.changes[index].next
	}
	return nil
}
