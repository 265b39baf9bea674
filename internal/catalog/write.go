package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// writePlan describes a write in a bucket.
type writePlan struct {
	needed       permission
	keySelectors []keySelector
	readKeys     []string
	// condition, unless nil, applies to the only write key.
	condition *quorum.Condition
	// isChecked makes a write with a condition a quorum.CheckedWrite.
	isChecked bool
	// ignoresMark is for a write that can only make the bucket emptier. Any other cancels
	// a mark, so that the last write of a failed DeleteBucket cannot undo it.
	ignoresMark bool
	// writesObjects means that the write keys are those of objects, which may be versioned.
	writesObjects bool
}

// authorizedWrite is a write in a bucket. One with content takes three steps:
//
//  1. Authorize, so that no content is received for a write that would be refused.
//  2. Receive or copy the content.
//  3. Propose and commit. The proposal authorizes the write again. A version from before step 2 would lose to the writes
//     that were acknowledged meanwhile.
//
// Any other write needs only step 3.
type authorizedWrite struct {
	writePlan
	catalog *Catalog
	caller  *Caller
	pending authorization

	// Each query sets these. values starts with those of readKeys, and the bucket's follows.
	writeKeys   []string
	values      []quorum.Value
	bucket      bucketState
	isOverwrite bool
	// quorumWrite is nil until propose has succeeded.
	quorumWrite
	hadLateRelease bool
	// isVersioned is a guess until a query has verified it. version is nil unless that is set and there is one write key.
	isVersioned bool
	version     *newVersion
}

// quorumWrite is a plain or a conditional write between its first query and its commit.
type quorumWrite interface {
	IsExpired() bool
	GetWallTime() time.Time
	GetReplacedWriteTime() time.Time
	GetForgottenDeleteTime() time.Time
	SetMetadataUpdate(update func() []byte)
	RequireUnversioned(bucket quorum.UnversionedBucket)
	GetRefusal() error
	AbandonIfOvertaken(mayHaveTimedOutBefore func(time.Time) bool, requestStart time.Time, dependency record.Version)
	Commit(ctx context.Context, guard *record.KeyVersion, items []replica.Item) error
}

// getTimestamp returns the time of the write at the precision that records keep.
func (w *authorizedWrite) getTimestamp() time.Time {
	return time.Unix(w.GetWallTime().Unix(), 0).UTC()
}

// authorizeLocally refuses what no stored state could allow. It needs no round trip once the node knows the access key.
func (c *Catalog) authorizeLocally(ctx context.Context, caller *Caller, bucket string, plan writePlan) (*authorizedWrite, error) {
	caller = newQuorumCaller(caller)
	pending, err := c.beginAuthorization(ctx, caller, bucket, plan.needed)
	if err != nil {
		return nil, err
	}
	isVersioned := plan.writesObjects && c.guessVersioning(pending.bucketKey)
	return &authorizedWrite{writePlan: plan, catalog: c, caller: caller, pending: pending, isVersioned: isVersioned}, nil
}

// authorizeWrite authorizes a write at quorum and reads its read keys, in one round trip that proposes nothing. It then
// returns the error of plan.condition, if the query shows that to be the answer.
func (c *Catalog) authorizeWrite(ctx context.Context, caller *Caller, bucket string, plan writePlan) (*authorizedWrite, error) {
	w, err := c.authorizeLocally(ctx, caller, bucket, plan)
	if err != nil {
		return nil, err
	}
	query, err := w.queryAndAuthorize(ctx, false)
	if err != nil {
		return nil, err
	}
	return w, w.confirmRefusal(ctx, query, query.GetRefusal())
}

// beginWrite authorizes a write, proposes versions for its write keys and reads its read keys, in one round trip.
func (c *Catalog) beginWrite(ctx context.Context, caller *Caller, bucket string, plan writePlan) (*authorizedWrite, error) {
	w, err := c.authorizeLocally(ctx, caller, bucket, plan)
	if err != nil {
		return nil, err
	}
	return w, w.propose(ctx)
}

