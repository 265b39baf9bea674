package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// maxParallelDeletes bounds the writes that one DeleteObjectsIf runs at once.
const maxParallelDeletes = 64

// DeleteObjects deletes keys in one write, which is authorized once, so that a refusal leaves all of them.
// An absent key gets a tombstone too, so that it supersedes any unfinished PUT.
func (c *Catalog) DeleteObjects(ctx context.Context, caller *Caller, bucket string, keys []string) error {
	if err := validateDeletedKeys(keys); err != nil {
		return err
	}
	_, err := c.deleteKeys(ctx, caller, bucket, slices.Compact(slices.Sorted(slices.Values(keys))), Condition{}, false)
	return err
}

func validateDeletedKeys(keys []string) error {
	if len(keys) > batchSize {
		return fmt.Errorf("%w: %d keys to delete; the limit is %d", ErrInvalidRequest, len(keys), batchSize)
	}
	for _, key := range keys {
		if err := validateObjectKey(key); err != nil {
			return err
		}
	}
	return nil
}

// waitForMassDelete lets tile reads go before a client's delete of keyCount keys.
func (c *Catalog) waitForMassDelete(ctx context.Context, caller *Caller, keyCount int) error {
	if keyCount < scheduler.MinMassDeleteKeys {
		return nil
	}
	c.coordinator.GetScheduler().PaceDeletes(ctx, keyCount)
	return c.coordinator.WaitForScheduler(caller.labelContext(ctx), scheduler.ClassMassDelete, scheduler.Cost{Records: keyCount})
}

// deleteKeys deletes distinct keys in one write. condition must be zero unless there is one key.
// Without keys it only authorizes the caller. In a versioned bucket, it returns the new marker of each key,
// which would be the wrong effect with namesNullVersion.
func (c *Catalog) deleteKeys(
	ctx context.Context, caller *Caller, bucket string, keys []string, condition Condition, namesNullVersion bool,
) (markers []VersionID, err error) {
	for _, key := range keys {
		if err := c.CheckDeleteRight(ctx, caller, bucket, key); err != nil {
			return nil, err
		}
	}
	if err := c.waitForMassDelete(ctx, caller, len(keys)); err != nil {
		return nil, err
	}
	plan := writePlan{needed: permissionDelete.anywhere(), condition: condition.convert(), ignoresMark: condition.isZero(), writesObjects: true}
	tombstones := make([]replica.Item, len(keys))
	for index, key := range keys {
		plan.keySelectors = append(plan.keySelectors, selectObjectKey(key))
		tombstones[index] = newItem(record.Record{Tombstone: true})
	}
	write, err := c.authorizeLocally(ctx, caller, bucket, plan)
	if err != nil {
		return nil, err
	}
	err = repeatAfterLateRelease(func() (err error) {
		switch err := write.propose(ctx); {
		case err != nil || len(keys) == 0:
			return err
		case write.isVersioned && namesNullVersion:
			return errBucketContended
		}
		if write.isVersioned && len(keys) > 1 {
			markers, err = write.addMarkers(ctx)
			return err
		}
		if err = write.commit(ctx, nil, tombstones...); err == nil && write.isVersioned {
			markers = []VersionID{write.getMarkerID()}
		}
		return err
	})
	return markers, err
}

// DeleteObjectsIf deletes each key or version whose condition holds, and returns the result of each.
// The keys without a condition or version share one result. A failure that is not specific to a key,
// such as a denial or the lack of a majority, is the result of all keys that have not been
// started. It is returned as err only if it describes every key: a refusal as err means that
// no key is ever deleted.
func (c *Catalog) DeleteObjectsIf(
	ctx context.Context, caller *Caller, bucket string, deletes []ConditionalDelete,
) (results []error, err error) {
	keys := make([]string, len(deletes))
	var currentIndexes, versionIndexes []int
	for index, deleted := range deletes {
		if keys[index] = deleted.Key; deleted.Version.IsZero() {
			currentIndexes = append(currentIndexes, index)
		} else {
			versionIndexes = append(versionIndexes, index)
		}
	}
	if err := validateDeletedKeys(keys); err != nil {
		return nil, err
	}
	caller, results = newConcurrentCaller(caller), make([]error, len(deletes))
	if len(versionIndexes) > 0 {
		nullIndexes, err := c.deleteByID(ctx, caller, bucket, deletes, versionIndexes, results)
		if err != nil {
			return nil, err
		} else if currentIndexes = append(currentIndexes, nullIndexes...); len(currentIndexes) == 0 {
			return results, nil
		}
		versionIndexes = versionIndexes[len(nullIndexes):]
	}
	if failure := c.deleteCurrent(ctx, caller, bucket, deletes, currentIndexes, results); len(versionIndexes) == 0 && failure != nil {
		return nil, failure
	}
	return results, nil
}

