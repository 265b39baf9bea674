package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// CheckedWrite is a plain write of one key that prepares, and passes Condition, before it is sent. Of two such
// writes, the later one therefore sees the earlier one or its successor. Unlike a ConditionalWrite, it succeeds if a
// later plain write hides it, and it replaces a record that damage leaves undecided.
type CheckedWrite struct {
	*Write
	Condition Condition
}

// Commit is Write.Commit for one item in a key space with promises. If it returns the error of
// Condition.Check, the item never takes effect.
func (w CheckedWrite) Commit(ctx context.Context, guard *record.KeyVersion, items []replica.Item) error {
	if len(items) != 1 || w.findOperation(items[0].Key, 0) != &w.operations[0] || !record.HasPromises(items[0].Key) {
		return fmt.Errorf("a checked write needs one item with key %q, in a key space with promises", w.keys[0])
	}
	o := &operation{
		Operation: w.operations[0], pendingCommit: &w.pendingCommit, own: items[0], guard: guard,
		deadline: time.Now().Add(operationTimeout), observe: w.Condition.Observe,
	}
	o.Kind, o.Check, o.Proposal.Mode = register.Checked, w.Condition.Check, replica.ModePrepare
	current, err := o.query(ctx)
	if err == nil && current.certainty == register.Undecided {
		err = o.replaceUndecided(ctx, current)
	} else if err == nil {
		_, err = o.run(ctx, current)
	}
	return explainWriteFailure(err)
}

// replaceUndecided sends a plain write, whose condition takes the undecided record for absent.
func (o *operation) replaceUndecided(ctx context.Context, undecided *Value) error {
	started, absent := time.Now(), &record.Record{Key: o.own.Key}
	if err := o.observeRecord(ctx, absent); err != nil {
		return err
	}
	if err := o.Check(absent); err != nil {
		return err
	}
	err := o.send(ctx, &undecided.Record)
	if errors.Is(err, errDenied) {
		_, err = o.retry(ctx, time.Since(started))
	}
	return err
}
