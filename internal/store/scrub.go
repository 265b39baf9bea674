package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

const (
	// scrubRecordBytes is what the scrub counts for a record's index entries.
	scrubRecordBytes = 128
	// scrubEndName is the counter file with the result of getScrubEnd.
	scrubEndName = "SCRUB-END"
)

type scrubStep struct {
	store *Store
	schema.ScrubPosition
	// limit is the value of PassBytes at which the step ends.
	limit  int64
	buffer []byte
	// readError is the first error for which the step has skipped a record.
	readError error
	// hasSkipped means that the step has skipped a record because its disk has stalled.
	hasSkipped bool
}

// ScrubNext implements replica.LocalMaintenance.
func (s *Store) ScrubNext(ctx context.Context, maxBytes int64) (progress replica.ScrubProgress, err error) {
	if err := s.acquireReference(); err != nil {
		return progress, err
	}
	defer s.releaseReference()
	start := s.votingState.Load().Scrub
	step := scrubStep{store: s, ScrubPosition: start, limit: start.PassBytes + min(max(maxBytes, 1), 1<<60)}
	endTime, err := s.getScrubEnd(start == schema.ScrubPosition{})
	if err == nil {
		err = step.verifyUntilLimit(ctx, endTime)
	}
	if err != nil {
		return progress, err
	}
	contents := s.index.GetOverview()
	progress = replica.ScrubProgress{
		StepBytes: step.PassBytes - start.PassBytes, PassBytes: step.PassBytes, PassComplete: step.IsComplete(),
		TotalBytes: max(step.PassBytes,
			contents.Totals.LiveBytes+scrubRecordBytes*int64(contents.GetDigest().Count)+s.log.Segments.GetTotalBytes()),
	}
	if progress.PassComplete {
		step.ScrubPosition = schema.ScrubPosition{}
	}
	s.counters.scrubbedBytes.Add(uint64(progress.StepBytes))
	err = s.commit(ctx, &commitRequest{background: true, decide: func(t *transaction) error {
		t.state.Scrub = step.ScrubPosition
		return nil
	}})
	return progress, cmp.Or(err, step.readError)
}

// verifyUntilLimit advances step. endTime is the result of getScrubEnd.
func (step *scrubStep) verifyUntilLimit(ctx context.Context, endTime uint64) (err error) {
	for err == nil && step.PassBytes < step.limit && !step.IsComplete() {
		switch {
		case step.Version == record.MaxVersion:
			err = step.verifyFrames(ctx)
		case step.Version.Time >= endTime:
			step.beginLogScrub()
		default:
			err = step.verifyRun(ctx)
		}
	}
	return err
}

// getScrubEnd returns a time above the versions that existed when the pass began. A pass that followed later
// writes would never end while they are faster than the scrub.
func (s *Store) getScrubEnd(isNewPass bool) (uint64, error) {
	file := s.getCounterFile(s.directory.GetPath(scrubEndName))
	if !isNewPass && s.scrubEnd.Load() == 0 {
		saved, err := file.Read()
		if filesystem.IsTransient(err) {
			return 0, err
		}
		s.scrubEnd.Store(saved)
	}
	if isNewPass || s.scrubEnd.Load() == 0 {
		highest, err := s.index.FindHighestVersion()
		if err != nil {
			return 0, err
		}
		s.scrubEnd.Store(highest.Time + 1)
		// Without the file, a restart only changes the length of this pass.
		s.lifecycle.LogFailure("saving "+scrubEndName, file.Write(highest.Time+1))
	}
	return s.scrubEnd.Load(), nil
}

// verifyRun checks the digest of the current run, and then its records until the
// step's limit.
func (step *scrubStep) verifyRun(ctx context.Context) error {
	entries, end, err := step.readRun(ctx)
	if err != nil {
		return err
	}
	defer func() {
		if !step.hasSkipped { // An abandoned read keeps its entry.
			keyindex.ReleaseEntries(entries)
		}
	}()
	for index := range entries {
		e := &entries[index]
		if e.Version != step.Version {
			if step.Version, step.Offset = e.Version, 0; step.PassBytes >= step.limit {
				return nil
			}
		}
		if isFinished, err := step.verifyContent(ctx, e); !isFinished {
			return err
		}
		step.PassBytes += scrubRecordBytes
	}
	if step.Version, step.Offset = end, 0; end == record.MaxVersion {
		step.beginLogScrub()
	}
	return nil
}