// deleteByID runs those of deletes at indexes, which have version IDs. It returns those that name the current object of an
// unversioned bucket instead.
func (c *Catalog) deleteByID(
	ctx context.Context, caller *Caller, bucket string, deletes []ConditionalDelete, indexes []int, results []error,
) (nullIndexes []int, err error) {
	result, err := c.readForVersionChange(ctx, caller, bucket, permissionAnyDelete.anywhere())
	if err != nil {
		return nil, err
	} else if result.bucket.isVersioned() {
		return nil, c.removeVersions(ctx, caller, bucket, result, deletes, indexes, results)
	}
	for _, index := range indexes {
		if results[index] = c.CheckDeleteRight(ctx, caller, bucket, deletes[index].Key); results[index] == nil && deletes[index].Version == NullVersion {
			nullIndexes = append(nullIndexes, index)
		}
	}
	return nullIndexes, nil
}

// deleteCurrent runs those of deletes at indexes as deletes of their keys, and sets their results. It returns an error
// if that describes them all.
func (c *Catalog) deleteCurrent(ctx context.Context, caller *Caller, bucket string, deletes []ConditionalDelete, indexes []int, results []error) error {
	var plainKeys []string
	for _, index := range indexes {
		if deletes[index].Condition.isZero() {
			plainKeys = append(plainKeys, deletes[index].Key)
		}
	}
	slices.Sort(plainKeys)
	plainKeys = slices.Compact(plainKeys)
	namesNullVersion := slices.ContainsFunc(indexes, func(index int) bool { return deletes[index].Version == NullVersion })
	var group deleteGroup
	group.SetLimit(maxParallelDeletes)
	var plainResult error
	var plainMarkers []VersionID
	if len(plainKeys) > 0 || len(indexes) == 0 {
		group.start(&plainResult, func() (err error) {
			plainMarkers, err = c.deleteKeys(ctx, caller, bucket, plainKeys, Condition{}, namesNullVersion)
			return err
		})
	}
	for _, index := range indexes {
		if deleted := &deletes[index]; !deleted.Condition.isZero() {
			group.start(&results[index], func() error {
				markers, err := c.deleteKeys(ctx, caller, bucket, []string{deleted.Key}, deleted.Condition, namesNullVersion)
				if len(markers) > 0 {
					deleted.MarkerID = markers[0]
				}
				return err
			})
		}
	}
	failure := group.Wait()
	for _, index := range indexes {
		if deleted := &deletes[index]; deleted.Condition.isZero() {
			if results[index] = plainResult; plainMarkers != nil {
				position, _ := slices.BinarySearch(plainKeys, deleted.Key)
				deleted.MarkerID = plainMarkers[position]
			}
		}
	}
	if group.hasDistinctResults() {
		return nil
	}
	return failure
}

// deleteGroup runs the writes of one DeleteObjectsIf.
type deleteGroup struct {
	errgroup.Group
	failure atomic.Pointer[error]
	// Each finished write sets one of these. After an unknown outcome, its keys may still be deleted.
	hasKeyResult, hasRefusal, hasUnknownOutcome atomic.Bool
}

// hasDistinctResults reports whether no single error describes all writes.
func (g *deleteGroup) hasDistinctResults() bool {
	return g.hasKeyResult.Load() || g.hasRefusal.Load() && g.hasUnknownOutcome.Load()
}

// start sets *result to that of write, or to the failure of an earlier one.
func (g *deleteGroup) start(result *error, write func() error) {
	g.Go(func() error {
		if failure := g.failure.Load(); failure != nil {
			*result = *failure
			return nil
		}
		*result = write()
		switch {
		case isKeyResult(*result):
			g.hasKeyResult.Store(true)
			return nil
		case isRefusal(*result):
			g.hasRefusal.Store(true)
		default:
			g.hasUnknownOutcome.Store(true)
		}
		g.failure.Store(result)
		return *result
	})
}

func isKeyResult(result error) bool {
	return result == nil || errors.Is(result, ErrPreconditionFailed) || errors.Is(result, ErrNoSuchKey) ||
		errors.Is(result, quorum.ErrConflict) || errors.Is(result, quorum.ErrDamaged)
}

// isRefusal reports whether result means that a write has failed before it sent any record.
func isRefusal(result error) bool {
	return errors.Is(result, ErrAccessDenied) || errors.Is(result, ErrNoSuchAccessKey) ||
		errors.Is(result, ErrNoSuchBucket) || errors.Is(result, ErrInvalidRequest)
}

// newConcurrentCaller returns caller for writes that run in parallel.
func newConcurrentCaller(caller *Caller) *Caller {
	copied := *caller
	if caller.IsDisconnected != nil {
		var check quorum.ClientCheck
		copied.IsDisconnected = func() bool { return check.RunShared(caller.IsDisconnected) }
	}
	return &copied
}
