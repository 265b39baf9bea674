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
	return c.deleteKeys(ctx, caller, bucket, slices.Compact(slices.Sorted(slices.Values(keys))), Condition{})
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

// deleteKeys deletes distinct keys in one write. condition must be zero unless there is one key.
// Without keys it only authorizes the caller.
func (c *Catalog) deleteKeys(
	ctx context.Context, caller *Caller, bucket string, keys []string, condition Condition,
) error {
	for _, key := range keys {
		if err := c.CheckDeleteRight(ctx, caller, bucket, key); err != nil {
			return err
		}
	}
	if len(keys) >= scheduler.MinMassDeleteKeys {
		cost := scheduler.Cost{Records: len(keys)}
		if err := c.coordinator.WaitForScheduler(caller.labelContext(ctx), scheduler.ClassMassDelete, cost); err != nil {
			return err
		}
	}
	plan := writePlan{needed: permissionDelete.anywhere(), condition: condition.convert(), ignoresMark: condition.isZero()}
	tombstones := make([]replica.Item, len(keys))
	for index, key := range keys {
		plan.keySelectors = append(plan.keySelectors, selectObjectKey(key))
		tombstones[index] = newItem(record.Record{Tombstone: true})
	}
	write, err := c.authorizeLocally(ctx, caller, bucket, plan)
	if err != nil {
		return err
	}
	return repeatAfterLateRelease(func() error {
		if err := write.propose(ctx); err != nil || len(keys) == 0 {
			return err
		}
		return write.commit(ctx, nil, tombstones...)
	})
}

// DeleteObjectsIf deletes each key whose condition holds, and returns the result of each.
// The keys without a condition share one result. A failure that is not specific to a key,
// such as a denial or the lack of a majority, is the result of all keys that have not been
// started. It is returned as err only if it describes every key: a refusal as err means that
// no key is ever deleted.
func (c *Catalog) DeleteObjectsIf(
	ctx context.Context, caller *Caller, bucket string, deletes []ConditionalDelete,
) (results []error, err error) {
	var allKeys, plainKeys []string
	for _, deleted := range deletes {
		allKeys = append(allKeys, deleted.Key)
		if deleted.Condition.isZero() {
			plainKeys = append(plainKeys, deleted.Key)
		}
	}
	if err := validateDeletedKeys(allKeys); err != nil {
		return nil, err
	}
	caller = newConcurrentCaller(caller)
	var group deleteGroup
	group.SetLimit(maxParallelDeletes)
	var plainResult error
	if len(plainKeys) > 0 || len(deletes) == 0 {
		group.start(&plainResult, func() error { return c.DeleteObjects(ctx, caller, bucket, plainKeys) })
	}
	results = make([]error, len(deletes))
	for index, deleted := range deletes {
		if !deleted.Condition.isZero() {
			group.start(&results[index], func() error {
				return c.deleteKeys(ctx, caller, bucket, []string{deleted.Key}, deleted.Condition)
			})
		}
	}
	if failure := group.Wait(); !group.hasDistinctResults() {
		return nil, failure
	}
	for index, deleted := range deletes {
		if deleted.Condition.isZero() {
			results[index] = plainResult
		}
	}
	return results, nil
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
