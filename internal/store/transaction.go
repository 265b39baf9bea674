package store

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/datadir"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

// transaction collects the decisions of one group. Each request sees those of
// the requests before it.
type transaction struct {
	commitlog.Frame
	store  *Store
	group  *commitGroupState
	state  schema.MemberState
	voting bool
	// space is the state before the group, and changeBytes sums estimateChangeBytes for its changes.
	space       datadir.Space
	changeBytes int64
	// awaitsSpace makes decideEach stop at its current entry, which has not been changed.
	awaitsSpace bool
	// buffer has room for the frame header, and then the bodies.
	buffer []byte
	// indexedCount is the number of Changes that committer.pending covers.
	indexedCount int
	// referenceBytes sums keyindex.GetReferenceBytes for both entries of each change.
	referenceBytes int64
	// mustLog writes a frame with the state even if nothing changed.
	mustLog      bool
	afterPublish []func() error
	// err is the first failed lookup, which abandons the whole group.
	err error
}

func (s *Store) beginTransaction(frame commitlog.Frame) *transaction {
	c, m := &s.committer, s.votingState.Load()
	c.groupCount++
	frame.Changes = c.changes
	group := &commitGroupState{number: c.groupCount, finished: make(chan struct{})}
	s.activeGroup.Store(group)
	state := m.MemberState
	if m.voting {
		state.IsCheckpointOpen = true // A commit between the end of a recovery and the first vote has closed it.
	} else {
		state.CloseCheckpoint(s.options.Member, frame.Commit-1)
	}
	return &transaction{
		Frame: frame,
		store: s, group: group, state: state, voting: m.voting, space: s.measureSpaceForGroup(),
		buffer: append(c.buffer, make([]byte, commitlog.FrameHeaderSize)...),
	}
}

// finish releases the prepares that wait for the transaction, and keeps its buffers
// for the next one.
func (t *transaction) finish() {
	t.store.activeGroup.Store(nil)
	close(t.group.finished)
	c := &t.store.committer
	for index := range t.indexedCount {
		delete(c.pending, t.Changes[index].Next.Key)
	}
	clear(t.Changes)
	c.buffer, c.changes = t.buffer[:0], t.Changes[:0]
}

// prefetchTables loads into the CPU's cache what the decisions about up to PrefetchStride entries read.
func (t *transaction) prefetchTables(entries []schema.Entry) {
	recent, hashes := t.store.committer.recentChanges, make([]uint64, 0, recycle.PrefetchStride)
	for index := range min(len(entries), recycle.PrefetchStride) {
		hashes = append(hashes, xxh3.HashString(entries[index].Key))
	}
	for _, hash := range hashes {
		recycle.PrefetchElement(&recent[recent.getIndex(hash)])
		t.store.promises.PrefetchSlot(hash)
	}
}

// get returns the current state of a prefetched key. It repeats the lookup only
// if a key with the same hash has changed since.
func (t *transaction) get(p keyindex.Prefetch, index int) *schema.Entry {
	if index%recycle.PrefetchStride == 0 {
		t.prefetchTables(p.Entries[index:])
	}
	c, e := &t.store.committer, &p.Entries[index]
	if !c.recentChanges.mayHaveChanged(xxh3.HashString(e.Key), p.Commit) && !p.IsAbridged(index) {
		t.store.index.UpdateLoss(e)
		return e
	}
	if changeIndex, ok := t.findChange(e.Key); ok {
		*e = t.Changes[changeIndex].Next
	} else {
		t.err = cmp.Or(t.err, t.store.index.GetEntry(e.Key, e))
	}
	return e
}

// findChange returns the index of the last change that put has made to key. Most groups never need that, and build no map.
func (t *transaction) findChange(key string) (index int, ok bool) {
	pending := t.store.committer.pending
	for ; t.indexedCount < len(t.Changes); t.indexedCount++ {
		if change := &t.Changes[t.indexedCount]; !change.IsCopy {
			pending[change.Next.Key] = t.indexedCount
		}
	}
	index, ok = pending[key]
	return index, ok
}

// put replaces current, which must come from get, with next.
func (t *transaction) put(current *schema.Entry, next schema.Entry) {
	t.store.committer.recentChanges.addChange(xxh3.HashString(next.Key), t.Commit)
	t.changeBytes += max(estimateChangeBytes(current), estimateChangeBytes(&next))
	t.referenceBytes += keyindex.GetReferenceBytes(next.Key, current.Blobs) + keyindex.GetReferenceBytes(next.Key, next.Blobs)
	t.Changes = append(t.Changes, schema.Change{Previous: current.GetSummary(), Next: next})
}

// appendBody adds an extent to the frame.
func (t *transaction) appendBody(body, checksums []byte) replica.Location {
	location := replica.Location{File: t.Segment, Offset: t.Offset + int64(len(t.buffer))}
	t.buffer = append(append(t.buffer, body...), checksums...)
	return location
}

// updateKeys commits one decision for each of writes. If begin is set, it runs
// first and may refuse them all. Many blobs or a full disk can take several commits, and begin then runs in each.
func (s *Store) updateKeys(ctx context.Context, writes []record.KeyVersion, begin func(*transaction) error,
	decide func(t *transaction, index int, current *schema.Entry),
) error {
	if err := s.acquireReference(); err != nil {
		return err
	}
	defer s.releaseReference()
	p, err := s.index.PrefetchWrites(writes)
	if err != nil {
		return err
	}
	release := func(error) { keyindex.ReleaseEntries(p.Entries) }
	keyCount, nextIndex := int64(len(writes)), 0
	return s.commit(ctx, &commitRequest{cost: recordCost * keyCount, keyCount: keyCount, background: true, finish: release, decide: func(t *transaction) error {
		if begin != nil {
			if err := begin(t); err != nil {
				return err
			}
		}
		return t.decideEach(p, &nextIndex, len(writes), func(index int, current *schema.Entry) { decide(t, index, current) })
	}})
}
