package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
)

var errRecentlyWritten = fmt.Errorf("%w: the object was written in the last %v, possibly after the client checked it; retry the delete",
	quorum.ErrNoQuorum, quorum.RecentWriteAge)

var errWrittenAfterRequest = fmt.Errorf("%w: the object was written after the time in the request's signature, or up to %v before; "+
	"retry the delete, and check the client's clock", quorum.ErrNoQuorum, quorum.RecentWriteAge)

// maxRequestDelay is how long a signature is valid. An object with a later date than that has a wrong one.
const maxRequestDelay = 15 * time.Minute

// DeleteUnlessRecent deletes key for a client that checks its condition in an earlier request, and repeats
// that check before each retry. It returns ErrNoQuorum instead of deleting a write that may have followed the check.
// signedAt, unless zero, is when the client made the request, by its own clock. It exposes a delay on the way to this node.
func (c *Catalog) DeleteUnlessRecent(ctx context.Context, caller *Caller, bucket, key string, signedAt time.Time) error {
	if err := validateObjectKey(key); err != nil {
		return err
	}
	// The threshold is fixed, because the client's check ages while the write is retried.
	threshold := c.coordinator.GetRecentWriteThreshold()
	condition := &quorum.Condition{Check: func(current *record.Record) error {
		if !current.IsLive() {
			return nil
		} else if current.Version.Time > threshold {
			return errRecentlyWritten
		}
		_, object, err := DecodeObject(current)
		if lead := object.GetCommitTime().Sub(signedAt); err == nil && lead > -quorum.RecentWriteAge && lead <= maxRequestDelay {
			return errWrittenAfterRequest
		}
		return nil
	}}
	plan := newObjectPlan(key, condition)
	plan.needed, plan.ignoresMark = permissionDelete.on(key), true
	write, err := c.beginWrite(ctx, caller, bucket, plan)
	if err == nil {
		err = write.commit(ctx, nil, newItem(record.Record{Tombstone: true}))
	}
	switch {
	case errors.Is(err, quorum.ErrDamaged): // Only a plain write replaces a record that damage leaves undecided.
		return c.DeleteObjects(ctx, caller, bucket, []string{key})
	case errors.Is(err, quorum.ErrConflict): // A request without a condition cannot get 409.
		return errRecentlyWritten
	default:
		return err
	}
}