// propose gives the write versions above those of all writes acknowledged so far, unless it has some that have not expired.
// The commit must follow at once. A write that has queried before does not move into a re-created bucket.
func (w *authorizedWrite) propose(ctx context.Context) error {
	if w.quorumWrite != nil && !w.IsExpired() {
		return nil
	}
	if err := w.catalog.checkKeyExpiry(w.pending.accessKey); err != nil {
		return err
	}
	hasQueried, generation := w.hasQueried(), w.bucket.generation
	query, err := w.queryAndAuthorize(ctx, true)
	if err != nil {
		return err
	} else if hasQueried && w.bucket.generation != generation {
		return ErrNoSuchBucket
	}
	if w.caller.Handoff != nil {
		if query, err = w.enableHandoff(ctx, query); err != nil {
			return err
		}
	}
	var bucketVersion record.Version
	if w.bucket.generation > 1 {
		bucketVersion = w.bucket.writeVersion // The keys of an earlier generation may have been deleted with it.
	}
	if w.quorumWrite = query; w.writesObjects && !w.isVersioned {
		w.RequireUnversioned(describeUnversioned(w.pending.bucketKey))
	}
	w.AbandonIfOvertaken(w.caller.MayHaveTimedOutBefore, w.caller.StartTime, bucketVersion)
	if w.bucket.phase != phaseDeleting || w.ignoresMark {
		return nil
	}
	return w.catalog.cancelBucketDeletion(ctx, w.caller, w.pending.bucket, w.bucket.generation)
}

func (w *authorizedWrite) hasQueried() bool { return w.values != nil }

func (w *authorizedWrite) getBucketValue() *quorum.Value { return &w.values[len(w.readKeys)] }

// queryAndAuthorize asks a majority. Only with isProposal may its result be committed.
func (w *authorizedWrite) queryAndAuthorize(ctx context.Context, isProposal bool) (query quorumWrite, err error) {
	err = retryWhileBucketChanges(func() (err error) {
		w.writeKeys = make([]string, len(w.keySelectors))
		for index, selectKey := range w.keySelectors {
			w.writeKeys[index] = selectKey(w.pending.scope)
		}
		readKeys := w.pending.appendKeys(append(make([]string, 0, usualReadKeyCount), w.readKeys...))
		if query, err = w.runQuery(ctx, readKeys, isProposal); err != nil {
			w.catalog.refreshKnown(w.pending.bucketKey) // The cause may be a damaged record in a wrong scope.
			return err
		}
		switch w.bucket, err = w.catalog.decide(&w.pending, w.values[len(w.readKeys):], false); {
		case err != nil || !w.writesObjects:
			return err
		case w.bucket.versioning == versioningStarted:
			return w.catalog.advanceVersioning(ctx, new(Caller), w.pending.bucket, w.bucket)
		case w.bucket.isVersioned() != w.isVersioned:
			w.isVersioned = !w.isVersioned
			return errBucketChanged
		default:
			return nil
		}
	})
	return query, err
}

func (w *authorizedWrite) runQuery(ctx context.Context, readKeys []string, isProposal bool) (quorumWrite, error) {
	coordinator := w.catalog.coordinator
	if w.version = nil; w.isVersioned && len(w.writeKeys) == 1 {
		return w.beginVersionedWrite(ctx, readKeys, isProposal)
	} else if w.condition != nil && !w.isChecked {
		condition := *w.condition
		condition.IsSlow = !isProposal
		write, err := coordinator.BeginConditionalWrite(ctx, w.writeKeys[0], readKeys, condition)
		if err != nil {
			return nil, err
		}
		write.IsDisconnected = w.caller.IsDisconnected
		w.values, w.isOverwrite = write.Values, write.HasFoundLiveRecord
		return write, nil
	}
	var proposedKeys []string
	if isProposal && !w.isVersioned { // addMarkers proposes by itself.
		proposedKeys = w.writeKeys
	}
	write, err := coordinator.BeginWrite(ctx, proposedKeys, readKeys)
	if err != nil {
		return nil, err
	}
	write.IsDisconnected = w.caller.IsDisconnected
	w.values, w.isOverwrite = write.Values, write.HasFoundLiveRecord
	if w.isChecked {
		return quorum.CheckedWrite{Write: write, Condition: *w.condition}, nil
	}
	return write, nil
}

