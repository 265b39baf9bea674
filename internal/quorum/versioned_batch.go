package quorum

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// maxVersionedBatchPrepares allows for a first prepare that is too low, and for a reproposal of the bases.
const maxVersionedBatchPrepares = 3

// VersionPlanner decides the writes of a VersionedBatch. Calls for different indexes can be concurrent.
type VersionPlanner interface {
	// Observe, Check and Build are those of Condition and Versioning, for the keys at these indexes.
	Observe(ctx context.Context, indexes []int, bases []*record.Record) error
	Check(index int, base *record.Record) error
	Build(index int, own *replica.Item, base *record.Record) (archivesBase bool)
}

// VersionedBatch has one write for each of several distinct keys of a versioned bucket.
type VersionedBatch struct {
	Keys    []string
	Planner VersionPlanner
	// These are the fields of Versioning.
	Start               record.Version
	IsRefusable, IsEdit bool
	// FinishesPending stores the pending history records of each result before the write succeeds. Otherwise the next
	// write of the key or the collection of its tombstone does.
	FinishesPending bool
	// These are the client's, as in AbandonIfOvertaken. Both functions may be nil.
	IsDisconnected        func() bool
	MayHaveTimedOutBefore func(time.Time) bool
	RequestStart          time.Time
}

// VersionedResult is the result of one write of a VersionedBatch.
type VersionedResult struct {
	// Applied is the version of the send that has taken effect, if Err is nil.
	Applied record.Version
	Err     error
	// committed, unless nil, is the record on which the answer rests. It was read or written after origin.
	committed *record.Record
	origin    replica.Origin
}

// versionedBatch runs a VersionedBatch. Its writes share their messages, except for those that meet a rival.
type versionedBatch struct {
	pendingCommit
	*VersionedBatch
	operations []operation
	results    []VersionedResult
	// individual has the indexes of the writes that continue by themselves.
	individual []int
	isLocked   []bool
}

// WriteVersions runs batch, and returns one result for each key. A result that is the error of the planner's Check means
// that the write never takes effect.
func (c *Coordinator) WriteVersions(ctx context.Context, batch *VersionedBatch) []VersionedResult {
	count := len(batch.Keys)
	b := &versionedBatch{
		VersionedBatch: batch, operations: make([]operation, count), results: make([]VersionedResult, count), isLocked: make([]bool, count),
	}
	b.begin(c)
	b.pendingCommit.IsDisconnected = batch.IsDisconnected
	c.cluster.Local.ObserveClock(batch.Start.Time)
	var shared []int
	for index, key := range batch.Keys {
		b.initializeOperation(index)
		if b.isLocked[index] = c.keyLocks.tryLock(key); b.isLocked[index] {
			shared = append(shared, index)
		} else {
			b.individual = append(b.individual, index)
		}
	}
	b.runShared(ctx, shared)
	b.runIndividually(ctx)
	if batch.FinishesPending {
		b.finishPending(context.WithoutCancel(ctx))
	}
	for index := range b.results {
		b.results[index].Err = explainWriteFailure(b.results[index].Err)
	}
	return b.results
}

func (b *versionedBatch) initializeOperation(index int) {
	o := &b.operations[index]
	o.pendingCommit, o.own.Key, o.Kind, o.Proposal.Mode = &b.pendingCommit, b.Keys[index], register.Conditional, replica.ModePrepare
	o.Check = func(base *record.Record) error { return b.Planner.Check(index, base) }
	o.versioning = &Versioning{Start: b.Start, IsRefusable: b.IsRefusable, IsEdit: b.IsEdit}
	o.versioning.Build = func(own *replica.Item, base *record.Record) bool { return b.Planner.Build(index, own, base) }
}

// finishWrite ends the write at index. committed is nil unless err is an answer.
func (b *versionedBatch) finishWrite(index int, committed *record.Record, err error) {
	o, result := &b.operations[index], &b.results[index]
	if result.Err, result.committed, result.origin = err, committed, o.origin; err == nil {
		result.Applied = committed.GetLineage().GetApplied(b.coordinator.cluster.Self)
	}
	if b.isLocked[index] {
		b.coordinator.keyLocks.unlock(o.own.Key, o.Proposal.Version, o.WasSent())
	}
}

// runShared finishes each of the writes at indexes, or adds it to b.individual.
func (b *versionedBatch) runShared(ctx context.Context, indexes []int) {
	var ready []int
	bases := make([]*record.Record, len(b.Keys))
	for attempt := 0; attempt < maxVersionedBatchPrepares && len(indexes) > 0; attempt++ {
		values, err := b.prepare(ctx, indexes)
		if errors.Is(err, replica.ErrFenced) || errors.Is(err, ErrBodyGone) {
			break
		} else if err != nil {
			for _, index := range indexes {
				b.finishWrite(index, nil, err)
			}
			indexes = nil
			break
		}
		var repeated []int
		var reproposals []replica.Item
		for position, index := range indexes {
			o, base := &b.operations[index], &values[position]
			if base.certainty == register.Undecided {
				b.individual = append(b.individual, index)
				continue
			}
			switch decision := o.Decide(base.getObservation()); {
			case decision.Step == register.Answer:
				b.finishWrite(index, &base.Record, decision.Result)
			case decision.Step == register.Query:
				repeated = append(repeated, index)
			case decision.Step == register.Send && !o.versioning.needsReproposal(base):
				ready, bases[index] = append(ready, index), &base.Record
			case b.coordinator.canReproposeInBatch(base):
				repeated, reproposals = append(repeated, index), append(reproposals, base.newItem(base.Repropose(o.Proposal.Version)))
			default:
				b.individual = append(b.individual, index)
			}
		}
		if indexes = repeated; len(reproposals) > 0 {
			b.coordinator.counters.reproposals.Add(uint64(len(reproposals)))
			// The next prepare shows the results.
			b.coordinator.applyWithoutContent(&replica.ApplyRequest{Origin: b.origin, WriteBack: true, Items: reproposals})
		}
	}
	b.individual = append(b.individual, indexes...)
	b.commit(ctx, ready, bases)
}

