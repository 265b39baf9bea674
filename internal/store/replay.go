package store

import (
	"errors"

	"plenum/internal/store/blobs"
	"plenum/internal/store/bodies"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

// createLogIndexAndBlobs runs once the identity is known.
func (s *Store) createLogIndexAndBlobs() {
	o := &s.options
	s.log = commitlog.New(s.directory, s.lifecycle, commitlog.Options{
		Logger: o.Logger, MirrorFS: o.FS, Salt: s.identity.Salt, SegmentBytes: o.SegmentBytes, Readers: s.files,
		IsOnlyCopy: func() bool { return !s.offline && s.isOnlyVoter() },
	})
	s.index = keyindex.New(s.directory, s.lifecycle, keyindex.Options{
		Logger: o.Logger, CacheBytes: o.CacheBytes, MemTableBytes: o.MemTableBytes, MaxOpenFiles: o.MaxOpenFiles / 2,
		RunLength: o.RunLength, SlotCount: o.SlotCount, Member: o.Member, MaxUnflushedLogBytes: maxTailSegments * o.SegmentBytes,
		Start: s.log.GetStart(), Log: s.log, Bodies: s.bodies, WriteBack: s.readQueues.getQueue(0).WriteBack,
		Scheduler:           s.options.Scheduler,
		MinHiddenTombstones: o.MinHiddenTombstones, AbridgeMetadata: o.AbridgeMetadata, DiskBytes: s.directory.MeasureSpace().TotalBytes,
	})
	s.blobs = blobs.New(s.directory, s.lifecycle, blobs.Options{
		FS: o.FS, Logger: o.Logger, Records: blobRecords{s.index, s}, Bodies: s.bodies, Watcher: s.watcher,
		Salt: s.identity.Salt, GetReadQueue: s.readQueues.getQueue,
		RecordCheckProgress: s.counters.jobs.blobCheck.RecordProgress, IsDataDirectoryAbsent: s.isDirectoryAbsent,
		NewGrace: o.NewBlobGrace, ReleasedGrace: o.ReleasedBlobGrace, DamageTimeout: damageTimeout,
	})
}

// restoreIndex opens the index, rebuilds it if that has been requested, and brings it to the end
// of the log. It returns the position of the index files before that replay.
func (s *Store) restoreIndex() (indexed commitlog.Position, err error) {
	indexFiles, _ := s.fs.List(s.directory.GetPath(keyindex.DirectoryName)) // Open reports the error.
	if !s.offline {
		if err := s.freeSpaceForIndex(); err != nil {
			return indexed, err
		}
	}
	isRebuild, err := s.index.Open()
	if err != nil {
		return indexed, err
	}
	indexed = s.index.GetOverview().Position
	if indexed.Commit == 0 && !s.offline {
		if offerSubstitute(s); !isRebuild && len(indexFiles) == 0 {
			isRebuild, err = s.requestRebuildOfMissingIndex()
		}
		if err == nil {
			err = s.buildIndex(isRebuild)
		}
	} else if err = s.loadMemberState(); err == nil {
		err = s.replayLog()
	}
	// Offline, CheckDirectory reports the same problems.
	if err != nil || isRebuild || s.offline {
		return indexed, err
	}
	return indexed, s.proveIndex(indexed)
}

func (s *Store) loadMemberState() error {
	state, err := s.index.ReadMemberState()
	s.updateVotingState(func(m *votingState) { m.MemberState = state })
	return err
}

// replayLog publishes the frames after the index's position.
func (s *Store) replayLog() error {
	last, err := s.log.Replay(s.index.GetOverview().Position, s.replayFrame)
	if err != nil {
		return err
	}
	return s.replayLastFrame(last)
}

func (s *Store) restoreManifest() (err error) {
	s.rewrite, err = s.log.RestoreManifest(s.index.GetOverview().Position)
	return err
}

// replayLastFrame discards f, which may be nil, if it is torn. Any other bad body, and one of a frame
// that the witness proves to be synced, is damage like any other.
func (s *Store) replayLastFrame(f *commitlog.Frame) error {
	if f == nil {
		return nil
	} else if s.options.Witness.Load() == s.index.GetOverview().Position.Advance(f).History {
		return s.replayFrame(f)
	}
	// The sync of f may have failed, which leaves it in the page cache but not on the disk.
	err := s.log.Rewrite(f)
	if err == nil {
		err = s.checkLastBodies(f)
	}
	switch {
	case err == nil:
		return s.replayFrame(f)
	case bodies.IsDamage(err) && s.Err() == nil:
		s.options.Logger.Warn("discarding a torn commit", "commit", f.Commit, "error", err)
		return s.log.Discard(f, err)
	}
	return err
}

// checkLastBodies returns a bodies.IsDamage error if a body of f is torn or unreadable.
func (s *Store) checkLastBodies(f *commitlog.Frame) (err error) {
	var buffer []byte
	for index := 0; index < len(f.Changes) && err == nil; index++ {
		if e := &f.Changes[index].Next; f.ContainsBody(e) {
			_, err = s.readStoredBody(e, 0, e.Size, filecache.BufferedRead, &buffer)
		}
	}
	if errors.Is(err, filesystem.ErrChecksum) {
		if isTorn, readError := s.log.HasTornBodies(f); !isTorn || readError != nil {
			return readError
		}
	}
	return err
}

// advancePosition returns the position after f, and logs the first gap.
func (s *Store) advancePosition(previous commitlog.Position, f *commitlog.Frame) commitlog.Position {
	position := previous.Advance(f)
	if position.HasGaps && !previous.HasGaps {
		s.options.Logger.Error("commits are missing from the log", "after_commit", previous.Commit, "next_commit", f.Commit)
	}
	return position
}

func (s *Store) replayFrame(f *commitlog.Frame) error {
	position := s.advancePosition(s.index.GetOverview().Position, f)
	if position.HasGaps {
		if err := s.recomputeSummaries(f); err != nil {
			return err
		}
	}
	if err := s.index.PrepareReplay(f); err != nil {
		return err
	}
	s.counters.replayedCommits.Add(1)
	return s.publish(f, position)
}

// recomputeSummaries makes the changes of f describe what they replace in this
// index.
func (s *Store) recomputeSummaries(f *commitlog.Frame) error {
	keys := make([]string, len(f.Changes))
	for index := range f.Changes {
		keys[index] = f.Changes[index].Next.Key
	}
	entries, err := s.index.GetEntries(keys)
	if err != nil {
		return err
	}
	changed := map[string]*schema.Entry{}
	for index, key := range keys {
		current := changed[key]
		if current == nil {
			current = &entries[index]
		}
		f.Changes[index].Previous, changed[key] = current.GetSummary(), &f.Changes[index].Next
	}
	return nil
}