// explainContentFailure returns contentError, unless the write has not queried and a query finds no majority. With
// authorizeWrite, that failure would have come first.
func (w *authorizedWrite) explainContentFailure(ctx context.Context, contentError error) error {
	if !w.hasQueried() && ctx.Err() == nil {
		if _, err := w.catalog.readRecords(ctx, w.pending.bucketKey); errors.Is(err, quorum.ErrNoQuorum) && ctx.Err() == nil {
			return err
		}
	}
	return contentError
}

// commit stores one item for each write key, in the same order, and sets their keys.
func (w *authorizedWrite) commit(ctx context.Context, guard *record.KeyVersion, items ...replica.Item) error {
	for index := range items {
		items[index].Key = w.writeKeys[index]
	}
	if w.version != nil {
		return w.confirmRefusal(ctx, w.quorumWrite, w.commitVersion(ctx, guard, items))
	}
	return w.confirmRefusal(ctx, w.quorumWrite, w.Commit(ctx, guard, items))
}

// confirmRefusal returns result, but a failed condition only once no DeleteBucket can miss the object that it reports.
func (w *authorizedWrite) confirmRefusal(ctx context.Context, query quorumWrite, result error) error {
	if !errors.Is(result, ErrPreconditionFailed) {
		return result
	}
	if write, isConditional := query.(*quorum.ConditionalWrite); isConditional && w.bucket.phase == phaseActive && write.IsRefusedBeside(w.getBucketValue()) {
		return result
	}
	return cmp.Or(w.catalog.cancelBucketDeletion(ctx, new(Caller), w.pending.bucket, w.bucket.generation), result)
}

// commitObject returns nil only if no DeleteBucket can miss the object.
func (w *authorizedWrite) commitObject(ctx context.Context, item replica.Item) error {
	if w.caller.IsOverwrite != nil {
		*w.caller.IsOverwrite = w.isOverwrite
	}
	guard := w.getBucketValue().KeyVersion()
	if err := w.commit(ctx, &guard, item); !errors.Is(err, quorum.ErrGuardOutdated) {
		return err
	}
	return w.protectObject(ctx)
}

// errBucketDeletedDuringWrite is not ErrNoSuchBucket, which says that a write had no
// effect: a read that began before the deletion may have seen the object. No later one
// can, because its scope is obsolete.
var errBucketDeletedDuringWrite = fmt.Errorf("%w: the bucket was deleted during the write", quorum.ErrNoQuorum)

// protectObject keeps the bucket of a committed object. Readers may have seen that
// object, so a disconnect of the client does not stop this.
func (w *authorizedWrite) protectObject(ctx context.Context) error {
	err := w.catalog.cancelBucketDeletion(context.WithoutCancel(ctx), new(Caller), w.pending.bucket, w.bucket.generation)
	if errors.Is(err, ErrNoSuchBucket) {
		return errBucketDeletedDuringWrite
	}
	return err
}

// writeRecords writes records in one request, without authorization. Those without a
// version are stamped. Of caller it uses only IsDisconnected.
func (c *Catalog) writeRecords(ctx context.Context, caller *Caller, records ...record.Record) error {
	var writeKeys []string
	items := make([]replica.Item, len(records))
	for index, written := range records {
		items[index] = newItem(written)
		if written.Version.IsZero() {
			writeKeys = append(writeKeys, written.Key)
		}
	}
	write, err := c.coordinator.BeginWrite(ctx, writeKeys, nil)
	if err != nil {
		return err
	}
	write.IsDisconnected = caller.IsDisconnected
	return write.Commit(ctx, nil, items)
}

// outcomeDeleted makes the version of a tombstone from that of the record that it deletes.
const outcomeDeleted = 1

// deleteVersions deletes exactly these versions, in key spaces without promises: any
// later write to one of the keys survives, even if it is concurrent.
func (c *Catalog) deleteVersions(ctx context.Context, caller *Caller, records ...record.Record) error {
	for batch := range slices.Chunk(records, batchSize) {
		tombstones := make([]record.Record, len(batch))
		for index, deleted := range batch {
			version := deleted.Version.WithOutcome(outcomeDeleted)
			tombstones[index] = record.Record{Key: deleted.Key, Version: version, Tombstone: true}
		}
		if err := c.writeRecords(ctx, caller, tombstones...); err != nil {
			return err
		}
	}
	return nil
}

func newItem(written record.Record) replica.Item {
	return replica.Item{Entry: replica.Entry{Record: written}}
}