// verifyContent reads the content of e from step.Offset on, and reports whether it has finished before the step's limit.
// Damage gets its mark, a record on a stalled disk is skipped, and another error that a retry would not end becomes step.readError.
func (step *scrubStep) verifyContent(ctx context.Context, e *schema.Entry) (isFinished bool, err error) {
	advanced, err := readUnlessStalled(ctx, step.store, e, *step, func(ctx context.Context, step *scrubStep) (err error) {
		if len(e.Blobs) > 0 {
			return step.verifyBlobs(ctx, e)
		}
		_, err = step.store.verifyBody(ctx, e, true, &step.buffer)
		step.PassBytes += e.Size
		return err
	})
	if errors.Is(err, bodies.ErrStalled) {
		step.buffer, step.Offset, step.hasSkipped, err = nil, e.Size, true, nil // An abandoned read keeps the buffer.
	} else if *step = advanced; err == nil && len(e.Blobs) > 0 && step.Offset < e.Size {
		return false, nil
	}
	if filesystem.IsTransient(err) {
		return false, err
	}
	if !errors.Is(err, replica.ErrDamaged) && !errors.Is(err, replica.ErrGone) {
		step.readError = cmp.Or(step.readError, err)
	}
	err = cmp.Or(ctx.Err(), step.store.Err())
	return err == nil, err
}

// readRun returns the rest of the current run, and where that ends. It corrects
// the run's digest, and checks the version index against the records.
func (step *scrubStep) readRun(ctx context.Context) ([]schema.Entry, record.Version, error) {
	s := step.store
	view := s.index.TakeSnapshot()
	defer view.Release()
	current := view.FindRun(step.Version)
	sum, err := view.SumVersions(current.VersionRange)
	if err == nil && sum != current.Digest {
		s.options.Logger.Error("correcting a digest", "run_start", current.Start, "stored", current.Digest, "actual", sum)
		s.counters.correctedDigests.Add(1)
		err = s.runInCommitter(ctx, func() error { return s.index.RecountRun(current.Start) })
	}
	if err != nil {
		return nil, current.End, err
	}
	// A small step must not look up the whole run.
	limit := int(min((step.limit-step.PassBytes)/scrubRecordBytes+1, 256))
	keys, end, err := view.ListVersions(record.VersionRange{Start: step.Version, End: current.End}, limit)
	if err != nil {
		return nil, end, err
	}
	entries, err := view.GetEntries(record.GetKeys(keys))
	for index := range entries {
		if e := &entries[index]; e.Version != keys[index].Version {
			return nil, end, s.index.FailCorrupt(fmt.Errorf("key %q has version %s, but the version index has %s",
				e.Key, e.Version, keys[index].Version))
		}
	}
	return entries, end, err
}

// verifyBlobs reads the blobs of e from step.offset until the step's limit. It
// goes on after a damaged blob, so that one repair replaces them all.
func (step *scrubStep) verifyBlobs(ctx context.Context, e *schema.Entry) error {
	var start int64
	for _, blob := range e.Blobs {
		for end := start + blob.Size; step.Offset < end && step.PassBytes < step.limit; {
			length := min(replica.BlobChunkSize, end-step.Offset)
			request := &replica.ReadBlobRequest{ID: blob.ID, Offset: step.Offset - start, Length: length, Background: true}
			_, err := step.store.blobs.Read(ctx, request, filecache.DirectRead, &step.buffer)
			step.PassBytes += length
			if step.Offset += length; errors.Is(err, replica.ErrDamaged) {
				step.Offset = end
			} else if err != nil {
				return err
			}
		}
		start += blob.Size
	}
	return nil
}
