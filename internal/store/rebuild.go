package store

import (
	"time"

	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
)

// This file fills an index that has no commit from the log (journal/index-rebuild.md).

// freeSpaceForIndex deletes what an interrupted rebuild has left, which may be all the space that is needed to open the index.
func (s *Store) freeSpaceForIndex() error {
	if s.index.RemoveBuildFiles(); !s.directory.IsFull() {
		return nil
	}
	return s.removeNeedlessIndexCopy()
}

// requestRebuildOfMissingIndex saves a replay from the first commit if that would find gaps, and so be followed by a rebuild.
func (s *Store) requestRebuildOfMissingIndex() (isRequested bool, err error) {
	if hasListing, err := s.log.HasListing(); !hasListing {
		return false, err
	}
	if err := s.directory.WriteFile(keyindex.RebuildName, nil); err != nil {
		return false, err
	}
	return true, s.index.BeginRebuild()
}

// buildIndex is replayLog for an index without a commit. If isRebuild is set, that is marked as having gaps, and
// keeps the mark only if frames are lost.
func (s *Store) buildIndex(isRebuild bool) (err error) {
	var listing *commitlog.Listing
	if isRebuild {
		if listing, err = s.prepareRebuild(); err != nil {
			return err
		}
	}
	builder := s.index.NewBuilder()
	defer builder.Close()
	addFrame := func(f *commitlog.Frame) error {
		s.counters.replayedCommits.Add(1)
		builder.Position = s.advancePosition(builder.Position, f)
		return builder.AddFrame(f)
	}
	if listing != nil {
		if err := listing.Replay(addFrame); err != nil {
			return err
		}
		builder.Position = listing.End
	}
	last, err := s.log.Replay(builder.Position, addFrame)
	if err == nil && builder.Position.Commit > 0 {
		err = builder.Finish()
	}
	if err == nil && listing != nil {
		err = s.index.FinishRebuild()
	}
	if err == nil {
		err = s.loadMemberState()
	}
	if err != nil {
		return err
	}
	if isRebuild {
		s.counters.rebuildUnixTime.Store(time.Now().Unix())
	}
	return s.replayLastFrame(last)
}

// prepareRebuild returns the listed segments. If the manifest lists none or listed frames are lost, it returns nil and
// removes the request: a start that follows a crash then reads the same frames, and keeps the corrupt index.
func (s *Store) prepareRebuild() (*commitlog.Listing, error) {
	listing, err := s.log.CheckListedSegments()
	switch {
	case err != nil:
	case listing == nil:
		err = s.index.FinishRebuild()
	case listing.End.Commit > 0:
		return listing, s.index.RemoveCorruptCopy()
	default: // The manifest stays empty until a segment is deleted.
		if err = s.removeNeedlessIndexCopy(); err == nil {
			err = s.index.SetPosition(listing.End)
		}
		if err == nil {
			err = s.index.FinishRebuild()
		}
	}
	return nil, err
}

// removeNeedlessIndexCopy deletes the corrupt index if the log is complete. Its rebuild may need that space.
func (s *Store) removeNeedlessIndexCopy() error {
	if !s.index.HasCorruptCopy() {
		return nil
	}
	if end, err := s.log.FindRebuildEnd(); err != nil || end.HasGaps || end.Commit == 0 {
		return err
	}
	return s.index.RemoveCorruptCopy()
}
