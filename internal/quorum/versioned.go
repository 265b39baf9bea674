package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// This file has the steps by which a conditional write becomes a write in a versioned bucket. The rules V1 to V16 are
// those of journal/versioning-model.md.

const (
	// maxHistoryRequestBytes bounds the records of one request, with the bodies that its receivers copy.
	maxHistoryRequestBytes = 4 << 20
	// maxCopiedBodyBytes is the largest body that a member usually copies between siblings.
	maxCopiedBodyBytes = 16 << 10
)

// errVersioningEnabled stops an unversioned write that needs a new version.
var errVersioningEnabled = fmt.Errorf("%w: versioning was enabled during the write", ErrNoQuorum)

// UnversionedBucket is the bucket of a write that must not get a new version once that bucket is versioned (V15).
type UnversionedBucket struct {
	Key         string
	IsVersioned func(bucket *record.Record) bool
}

// RequireUnversioned makes each later proposal of the write read bucket, and fail with ErrNoQuorum if that is versioned.
func (p *pendingCommit) RequireUnversioned(bucket UnversionedBucket) { p.unversioned = bucket }

// appendKey appends the key that isVersionedIn needs, unless b is zero.
func (b UnversionedBucket) appendKey(keys []string) []string {
	if b.Key == "" {
		return keys
	}
	return append(keys, b.Key)
}

// isVersionedIn takes the values for a result of appendKey.
func (b UnversionedBucket) isVersionedIn(values []Value) bool {
	return b.Key != "" && b.IsVersioned(&values[len(values)-1].Record)
}

// Versioning describes one write in a versioned bucket.
type Versioning struct {
	// Start exceeds the version of every unversioned write in the bucket.
	Start record.Version
	// Build completes own, the successor of the committed base. own has its version and a lineage of its own. It may omit
	// a body that its key or its sibling has. With archivesBase, base is committed in the history first. Build runs for
	// each send, after the condition has passed on base, and must not block.
	Build func(own *replica.Item, base *record.Record) (archivesBase bool)
	// IsRefusable means that the client may get a refusal after a send, so the record is provisional.
	IsRefusable bool
	// IsEdit means that the write never archives its base. It can then build on a record that a majority has stored,
	// although no copy is intact.
	IsEdit bool
}

// acceptDamage makes base count as committed if v, which may be nil, allows that.
func (v *Versioning) acceptDamage(base *Value) {
	if v != nil && v.IsEdit && base.certainty == register.Undecided && base.stored != nil && base.stored.Version == base.highest && base.Version == base.highest {
		base.certainty = register.Committed
	}
}

// needsReproposal reports whether base must be committed under the prepared version before a write can build on it. That
// applies to one that is not committed (V2), and to an object to archive that an unversioned write could still replace (V16).
func (v *Versioning) needsReproposal(base *Value) bool {
	return base.certainty != register.Committed || !v.IsEdit && base.IsLive() && !base.IsVersionedWrite() && base.Version.Less(v.Start)
}

// build returns the record of the operation's next send, and the history records that must be committed before it (V1, V8).
func (o *operation) build(base *record.Record) (own replica.Item, history []replica.Item) {
	own = o.own
	own.Version, own.Lineage = o.Proposal.Version, base.GetLineage().WithApplied(o.Proposal.Version)
	own.Lineage.IsVersioned, own.Provisional = true, o.versioning.IsRefusable
	history = appendPendingItems(nil, base)
	if o.versioning.Build(&own, base) {
		history = append(history, replica.Item{Entry: replica.Entry{Record: base.NewArchive(own.Version)}})
	}
	return own, history
}

func appendPendingItems(items []replica.Item, committed *record.Record) []replica.Item {
	for _, pending := range committed.GetPendingRecords() {
		items = append(items, replica.Item{Entry: replica.Entry{Record: pending}})
	}
	return items
}

