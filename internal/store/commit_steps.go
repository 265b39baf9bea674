package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

// This file divides a request into several commits. A change writes one index key for each blob of the
// record that it replaces, and only the committer knows which record that is.

// maxGroupReferenceBytes bounds transaction.referenceBytes, and so the time for which a group delays the next one.
const maxGroupReferenceBytes = 4 << 20

// errUnfinished makes the committer call commitRequest.decide again, in a later group.
var errUnfinished = errors.New("the request continues in a later commit")

// decideEach calls decide for the entries of p from *nextIndex to count, and advances *nextIndex. It returns
// errUnfinished or errAwaitsSpace if the next entry must wait for a later group. current is valid only during the call.
func (t *transaction) decideEach(p keyindex.Prefetch, nextIndex *int, count int, decide func(index int, current *schema.Entry)) error {
	for initialBytes := t.referenceBytes; *nextIndex < count; *nextIndex++ {
		current := t.get(p, *nextIndex)
		isLarge := keyindex.HasManyBlobs(current)
		if t.referenceBytes >= maxGroupReferenceBytes && (isLarge || t.referenceBytes > initialBytes) {
			return errUnfinished
		}
		if decide(*nextIndex, current); t.awaitsSpace {
			t.awaitsSpace = false
			return errAwaitsSpace
		} else if isLarge {
			current.Blobs, current.Metadata = nil, nil
		}
	}
	return nil
}

// completeGroup ends the requests of a group whose commit returned err, and queues the unfinished ones again.
func (s *Store) completeGroup(group []*commitRequest, err error) {
	var unfinished, awaitingSpace []*commitRequest
	for _, request := range group {
		switch {
		case err == nil && errors.Is(request.err, errUnfinished):
			unfinished = append(unfinished, request)
		case err != nil || !errors.Is(request.err, errAwaitsSpace):
			request.complete(err)
		case request.spaceDeadline.IsZero() || time.Now().Before(request.spaceDeadline):
			request.spaceDeadline = cmp.Or(request.spaceDeadline, time.Now().Add(spaceTimeout))
			awaitingSpace = append(awaitingSpace, request)
		default:
			request.complete(nil)
		}
	}
	// The wait of a bulk apply leaves the next memtable to client writes.
	s.resumeRequests(unfinished, s.index.WaitForCompactions)
	s.resumeRequests(awaitingSpace, func(ctx context.Context) error { return s.lifecycle.Sleep(ctx, spaceRetryInterval) })
}

// resumeRequests queues requests again after wait. The first one of a group makes the progress, so their order rotates.
func (s *Store) resumeRequests(requests []*commitRequest, wait func(context.Context) error) {
	if len(requests) == 0 {
		return
	}
	s.goroutines.Go(func() {
		_ = wait(s.running) // enqueue reports a stopped store.
		for _, request := range slices.Concat(requests[1:], requests[:1]) {
			if err := s.enqueue(request); err != nil {
				request.complete(err)
			}
		}
	})
}
