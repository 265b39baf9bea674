package store

import (
	"errors"
	"slices"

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
// errUnfinished if the next entry must wait for a later group. current is valid only during the call.
func (t *transaction) decideEach(p keyindex.Prefetch, nextIndex *int, count int, decide func(index int, current *schema.Entry)) error {
	for initialBytes := t.referenceBytes; *nextIndex < count; *nextIndex++ {
		current := t.get(p, *nextIndex)
		isLarge := keyindex.HasManyBlobs(current)
		if t.referenceBytes >= maxGroupReferenceBytes && (isLarge || t.referenceBytes > initialBytes) {
			return errUnfinished
		}
		if decide(*nextIndex, current); isLarge {
			current.Blobs, current.Metadata = nil, nil
		}
	}
	return nil
}

// completeGroup ends the requests of a group whose commit returned err, and queues the unfinished ones again.
func (s *Store) completeGroup(group []*commitRequest, err error) {
	var unfinished []*commitRequest
	for _, request := range group {
		if err == nil && errors.Is(request.err, errUnfinished) {
			unfinished = append(unfinished, request)
		} else {
			request.complete(err)
		}
	}
	if len(unfinished) > 0 {
		// The first request of a group makes the progress, so the order rotates.
		rotated := slices.Concat(unfinished[1:], unfinished[:1])
		s.goroutines.Go(func() { s.resumeRequests(rotated) })
	}
}

// resumeRequests waits for the index as a bulk apply does, which leaves the next memtable to client writes.
func (s *Store) resumeRequests(requests []*commitRequest) {
	_ = s.index.WaitForCompactions(s.running) // enqueue reports a stopped store.
	for _, request := range requests {
		if err := s.enqueue(request); err != nil {
			request.complete(err)
		}
	}
}