// prepare returns the base of each write at indexes, after the planner has observed it.
func (b *versionedBatch) prepare(ctx context.Context, indexes []int) ([]Value, error) {
	keys, proposals := make([]string, len(indexes)), b.coordinator.stampPrepares(len(indexes))
	for position, index := range indexes {
		keys[position], b.operations[index].Proposal = b.Keys[index], proposals[position]
	}
	isFirst := b.queried.IsZero()
	values, err := b.queryKeys(ctx, keys, proposals...)
	if err != nil {
		return nil, err
	}
	bases := make([]*record.Record, len(indexes))
	for position := range values {
		bases[position] = &values[position].Record
		b.lastWrite.merge(values[position].lastWrite)
	}
	if isFirst {
		b.AbandonIfOvertaken(b.MayHaveTimedOutBefore, b.RequestStart, record.Version{})
	}
	return values, b.Planner.Observe(ctx, indexes, bases)
}

// commit is advanceVersioned for the writes at indexes. bases is indexed like the keys.
func (b *versionedBatch) commit(ctx context.Context, indexes []int, bases []*record.Record) {
	if len(indexes) == 0 {
		return
	} else if err := b.checkClient(ctx); err != nil {
		for _, index := range indexes {
			b.finishWrite(index, nil, err)
		}
		return
	}
	built, failures := make([]replica.Item, len(indexes)), make([]error, len(indexes))
	var history []replica.Item
	var owners []int
	for position, index := range indexes {
		var items []replica.Item
		built[position], items = b.operations[index].build(bases[index])
		for _, item := range items {
			history, owners = append(history, item), append(owners, position)
		}
	}
	for itemIndex, err := range b.coordinator.commitVersions(ctx, b.origin, nil, history) {
		if err != nil {
			failures[owners[itemIndex]] = err
		}
	}
	sent, sentIndexes := built[:0], make([]int, 0, len(indexes))
	for position, index := range indexes {
		if err := failures[position]; err != nil {
			b.handleFailure(index, err)
			continue
		}
		b.operations[index].BeginSend(built[position].Record, bases[index])
		sent, sentIndexes = append(sent, built[position]), append(sentIndexes, index)
	}
	for position, err := range b.coordinator.commitVersions(ctx, b.origin, nil, sent) {
		if err == nil {
			b.finishWrite(sentIndexes[position], &sent[position].Record, nil)
		} else {
			b.handleFailure(sentIndexes[position], err)
		}
	}
}

func (b *versionedBatch) handleFailure(index int, err error) {
	if errors.Is(err, errDenied) || errors.Is(err, ErrBodyGone) || errors.Is(err, replica.ErrFenced) && !b.operations[index].WasSent() {
		b.individual = append(b.individual, index)
	} else {
		b.finishWrite(index, nil, err)
	}
}

func (b *versionedBatch) runIndividually(ctx context.Context) {
	var writes errgroup.Group
	writes.SetLimit(maxParallelRetries)
	// A write that waits for a lock must not delay one that holds a lock.
	for _, isLocked := range [...]bool{true, false} {
		for _, index := range b.individual {
			if b.isLocked[index] == isLocked {
				writes.Go(func() error {
					b.runWrite(ctx, index)
					return nil
				})
			}
		}
	}
	_ = writes.Wait() // The errors are in b.results.
}

func (b *versionedBatch) runWrite(ctx context.Context, index int) {
	c, o := b.coordinator, &b.operations[index]
	o.pendingCommit = &pendingCommit{coordinator: c, origin: b.origin, IsDisconnected: func() bool { return b.checkClient(ctx) != nil }}
	o.deadline = time.Now().Add(operationTimeout)
	o.observe = func(ctx context.Context, base *record.Record) error {
		return b.Planner.Observe(ctx, []int{index}, []*record.Record{base})
	}
	if !b.isLocked[index] {
		if _, err := c.keyLocks.lock(ctx, o.own.Key, o.deadline); err != nil {
			b.finishWrite(index, nil, err)
			return
		}
		defer func() { c.keyLocks.unlock(o.own.Key, o.Proposal.Version, o.WasSent()) }()
	}
	var committed *record.Record
	value, err := o.run(ctx, nil)
	if value != nil && value.certainty == register.Committed {
		committed = &value.Record
	}
	b.finishWrite(index, committed, err)
}

// finishPending commits the pending history records of the results (V8).
func (b *versionedBatch) finishPending(ctx context.Context) {
	items, owners := map[replica.Origin][]replica.Item{}, map[replica.Origin][]int{}
	for index, result := range b.results {
		if result.committed == nil {
			continue
		}
		items[result.origin] = appendPendingItems(items[result.origin], result.committed)
		for range result.committed.GetPending() {
			owners[result.origin] = append(owners[result.origin], index)
		}
	}
	for origin := range items {
		for position, err := range b.coordinator.commitVersions(ctx, origin, nil, items[origin]) {
			if errors.Is(err, ErrBodyGone) { // A later write has removed the version, and has stored the change before that.
				continue
			} else if err != nil {
				b.results[owners[origin][position]].Err = err
			}
		}
	}
}
