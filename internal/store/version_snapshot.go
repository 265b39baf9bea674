package store

import (
	"context"
	"errors"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
)

var errSnapshotClosed = errors.New("the snapshot has expired")

// VersionSnapshot is the version index at one instant, for a comparison that takes many requests. It is safe for concurrent use.
type VersionSnapshot struct {
	// Header is that of a reply that was computed from the snapshot.
	Header replica.Header
	cancel context.CancelFunc

	// lock has an element while view is in use. A wait for a mutex, behind a slow disk, would stop the virtual time of tests.
	lock     chan struct{}
	view     keyindex.Snapshot
	isClosed bool
}

// OpenVersionSnapshot returns a snapshot that lasts until its Close, for maxAge, or until the store stops.
func (s *Store) OpenVersionSnapshot(maxAge time.Duration) (*VersionSnapshot, error) {
	if err := s.acquireReference(); err != nil {
		return nil, err
	}
	before := s.votingState.Load()
	v := &VersionSnapshot{lock: make(chan struct{}, 1), view: s.index.TakeSnapshot()}
	v.Header = s.getHeaderSince(before)
	var lifetime context.Context
	lifetime, v.cancel = context.WithTimeout(s.running, maxAge)
	context.AfterFunc(lifetime, func() {
		v.lock <- struct{}{}
		defer func() { <-v.lock }()
		v.isClosed = true
		v.view.Release()
		s.releaseReference()
	})
	return v, nil
}

// Close releases the snapshot in the background.
func (v *VersionSnapshot) Close() { v.cancel() }

func (v *VersionSnapshot) readView(read func() error) error {
	v.lock <- struct{}{}
	defer func() { <-v.lock }()
	if v.isClosed {
		return errSnapshotClosed
	}
	return read()
}

// Summarize returns the digest of each of ranges, which are ascending and disjoint.
func (v *VersionSnapshot) Summarize(ctx context.Context, ranges []record.VersionRange) (digests []record.Digest, _ error) {
	err := v.readView(func() error {
		summaries, err := v.view.Summarize(ctx, &replica.SummarizeRequest{Ranges: ranges})
		for _, summary := range summaries {
			digests = append(digests, summary.Digest)
		}
		return err
	})
	return digests, err
}

// ListVersions returns the keys and the end of a replica.ScanReply.
func (v *VersionSnapshot) ListVersions(versions record.VersionRange, limit int) (keys []record.KeyVersion, end record.Version, err error) {
	err = v.readView(func() (err error) {
		keys, end, err = v.view.ListVersions(versions, limit)
		return err
	})
	return keys, end, err
}

// ListMarked returns the first limit keys from start on that have a damage or suspect mark, each with its highest version.
func (v *VersionSnapshot) ListMarked(start string, limit int) (keys []record.KeyVersion, err error) {
	err = v.readView(func() (err error) {
		keys, err = v.view.ListMarked(start, limit)
		return err
	})
	return keys, err
}
