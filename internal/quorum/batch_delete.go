package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// maxTrailingWait bounds how long a slow member delays each batch of deletes. The purge needs that member anyway, and
// pulling a tombstone later costs it more than the apply.
const maxTrailingWait = 3 * time.Second

// errReplaced is the failed condition of one key of DeleteUnchanged.
var errReplaced = errors.New("the record has been replaced")

var operationPool recycle.SlicePool[operation]

// batchDelete is a conditional write to each of several keys. They share their messages
// until one is denied its votes.
type batchDelete struct {
	pendingCommit
	guard         record.KeyVersion
	undecidedKeys []string
	// applied receives an element for each member's reply to the tombstones, of which expectedReplyCount are due.
	applied            chan struct{}
	expectedReplyCount int
}

// DeleteUnchanged deletes each of records, whose keys are distinct and have promises, unless a
// later write has replaced it. It skips and returns the keys whose newest version damage may hide.
// Without contention the whole batch costs what one conditional write does.
//
// It sends a tombstone only if a quorum read after its prepare finds exactly guard, and otherwise returns
// ErrGuardFailed. The same applies if bucket, unless zero, is versioned. It sends none later than operationTimeout after its start. After any
// error, more than deletedCount deletes may take effect.
func (c *Coordinator) DeleteUnchanged(
	ctx context.Context, guard record.KeyVersion, bucket UnversionedBucket, records []record.Record,
) (deletedCount int, undecidedKeys []string, err error) {
	b := &batchDelete{guard: guard}
	b.begin(c)
	b.RequireUnversioned(bucket)
	defer b.waitForTrailingMembers(ctx)
	deadline := b.started.Add(operationTimeout)
	b.IsDisconnected = func() bool { return time.Now().After(deadline) }
	storage, operations := operationPool.Get(len(records)), make([]*operation, 0, len(records))
	defer operationPool.Put(storage)
	var lockError error
	for index := range records {
		o := &storage[index]
		o.pendingCommit, o.deadline = &b.pendingCommit, deadline
		o.Operation, o.own.Key, o.own.Tombstone = newUnchangedOperation(&records[index]), records[index].Key, true
		if !c.keyLocks.tryLock(o.own.Key) {
			lockError = fmt.Errorf("%w: key %q has a conditional write in progress", ErrConflict, o.own.Key)
			continue
		}
		operations = append(operations, o)
	}
	defer func() {
		for _, o := range operations {
			c.keyLocks.unlock(o.own.Key, o.Proposal.Version, o.WasSent())
		}
	}()
	results, err := b.run(ctx, operations)
	for index, result := range results {
		if result == nil {
			deletedCount++
		} else if errors.Is(result, errReplaced) {
			results[index] = nil
		}
	}
	err = errors.Join(explainWriteFailure(err), explainWriteFailure(selectFailure(results)), lockError)
	return deletedCount, b.undecidedKeys, err
}

func newUnchangedOperation(expected *record.Record) register.Operation {
	writeVersion := expected.GetWriteVersion()
	return register.Operation{
		Kind: register.Conditional, Proposal: replica.Proposal{Mode: replica.ModePrepare},
		Check: func(current *record.Record) error {
			if !current.IsLive() || current.GetWriteVersion() != writeVersion {
				return errReplaced
			}
			return nil
		},
	}
}

// run returns the results of the operations that it has sent.
func (b *batchDelete) run(ctx context.Context, operations []*operation) ([]error, error) {
	ready, bases := make([]*operation, 0, len(operations)), make([]*record.Record, 0, len(operations))
	// As for a single key, a prepare that was too low is repeated with a higher version.
	for pending := operations; len(pending) > 0; {
		values, err := b.prepare(ctx, pending)
		if err != nil {
			return nil, err
		}
		var repeated []*operation
		for index, o := range pending {
			current := &values[index]
			// A delete needs no intact body, but must know that no newer version was lost.
			if current.checkDecided(false) != nil && (!current.isIrrevocable || current.Version != current.highest) {
				b.undecidedKeys = append(b.undecidedKeys, o.own.Key)
				continue
			}
			switch o.Decide(current.getObservation()).Step {
			case register.Send:
				ready, bases = append(ready, o), append(bases, &current.Record)
			case register.Query:
				repeated = append(repeated, o)
			default: // The condition has failed, and no client waits for proof of that.
			}
		}
		pending = repeated
	}
	if len(ready) == 0 {
		return nil, nil
	}
	return b.commit(ctx, ready, bases), nil
}

