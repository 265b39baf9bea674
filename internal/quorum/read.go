package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"plenum/internal/replica"
)

// maxReadAttempts bounds the restarts of a read whose winner is lost before it
// can be written back.
const maxReadAttempts = 5

// Value is the result of reading a key. It has the zero Version if the key is
// absent.
type Value struct {
	replica.LocalEntry
	certainty         certainty
	holders, outdated memberSet
	// isLocal means that Location is that of this version's undamaged body.
	isLocal bool
	// mayBePurged means that an "absent" vote may stand for a newer tombstone,
	// which was purged after the holders voted.
	mayBePurged bool
	// hasAllVotes means that no member can hold a copy that the read did not see.
	hasAllVotes bool
	// These are those of the tally.
	hasPendingMark, isIrrevocable bool
}

// adopt replaces the local entry with the winner of t. floor is at least the
// clock floor of each voter.
func (v *Value) adopt(t *tally, self int, floor uint64) {
	v.mayBePurged = t.hasAbsentVote && t.winner.IsLive() && t.winner.Version.Time <= floor
	v.hasPendingMark, v.isIrrevocable = t.hasPendingMark, t.isIrrevocable
	v.certainty, v.holders, v.outdated = t.certainty, t.holders, t.outdated
	if v.isLocal = t.holders.contains(self); !v.isLocal && t.winner != nil {
		key := v.Key
		v.Entry, v.Location = *t.winner, replica.Location{}
		v.Key = key
	}
}

// Read sets each of values to the state of the key at the same index, in one
// round trip if a majority agrees. Each key is linearizable by itself, unless
// possiblyStale is true, which needs ConsistencyAvailable.
func (c *Coordinator) Read(ctx context.Context, consistency Consistency, keys []string, values []Value) (possiblyStale bool, err error) {
	started := time.Now()
	_, possiblyStale, err = c.read(ctx, keys, values[:len(keys)], readOptions{available: consistency == ConsistencyAvailable})
	if len(keys) <= maxSharedKeys {
		c.latency.observe(time.Since(started))
	}
	return possiblyStale, err
}

// ReadLocal sets *value from this node's disk, which may be arbitrarily stale.
func (c *Coordinator) ReadLocal(key string, value *Value) error {
	*value = Value{}
	return c.cluster.Local.Lookup(key, &value.LocalEntry)
}

type readOptions struct {
	// The first writeKeyCount keys only contribute to the floor.
	writeKeyCount int
	available     bool
	// allowDamage accepts the newest record of a key that damage leaves undecided,
	// unless a missing vote or a pending suspect mark may yet change the outcome.
	allowDamage bool
}

// read returns the time that a write to the write keys must exceed.
func (c *Coordinator) read(ctx context.Context, keys []string, values []Value, options readOptions) (floor uint64, possiblyStale bool, err error) {
	for range maxReadAttempts {
		q := &query{values: values, writeKeyCount: options.writeKeyCount, available: options.available}
		if err = c.runQuery(q, keys); err == nil {
			err = c.settle(ctx, values[options.writeKeyCount:], options)
		}
		switch {
		case err == nil:
			return q.floor, false, nil
		case errors.Is(err, ErrBodyGone):
			continue
		case options.available && !slices.ContainsFunc(values, func(v Value) bool { return v.holders == 0 && (!options.allowDamage || !v.Damaged) }):
			return 0, true, nil
		default:
			return 0, false, err
		}
	}
	return 0, false, fmt.Errorf("%w: the newest version could not be fetched in %d attempts", ErrNoQuorum, maxReadAttempts)
}

// settle writes back the values that a majority may not hold yet.
func (c *Coordinator) settle(ctx context.Context, values []Value, options readOptions) error {
	var unsettled []*Value
	for index := range values {
		switch value := &values[index]; {
		case value.certainty == decided:
			unsettled = append(unsettled, value)
		case value.certainty == undecided && options.allowDamage && (value.isIrrevocable || value.hasAllVotes && !value.hasPendingMark):
		case value.certainty == undecided && (options.allowDamage || !value.hasAllVotes):
			return fmt.Errorf("%w: the nodes that answered have no intact copy of the newest version", ErrNoQuorum)
		case value.certainty == undecided:
			return fmt.Errorf("%w: no intact copy of the newest version is available", ErrDamaged)
		case value.certainty == settled && value.outdated != 0:
			c.scheduleReadRepair(value)
		}
	}
	if len(unsettled) == 0 {
		return nil
	}
	if options.available {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, availableTimeout)
		defer cancel()
	}
	return c.writeBackAll(ctx, unsettled)
}
