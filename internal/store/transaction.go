package store

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// transaction collects the decisions of one group. Each request sees those of
// the requests before it.
type transaction struct {
	frame
	store            *Store
	group            *commitGroupState
	state            memberState
	voting, diskFull bool
	// buffer has room for the frame header, and then the bodies.
	buffer []byte
	// mustLog writes a frame with the state even if nothing changed.
	mustLog      bool
	afterPublish []func() error
	// err is the first failed lookup, which abandons the whole group.
	err error
}

func (s *Store) beginTransaction() *transaction {
	c, m := &s.committer, s.membership.Load()
	c.groupCount++
	group := &commitGroupState{number: c.groupCount, finished: make(chan struct{})}
	s.activeGroup.Store(group)
	return &transaction{
		frame: frame{commit: s.contents.Load().position.commit + 1, segment: c.segment, offset: c.offset, changes: c.changes},
		store: s, group: group, state: m.memberState, voting: m.voting, diskFull: s.directory.IsFull(),
		buffer: append(c.buffer, make([]byte, frameHeaderSize)...),
	}
}

// finish releases the prepares that wait for the transaction, and keeps its buffers
// for the next one.
func (t *transaction) finish() {
	t.store.activeGroup.Store(nil)
	close(t.group.finished)
	c := &t.store.committer
	for index := range t.changes {
		delete(c.pending, t.changes[index].next.Key)
	}
	clear(t.changes)
	c.buffer, c.changes = t.buffer[:0], t.changes[:0]
}

// getChangeSlots returns two elements of lastChange in one cache line. As in a
// Bloom filter, the key can have changed only if both have.
func (c *committer) getChangeSlots(key string) (first, second *uint64) {
	hash := xxh3.HashString(key)
	line := &c.lastChange[hash>>8%uint64(len(c.lastChange))]
	return &line[hash&3], &line[4+hash>>2&3]
}

// get returns the current state of a prefetched key. It repeats the lookup only
// if a key with the same hash has changed since.
func (t *transaction) get(p prefetch, index int) *entry {
	c, e := &t.store.committer, &p.entries[index]
	if first, second := c.getChangeSlots(e.Key); min(*first, *second) <= p.commit {
		t.store.updateLoss(e)
		return e
	}
	if changeIndex, ok := c.pending[e.Key]; ok {
		*e = t.changes[changeIndex].next
	} else {
		t.err = cmp.Or(t.err, t.store.index.getEntry(e.Key, e))
	}
	return e
}

// put replaces current, which must come from get, with next.
func (t *transaction) put(current *entry, next entry) {
	c := &t.store.committer
	first, second := c.getChangeSlots(next.Key)
	*first, *second, c.pending[next.Key] = t.commit, t.commit, len(t.changes)
	t.changes = append(t.changes, change{previous: current.getFootprint(), next: next})
}

// appendBody adds an extent to the frame.
func (t *transaction) appendBody(body, checksums []byte) replica.Location {
	location := replica.Location{File: t.segment, Offset: t.offset + int64(len(t.buffer))}
	t.buffer = append(append(t.buffer, body...), checksums...)
	return location
}

// updateKeys commits one decision for each of writes. If begin is set, it runs
// first and may refuse them all.
func (s *Store) updateKeys(ctx context.Context, writes []record.KeyVersion, begin func(*transaction) error,
	decide func(t *transaction, index int, current *entry),
) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	p, err := s.prefetchWrites(writes)
	if err != nil {
		return err
	}
	return s.commit(ctx, &commitRequest{cost: recordCost * int64(len(writes)), background: true, decide: func(t *transaction) error {
		if begin != nil {
			if err := begin(t); err != nil {
				return err
			}
		}
		for index := range writes {
			decide(t, index, t.get(p, index))
		}
		return nil
	}})
}
