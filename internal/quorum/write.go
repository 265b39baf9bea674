package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// writeLifetime keeps a write well inside the grace period after which
	// tombstone collection fences its epoch.
	writeLifetime = time.Second
	// blobCopyTimeout bounds copying blobs to complete a majority.
	blobCopyTimeout = 15 * time.Minute
)

// Write is a write whose version query is done.
type Write struct {
	// Values are those of the read keys.
	Values []Value

	coordinator *Coordinator
	origin      replica.Origin
	floor       uint64
	started     time.Time
}

// BeginWrite asks a majority for the versions of writeKeys, and reads readKeys
// at quorum, in one round trip.
func (c *Coordinator) BeginWrite(ctx context.Context, writeKeys, readKeys []string) (*Write, error) {
	w := &Write{coordinator: c, origin: c.cluster.CaptureOrigin(), started: time.Now()}
	keys := slices.Concat(writeKeys, readKeys)
	values := make([]Value, len(keys))
	floor, _, err := c.read(ctx, keys, values, readOptions{writeKeyCount: len(writeKeys)})
	if err != nil {
		return nil, err
	}
	w.floor, w.Values = floor, values[len(writeKeys):]
	return w, nil
}

// IsExpired reports whether w is old enough to risk being fenced. Begin again
// in that case, but only before the first Commit.
func (w *Write) IsExpired() bool { return time.Since(w.started) > writeLifetime }

// Commit stores items, whose keys are among the write keys, durably on a
// majority. It stamps each item that has the zero Version, in place, so a
// repeated Commit resends the same versions: a write that may have been stored
// anywhere must never get a second one. Bodies must not change afterwards,
// since slower members still receive them.
//
// It returns ErrGuardFailed if too many members hold a version of the guard's
// key above the guard's.
func (w *Write) Commit(ctx context.Context, guard *record.KeyVersion, items []replica.Item) error {
	c := w.coordinator
	for index := range items {
		if items[index].Version.IsZero() {
			items[index].Version = c.clock.stamp(w.floor)
		}
	}
	request := &replica.ApplyRequest{Origin: w.origin, Items: slices.Clone(items)}
	if guard != nil {
		request.Guard = new(*guard)
	}
	err := c.replicateCombined(ctx, request)
	switch {
	case errors.Is(err, replica.ErrFenced):
		return fmt.Errorf("%w: the write was delayed past a tombstone collection", ErrNoQuorum)
	case errors.Is(err, ErrDamaged):
		// A retry is stamped above the damaged version, and succeeds.
		return fmt.Errorf("%w: a node holds a newer version that is damaged", ErrNoQuorum)
	default:
		return err
	}
}

// errBlobsMissing means that a member would acknowledge if it had the blobs.
var errBlobsMissing = fmt.Errorf("%w: too few nodes hold the content", ErrNoQuorum)

// replicate sends request to all members and waits for a majority. It copies
// blobs only if the majority depends on that.
func (c *Coordinator) replicate(ctx context.Context, request *replica.ApplyRequest) error {
	err := c.applyToMajority(ctx, transferTimeout, func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
		return target.Apply(ctx, request)
	})
	if !errors.Is(err, errBlobsMissing) {
		return err
	}
	sources := append([]replica.Replica{c.cluster.Local}, c.cluster.Replicas...)
	return c.applyToMajority(ctx, blobCopyTimeout, func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
		return replica.ApplyWithBlobs(ctx, target, request, sources)
	})
}

func (c *Coordinator) applyToMajority(
	ctx context.Context, timeout time.Duration,
	apply func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error),
) error {
	p := newPoll(c.lifetime, c, c.getMembers(), timeout, func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
		reply, err := apply(ctx, target)
		if err != nil {
			return nil, err
		}
		return reply, checkResults(reply.Results)
	})
	defer p.release()
	// ctx cancels the calls only until a majority has answered.
	defer context.AfterFunc(ctx, p.cancel)()
	for p.askAll(); p.voters.count() < c.majority; p.receive(nil) {
		if !p.isOpen() || (p.voters|p.pending).count() < c.majority {
			return p.explainFailure(p.voters.count(),
				ErrGuardFailed, errBlobsMissing, replica.ErrFenced, ErrDiskFull, ErrOverloaded, ErrDamaged)
		}
	}
	return nil
}

// checkResults returns nil if results acknowledge every item.
func checkResults(results []replica.ApplyResult) error {
	for _, result := range results {
		switch result.Outcome {
		case replica.Stored:
		case replica.BlobsMissing:
			return errBlobsMissing
		default:
			return replica.ErrDamaged
		}
	}
	return nil
}
