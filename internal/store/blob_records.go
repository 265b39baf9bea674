package store

import (
	"context"
	"fmt"
	"slices"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/filecache"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

// This file connects package blobs to the index and the committer.

// blobRecords implements blobs.Records.
type blobRecords struct {
	*keyindex.Index
	store *Store
}

func (r blobRecords) IsVoting() bool { return r.store.votingState.Load().voting }

func (r blobRecords) MarkBlobDamaged(
	ctx context.Context, id record.BlobID, keys []string, unsearched []replica.DiskNumber, cause error,
) error {
	s := r.store
	entries, err := s.index.GetEntries(keys)
	// A record that is lost with an absent disk needs no mark, since all blobs are checked when that returns.
	isAbsent := func(number replica.DiskNumber) bool {
		return !s.bodies.IsMounted(number) || slices.Contains(unsearched, number)
	}
	affected := slices.DeleteFunc(entries, func(e schema.Entry) bool {
		return e.HasDamageMark() || slices.ContainsFunc(e.Location.BlobDisks, isAbsent) ||
			!slices.ContainsFunc(e.Blobs, func(blob record.Blob) bool { return blob.ID == id })
	})
	if err != nil || len(affected) == 0 {
		return err
	}
	s.logDamage(&affected[0], fmt.Errorf("blob %s: %w", id, cause))
	return s.markDamaged(ctx, affected)
}

// WriteBlob implements replica.Replica.
func (s *Store) WriteBlob(ctx context.Context, request *replica.WriteBlobRequest) (*replica.Header, error) {
	return serve(s, &replica.Header{}, func(*replica.Header) error { return s.blobs.Write(ctx, request) })
}

// ReadBlob implements replica.Replica.
func (s *Store) ReadBlob(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	return s.serveData(func(buffers *replica.ContentBuffers) ([]byte, error) {
		return s.blobs.Read(ctx, request, filecache.BufferedRead, newReadBuffer(buffers, request.Length))
	})
}

// PinBlobs implements replica.LocalReader.
func (s *Store) PinBlobs(pinned []record.Blob) (release func()) { return s.blobs.Pin(pinned) }

func (s *Store) runBlobCollections(d *bodyDirectory) {
	for s.lifecycle.Sleep(s.running, s.options.CompactionInterval) == nil {
		s.lifecycle.LogFailure("blob collection", d.collectionJob.RunStep(func() error {
			return s.blobs.Collect(s.running, d.path, d.collectionJob.RecordProgress)
		}))
	}
}

// runBlobChecks makes the damage marks agree with the blob files. It is apart from runSegmentChecks, so that a body
// disk that hangs does not delay those. If isChecked is set, mountCount is the result of the check at Open.
func (s *Store) runBlobChecks(mountCount int, isChecked bool) {
	s.runChecks("blob check", &s.counters.jobs.blobCheck, s.blobCheckDue, func(ctx context.Context) error {
		if !isChecked {
			return s.checkBlobs(ctx)
		}
		isChecked = false
		return s.unmarkAfterMounts(ctx, mountCount)
	})
}

func (s *Store) checkBlobs(ctx context.Context) error {
	mountCount, err := s.blobs.CheckFiles(ctx)
	if err != nil {
		return err
	}
	return s.unmarkAfterMounts(ctx, mountCount)
}

// unmarkAfterMounts runs unmarkRestoredBlobs once for each result of CheckFiles.
func (s *Store) unmarkAfterMounts(ctx context.Context, mountCount int) error {
	if mountCount == s.unmarkedMountCount {
		return nil
	}
	err := s.unmarkRestoredBlobs(ctx)
	if err == nil {
		s.unmarkedMountCount = mountCount
	}
	return err
}

// unmarkRestoredBlobs clears the damage mark of each record whose blobs are all complete, as they
// are once an absent disk is back. If all members lacked it, no peer could repair them.
func (s *Store) unmarkRestoredBlobs(ctx context.Context) error {
	for start := ""; ; {
		marked, err := s.index.ListMarked(start, maxDecisionBatch)
		keys := record.GetKeys(marked)
		if err != nil || len(keys) == 0 {
			return err
		}
		entries, err := s.index.GetEntries(keys)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if !e.HasDamageMark() || len(e.Blobs) == 0 {
				continue
			}
			if _, err := s.unmarkIfComplete(ctx, &e); err != nil {
				return err
			}
		}
		s.counters.jobs.blobCheck.RecordProgress()
		start = keys[len(keys)-1] + "\x00"
	}
}

// unmarkIfComplete returns the blobs that keep e damaged.
func (s *Store) unmarkIfComplete(ctx context.Context, e *schema.Entry) ([]record.Blob, error) {
	disks, missing, err := s.blobs.Locate(ctx, e.Blobs)
	if err != nil || len(missing) > 0 {
		return missing, err
	}
	writes := []record.KeyVersion{e.KeyVersion()}
	return nil, s.updateKeys(ctx, writes, nil, func(t *transaction, _ int, current *schema.Entry) {
		if current.Version == e.Version && current.Damaged {
			t.putUnmarked(current, replica.Location{BlobDisks: disks})
		}
	})
}
