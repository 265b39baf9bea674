package quorum

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"
)

// conditionalSlotCount is the size of the table of last conditional writes. Two
// keys in one slot can only cause a second prepare.
const conditionalSlotCount = 1 << 14

// Condition makes a write conditional.
type Condition struct {
	// Check returns nil if the write may replace current, which is not live if the
	// key is absent or deleted. It runs more than once, and must not block. A nil Check always passes.
	Check func(current *record.Record) error
	// Observe, unless nil, runs in Commit after each query, and before Check gets its result. It may
	// block, to read other keys on which Check depends. Its error leaves the outcome of the write unknown.
	Observe func(ctx context.Context, current *record.Record) error
	// IsSlow means that the content has yet to be received. The first query then makes no promise.
	IsSlow bool
}

// ConditionalWrite is a write to one key that depends on the key's current record.
type ConditionalWrite struct {
	pendingCommit
	operation register.Operation
	// Versioning must be set before the commit if the key's bucket is versioned. Applied is then the version of the send
	// that has taken effect.
	Versioning *Versioning
	Applied    record.Version
	handoff    *versionedHandoff
	// current is the result of the first query.
	current Value
	observe func(ctx context.Context, current *record.Record) error
}

// BeginConditionalWrite prepares a write to key, for which record.HasPromises must
// be true, and reads readKeys at quorum, in one round trip.
func (c *Coordinator) BeginConditionalWrite(ctx context.Context, key string, readKeys []string, condition Condition) (*ConditionalWrite, error) {
	if key == "" || !record.HasPromises(key) {
		return nil, fmt.Errorf("key %q is not in a key space with conditional writes", key)
	}
	return beginUnfenced(func() (*ConditionalWrite, error) { return c.beginConditionalWrite(ctx, key, readKeys, condition) })
}

func (c *Coordinator) beginConditionalWrite(ctx context.Context, key string, readKeys []string, condition Condition) (*ConditionalWrite, error) {
	w := &ConditionalWrite{operation: register.Operation{Kind: register.Conditional, Check: condition.Check}, observe: condition.Observe}
	w.begin(c)
	// A prepare denies the votes of concurrent writes, so one that is likely to
	// fail its condition starts with a read.
	var local Value
	if condition.Check == nil {
		w.operation.Check = func(*record.Record) error { return nil }
	}
	if !condition.IsSlow && !c.keyLocks.isLocked(key) && (condition.Check == nil || c.ReadLocal(key, &local) == nil && condition.Check(&local.Record) == nil) {
		w.operation.Proposal = replica.Proposal{Mode: replica.ModePrepare, Version: c.stampVersions(1)}
	}
	values, err := w.queryKeys(ctx, append([]string{key}, readKeys...), w.operation.Proposal)
	if err != nil {
		return nil, err
	}
	w.current, w.Values, w.HasFoundLiveRecord = values[0], values[1:], values[0].IsLive()
	w.lastWrite = values[0].lastWrite
	return w, nil
}

// GetRefusal returns the error of the condition if the first query has shown that
// to be the answer. The caller then needs no content and no Commit.
func (w *ConditionalWrite) GetRefusal() error {
	if w.current.certainty != register.Committed {
		return nil
	}
	return w.operation.Check(&w.current.Record)
}

// Commit replaces the key's record with the only element of items, in one atomic step with the check of
// the condition. If it returns the condition's error or ErrConflict, the item never
// takes effect. Call it once. Write.Commit describes guard and the lifetime of the body.
func (w *ConditionalWrite) Commit(ctx context.Context, guard *record.KeyVersion, items []replica.Item) error {
	if len(items) != 1 || items[0].Key != w.current.Key {
		return fmt.Errorf("a conditional write needs one item with key %q, and got %d items", w.current.Key, len(items))
	}
	item := items[0]
	if err := w.GetRefusal(); err != nil {
		return err
	}
	locks := &w.coordinator.keyLocks
	o := &operation{
		Operation: w.operation, pendingCommit: &w.pendingCommit, own: item, guard: guard, deadline: time.Now().Add(operationTimeout),
		observe: w.observe, versioning: w.Versioning, handoff: w.handoff,
	}
	hasWaited, err := locks.lock(ctx, item.Key, o.deadline)
	if err != nil {
		return err
	}
	defer func() { locks.unlock(item.Key, o.Proposal.Version, o.WasSent()) }()

	first := &w.current
	if w.handoff != nil {
		w.IsDisconnected = nil // The release replaces it.
	}
	switch {
	case o.isHandedOff():
		first = nil
		o.adoptHandoff()
	case hasWaited:
		first, o.Proposal.Mode = nil, replica.ModeRead
	case o.Proposal.Mode == replica.ModePrepare && o.Proposal.Version.Time <= locks.getLastSent(item.Key):
		// This member's entry in the lineage could be that of the other write.
		first = nil
	}
	committed, err := o.run(ctx, first)
	if errors.Is(err, errAlreadyApplied) {
		if w.Applied, err = w.handoff.appliedID, nil; guard != nil {
			err = ErrGuardOutdated // The member that has committed the write may not have seen the guard.
		}
	} else if w.Versioning != nil && (err == nil || errors.Is(err, ErrGuardOutdated)) {
		w.Applied = committed.GetLineage().GetApplied(w.coordinator.cluster.Self)
	}
	return explainWriteFailure(err)
}

// keyLocks lets a member run one conditional write on a key at a time, in order of
// arrival, and with ascending versions. A lineage can then name each member's last
// conditional write without a list of all of them.
type keyLocks struct {
	mutex sync.Mutex
	locks map[string]*keyLock
	// lastSent has, by key hash, a time that no finished write's version exceeds.
	lastSent [conditionalSlotCount]uint64
}

type keyLock struct {
	semaphore *semaphore.Weighted
	// userCount counts the holder and those that wait.
	userCount int
}

func (k *keyLocks) isLocked(key string) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.locks[key] != nil
}

func (k *keyLocks) getLastSent(key string) uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.lastSent[xxh3.HashString(key)%conditionalSlotCount]
}

// changeUserCount returns the lock of key, which exists while it has users.
func (k *keyLocks) changeUserCount(key string, difference int) *keyLock {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	lock := k.locks[key]
	if lock == nil {
		lock = &keyLock{semaphore: semaphore.NewWeighted(1)}
		k.locks[key] = lock
	}
	lock.userCount += difference
	if lock.userCount == 0 {
		delete(k.locks, key)
	}
	return lock
}

func (k *keyLocks) lock(ctx context.Context, key string, deadline time.Time) (hasWaited bool, err error) {
	lock := k.changeUserCount(key, 1)
	if lock.semaphore.TryAcquire(1) {
		return false, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := lock.semaphore.Acquire(ctx, 1); err != nil {
		k.changeUserCount(key, -1)
		return true, fmt.Errorf("%w: earlier conditional writes through this node did not finish: %w", ErrConflict, err)
	}
	return true, nil
}

// unlock ends a write whose highest version is last.
func (k *keyLocks) unlock(key string, last record.Version, wasSent bool) {
	if wasSent {
		k.mutex.Lock()
		slot := &k.lastSent[xxh3.HashString(key)%conditionalSlotCount]
		*slot = max(*slot, last.Time)
		k.mutex.Unlock()
	}
	k.changeUserCount(key, -1).semaphore.Release(1)
}
