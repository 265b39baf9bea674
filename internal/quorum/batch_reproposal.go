package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

const (
	// maxBatchedRecordBytes keeps a batch of maxDisputedKeys records within replica.MaxMessageSize.
	maxBatchedRecordBytes = 16 << 10
	// maxBatchPrepares allows for a first prepare that is too low without any rival.
	maxBatchPrepares = 2
)

// errBatchDenied makes a read start again, which finds what the rival has committed.
var errBatchDenied = fmt.Errorf("%w: another node is reproposing the same keys", ErrBodyGone)

// canReproposeInBatch reports whether a majority can store the record of value without receiving content.
func (c *Coordinator) canReproposeInBatch(value *Value) bool {
	return record.HasPromises(value.Key) && wire.MeasureEncoding(&value.Record) <= maxBatchedRecordBytes &&
		(!value.IsLive() || c.cluster.GetConfiguration().IsMajority(value.Holders))
}

// reproposeIdleValues commits those of values on which no operation is likely to be working, with one prepare
// and one apply that has no bodies. It returns the others, which need writeBackAll.
func (c *Coordinator) reproposeIdleValues(ctx context.Context, values []*Value) (remaining []*Value, err error) {
	var batch []*Value
	var writes []record.KeyVersion
	for _, value := range values {
		if value.Version.Time <= c.passClocks[minIdlePasses].Load() && c.canReproposeInBatch(value) {
			batch, writes = append(batch, value), append(writes, value.KeyVersion())
		}
	}
	if len(batch) < c.minReproposalBatchSize {
		return values, nil
	}
	// A query cannot be canceled, so the batch has its own values and may outlast the caller.
	b := &batchReproposal{writes: writes, values: make([]Value, len(writes))}
	result := make(chan error, 1)
	c.members.Pool.Start(func() { result <- b.run(c) })
	select {
	case err = <-result:
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: reproposal: %w", ErrNoQuorum, ctx.Err())
	}
	for index, value := range batch {
		if b.values[index].certainty == register.Committed {
			*value = b.values[index]
			value.isWrittenBack = true
		}
	}
	return slices.DeleteFunc(values, func(value *Value) bool { return value.certainty == register.Committed }), err
}

// batchReproposal is a register.Read of the key of each of writes that starts with a prepare. The reads share their messages.
type batchReproposal struct {
	pendingCommit
	// writes has the versions that the query before the batch has found.
	writes []record.KeyVersion
	// values has the result of each key's last prepare, or its committed reproposal.
	values []Value
	// items are the reproposals, and itemIndexes the indexes of their keys.
	items       []replica.Item
	itemIndexes []int
	deniedCount int
}

func (b *batchReproposal) run(c *Coordinator) error {
	b.begin(c)
	if err := b.prepareItems(); errors.Is(err, replica.ErrFenced) {
		return ErrBodyGone
	} else if err != nil {
		return err
	}
	if len(b.items) > 0 {
		b.commitItems()
	}
	if b.deniedCount <= maxParallelWriteBacks {
		return nil
	}
	c.members.Sleep(time.Since(b.started)) // The rival needs about as long.
	return errBatchDenied
}

// prepareItems adds an item for each key whose base is uncommitted and needs no content.
func (b *batchReproposal) prepareItems() error {
	c := b.coordinator
	operations, pending := make([]register.Operation, len(b.writes)), make([]int, len(b.writes))
	for index := range pending {
		operations[index].Kind, pending[index] = register.Read, index
	}
	for attempt := 0; attempt < maxBatchPrepares && len(pending) > 0; attempt++ {
		keys, proposals := make([]string, len(pending)), c.stampPrepares(len(pending))
		for position, index := range pending {
			keys[position], operations[index].Proposal = b.writes[index].Key, proposals[position]
		}
		bases, err := b.queryKeys(c.members.Lifetime, keys, proposals...)
		if err != nil {
			return err
		}
		var repeated []int
		for position, index := range pending {
			base, o := &bases[position], &operations[index]
			if b.values[index] = *base; base.checkDecided(false) != nil || !c.canReproposeInBatch(base) {
				// A rival's batch has reached only a minority so far. Single write-backs would repeat it with bodies.
				if base.certainty == register.NeedsWriteBack && base.Version != b.writes[index].Version {
					b.deniedCount++
				}
				continue
			}
			switch o.Decide(base.getObservation()).Step {
			case register.Repropose:
				b.items = append(b.items, base.newItem(base.Repropose(o.Proposal.Version)))
				b.itemIndexes = append(b.itemIndexes, index)
			case register.Query:
				repeated = append(repeated, index)
			default: // The base is committed.
			}
		}
		pending = repeated
	}
	b.deniedCount += len(pending)
	return nil
}

func (b *batchReproposal) commitItems() {
	c := b.coordinator
	c.counters.reproposals.Add(uint64(len(b.items)))
	request := &replica.ApplyRequest{Origin: b.origin, Background: true, WriteBack: true, Items: b.items}
	request.EncodeOnce()
	results := c.applyWithoutContent(request)
	for position, index := range b.itemIndexes {
		if results[position] == nil {
			b.values[index].setCommitted(&b.items[position], false)
		} else if errors.Is(results[position], errDenied) {
			b.deniedCount++
		}
	}
}

// applyWithoutContent applies reproposals, which only the members that hold their content can store.
func (c *Coordinator) applyWithoutContent(request *replica.ApplyRequest) []error {
	return c.applyToMajority(c.members.Lifetime, request, nil,
		func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
			reply, err := target.Apply(ctx, request)
			if errors.Is(err, replica.ErrUnclassified) {
				return nil, fmt.Errorf("%w: %w", errContentRequired, err)
			}
			return reply, err
		})
}

// stampPrepares returns count prepares with new versions.
func (c *Coordinator) stampPrepares(count int) []replica.Proposal {
	proposals, version := make([]replica.Proposal, count), c.stampVersions(count)
	for index := range proposals {
		proposals[index] = replica.Proposal{Mode: replica.ModePrepare, Version: version}
		version.Time++
	}
	return proposals
}
