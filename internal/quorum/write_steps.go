package quorum

import (
	"context"

	"plenum/internal/replica"
)

// A member deletes one index key for each blob of a record that a write replaces, and takes one commit for each 4 MiB of
// those. So a write of many keys is sent in steps, each with its own timeout.
const (
	// maxStepCost fills about two commits. Between those, a member waits for its compactions.
	maxStepCost = 8 << 20
	// blobReferenceCost is about what the index key of a blob takes besides the record's key.
	blobReferenceCost = 88
	// unknownRecordCost applies to a live record that this member has not read from its own disk.
	unknownRecordCost = maxStepCost / 128
)

// estimateReplacementCosts returns the cost of replacing each of values that has one, by key. values are the result of a proposal.
func estimateReplacementCosts(values []Value) map[string]int {
	if len(values) < 2 {
		return nil
	}
	costs := map[string]int{}
	for index := range values {
		switch value := &values[index]; {
		case value.isWinnerLive && value.Version != value.highest:
			costs[value.Key] = unknownRecordCost
		case len(value.Blobs) > 0:
			costs[value.Key] = len(value.Blobs) * (len(value.Key) + blobReferenceCost)
		}
	}
	return costs
}

// commitInSteps is Commit without a guard. After a failure it sends no further item.
func (w *Write) commitInSteps(ctx context.Context, items []replica.Item) error {
	for start, end := 0, 0; end < len(items); start = end {
		for cost := 0; end < len(items) && cost < maxStepCost; end++ {
			cost += w.replacementCosts[items[end].Key]
		}
		var err error
		step := w
		if start > 0 && w.IsExpired() {
			step, err = w.beginStep(ctx, items[start:end])
		}
		if err == nil {
			err = step.commitItems(ctx, nil, items[start:end])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// beginStep proposes new versions for items, which have not been sent. The collection of the
// tombstones of earlier steps would otherwise fence them.
func (w *Write) beginStep(ctx context.Context, items []replica.Item) (*Write, error) {
	var keys []string
	for index := range items {
		if items[index].Version.IsZero() {
			keys = append(keys, items[index].Key)
		}
	}
	step, err := w.coordinator.BeginWrite(ctx, keys, w.unversioned.appendKey(nil))
	if err != nil {
		return nil, err
	} else if w.unversioned.isVersionedIn(step.Values) {
		return nil, errVersioningEnabled
	}
	step.IsDisconnected, step.unversioned = w.IsDisconnected, w.unversioned
	return step, step.checkClient(ctx)
}