// prepare returns the base of each of operations.
func (b *batchDelete) prepare(ctx context.Context, operations []*operation) ([]Value, error) {
	keys, proposals := make([]string, len(operations)), b.coordinator.stampPrepares(len(operations))
	for index, o := range operations {
		keys[index], o.Proposal = o.own.Key, proposals[index]
	}
	values, err := b.queryKeys(ctx, b.unversioned.appendKey(append(keys, b.guard.Key)), proposals...)
	switch {
	case err != nil:
		return nil, err
	case values[len(operations)].Version != b.guard.Version, b.unversioned.isVersionedIn(values):
		return nil, fmt.Errorf("key %q: %w", b.guard.Key, ErrGuardFailed)
	case b.checkClient(ctx) != nil:
		return nil, fmt.Errorf("%w: the prepare was canceled or took over %v", ErrNoQuorum, operationTimeout)
	}
	return values, nil
}

func (b *batchDelete) commit(ctx context.Context, operations []*operation, bases []*record.Record) []error {
	request := &replica.ApplyRequest{Origin: b.origin, Background: true, Items: make([]replica.Item, len(operations))}
	for index, o := range operations {
		request.Items[index].Record = o.BeginSend(o.own.Record, bases[index])
	}
	if b.coordinator.GetMemberCount() > 3 {
		request.EncodeOnce()
	}
	// A poll asks each member at most twice.
	voters := b.coordinator.members.GetVoters()
	b.applied, b.expectedReplyCount = make(chan struct{}, 2*record.MaxMembers), (voters &^ b.coordinator.hungMembers.selectAmong(voters)).Count()
	started := time.Now()
	results := b.coordinator.applyToMajority(ctx, request, nil,
		func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
			reply, err := target.Apply(ctx, request)
			if err == nil && reply.Voting {
				b.applied <- struct{}{}
			}
			return reply, err
		})
	attempt := time.Since(started)
	var retries errgroup.Group
	retries.SetLimit(maxParallelRetries)
	for index, o := range operations {
		if errors.Is(results[index], errDenied) {
			o.observe = b.checkGuard
			retries.Go(func() error {
				_, results[index] = o.retry(ctx, attempt)
				return nil
			})
		}
	}
	_ = retries.Wait() // The errors are in results.
	return results
}

// checkGuard is the Condition.Observe of a delete that is retried alone.
func (b *batchDelete) checkGuard(ctx context.Context, _ *record.Record) error {
	values, err := b.queryKeys(ctx, []string{b.guard.Key})
	if err == nil && values[0].Version != b.guard.Version {
		return fmt.Errorf("key %q: %w", b.guard.Key, ErrGuardFailed)
	}
	return err
}

// waitForTrailingMembers keeps a series of batches from outrunning the voters outside the fastest majority, which
// would then need a catch-up.
func (b *batchDelete) waitForTrailingMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxTrailingWait)
	defer cancel()
	for range b.expectedReplyCount {
		select {
		case <-b.applied:
		case <-ctx.Done():
		}
	}
}

// tryLock is lock without a wait.
func (k *keyLocks) tryLock(key string) bool {
	isLocked := k.changeUserCount(key, 1).semaphore.TryAcquire(1)
	if !isLocked {
		k.changeUserCount(key, -1)
	}
	return isLocked
}

// IsOwnVersion reports whether this member has stamped version, in any of its processes.
func (c *Coordinator) IsOwnVersion(version record.Version) bool {
	return version.Member() == c.cluster.Self
}

// CountVotersBetween returns how many voting members follow previous and precede this member,
// in cyclic order. Members that take turns at a task use it as their rank. One that does not
// vote comes last.
func (c *Coordinator) CountVotersBetween(previous int) int {
	if !c.members.IsVoting(c.cluster.Self) {
		return c.cluster.Size()
	}
	return c.members.GetVoters().GetRank(c.cluster.Self, previous+1)
}
