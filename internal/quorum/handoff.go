package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// SentWrite is what a member needs to continue a plain write that another one has begun.
type SentWrite struct {
	// First and Last are the lowest and the highest version under which the write may be stored, or zero.
	First, Last record.Version
	// Origin names the coordinator and the epoch of the first attempt. A purge that could hide the write's effect fences it.
	Origin replica.Origin
	// VersionIDs has all of those versions if the bucket is versioned. IsFinal, which is not coded, means that
	// they are too many, so that no other member may continue.
	VersionIDs []record.Version
	IsFinal    bool
}

// Code implements wire.Message.
func (s *SentWrite) Code(c *wire.Codec) {
	s.First.Code(c)
	s.Last.Code(c)
	s.Origin.Code(c)
	wire.Slice(c, &s.VersionIDs)
}

// HandoffWrite is a plain write of one key that takes effect at most once, although several members may attempt it in turn.
// A later attempt is the retry that the first member would have made. See journal/gateway-writes.md.
type HandoffWrite struct {
	*Write
	// Previous is the last argument of a successful Release in the earlier attempts, whose further calls must all fail.
	Previous SentWrite
	// Release replaces IsDisconnected. It gets the state that holds once the next version is sent, which its error prevents.
	Release func(SentWrite) error
}

// Commit is Write.Commit for one item in a key space with promises.
func (w HandoffWrite) Commit(ctx context.Context, guard *record.KeyVersion, items []replica.Item) error {
	if len(items) != 1 || w.findOperation(items[0].Key, 0) != &w.operations[0] || !record.HasPromises(items[0].Key) {
		return fmt.Errorf("a handoff needs one item with key %q, in a key space with promises", w.keys[0])
	}
	w.IsDisconnected = nil
	o := &operation{
		Operation: w.operations[0], pendingCommit: &w.pendingCommit, own: items[0], guard: guard,
		deadline: time.Now().Add(operationTimeout), release: w.Release,
	}
	if !w.Previous.First.IsZero() {
		w.coordinator.cluster.Local.ObserveClock(w.Previous.Last.Time)
		o.AdoptSent(w.Previous.First, w.Previous.Last)
		o.origin = w.Previous.Origin
		_, err := o.run(ctx, nil)
		return explainWriteFailure(err)
	}
	started := time.Now()
	err := o.send(ctx, nil)
	if errors.Is(err, errDenied) {
		o.deadline = time.Now().Add(operationTimeout)
		_, err = o.retry(ctx, time.Since(started))
	}
	return explainWriteFailure(err)
}