// advanceVersioned is the step register.Send. On success it sets base to the committed record.
func (o *operation) advanceVersioned(ctx context.Context, base *Value) (isFinished bool, err error) {
	c := o.coordinator
	// The fastest majority may keep including a member that answers queries, but is slow to store.
	if !o.reproposed.IsZero() && base.Version == o.reproposed {
		base.certainty = register.Committed
	}
	if o.Proposal.Version.Less(o.versioning.Start) {
		c.cluster.Local.ObserveClock(o.versioning.Start.Time)
		return false, nil
	} else if o.versioning.needsReproposal(base) {
		if time.Now().After(o.deadline) {
			return false, errDenied
		}
		c.counters.reproposals.Add(1)
		if err = o.reproposeBase(ctx, base); err == nil {
			o.reproposed = o.Proposal.Version
		}
		return false, err
	}
	if err := o.checkClient(ctx); err != nil {
		return false, err
	}
	if err := o.releaseVersionID(o.Proposal.Version); err != nil {
		return false, err
	}
	own, history := o.build(&base.Record)
	if err := cmp.Or(c.commitVersions(ctx, o.origin, nil, history)...); err != nil {
		return false, err
	}
	o.BeginSend(own.Record, &base.Record)
	err = c.commitVersions(ctx, o.origin, o.guard, []replica.Item{own})[0]
	if isFinished = err == nil || errors.Is(err, ErrGuardOutdated); isFinished {
		base.setCommitted(&own, false)
	}
	return isFinished, err
}

// commitVersions is replicate for items that may omit their bodies. It sends a body only if the majority needs that (V5).
func (c *Coordinator) commitVersions(ctx context.Context, origin replica.Origin, guard *record.KeyVersion, items []replica.Item) (results []error) {
	for start, end := 0, 0; end < len(items); start = end {
		for size := 0; end < len(items) && size < maxHistoryRequestBytes; end++ {
			if item := &items[end]; len(items) > 1 {
				if size += wire.MeasureEncoding(&item.Record); item.BodySize() <= maxCopiedBodyBytes {
					size += int(item.BodySize())
				}
			}
		}
		results = append(results, c.replicateCombined(ctx, newApplyRequest(origin, guard, items[start:end]...))...)
	}
	var transfers errgroup.Group
	transfers.SetLimit(maxParallelWriteBacks)
	for index, result := range results {
		if errors.Is(result, errBlobsMissing) && items[index].IsBodyOmitted() {
			transfers.Go(func() error {
				results[index] = c.commitWithBody(ctx, newApplyRequest(origin, guard, items[index]))
				return nil
			})
		}
	}
	_ = transfers.Wait() // The errors are in results.
	return results
}

// commitWithBody commits the only item of request with the body that its key or its sibling has on some member.
func (c *Coordinator) commitWithBody(ctx context.Context, request *replica.ApplyRequest) error {
	item := &request.Items[0]
	q := &query{values: make([]Value, 2)}
	if err := c.runQuery(q, []string{item.GetSiblingKey(), item.Key}); err != nil {
		return err
	}
	index := slices.IndexFunc(q.values, func(source Value) bool {
		return source.IsLive() && source.Holders != 0 && source.GetContentVersion() == item.GetContentVersion()
	})
	if index < 0 {
		return ErrBodyGone
	}
	return c.writeBackWindows.runInWindow(ctx, &item.Record, func() (err error) {
		if item.Body, err = c.content.ReadWholeBody(ctx, &q.values[index].Handle); err != nil {
			return err
		}
		request.WriteBack = true
		return c.commitItem(ctx, request)
	})
}

// ClockReading has the clocks of a majority, and advances with this member's monotonic clock.
type ClockReading struct {
	times    members.WallTimes
	readTime time.Time
}

// ReadClocks costs a round trip to a majority.
func (c *Coordinator) ReadClocks(ctx context.Context) (ClockReading, error) {
	times, err := c.members.ReadWallTimes(ctx)
	return ClockReading{times, time.Now()}, err
}

// GetClocks returns the clocks of the write's first query.
func (p *pendingCommit) GetClocks() ClockReading { return ClockReading{p.wallTimes, p.queried} }

// GetMedian returns a time that no single slow clock makes early.
func (r ClockReading) GetMedian() time.Time { return r.advanceTime(r.times.UpperMedian) }

// GetEarliest returns a time that has passed, unless the clocks of a majority are wrong.
func (r ClockReading) GetEarliest() time.Time { return r.advanceTime(r.times.Earliest) }

// GetLatest returns a time that has not passed, unless the clocks of a majority are wrong.
func (r ClockReading) GetLatest() time.Time { return r.advanceTime(r.times.Latest) }

func (r ClockReading) advanceTime(microseconds int64) time.Time {
	return time.UnixMicro(microseconds).Add(time.Since(r.readTime))
}

// ReadLowestWallTime returns a time that has passed, unless the clocks of a majority are fast (V10).
func (c *Coordinator) ReadLowestWallTime(ctx context.Context) (time.Time, error) {
	return c.members.ReadLowestWallTime(ctx)
}
