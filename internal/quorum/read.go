package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/content"
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// maxReadAttempts bounds the restarts of a read whose winner is lost before it
// can be written back.
const maxReadAttempts = 5

var errRevertibleRecord = fmt.Errorf("%w: the last write of a key in this page has no intact copy, and may have failed; "+
	"`plenum vouch --revert-damaged --dry-run` lists such keys", ErrNoQuorum)

// Value is the result of reading a key. It has the zero Version if the key is
// absent.
type Value struct {
	content.Handle
	certainty register.Certainty
	outdated  cluster.Set
	// mayBePurged means that an absent entry may stand for a newer tombstone,
	// which was purged after the holders answered.
	mayBePurged bool
	// hasAllEntries means that no member can hold a copy that the read did not see.
	hasAllEntries bool
	// hasPendingMark means that repair may yet clear a suspect mark, and isIrrevocable that it will not revert the winner.
	hasPendingMark, isIrrevocable bool
	// stored is register.Tally.Stored.
	stored *record.Record
	// If the key had a proposal, isBelowFloor means that a voter had seen a higher one, and highest is the highest version held.
	isBelowFloor bool
	highest      record.Version
	// wallTimes has the voters' clocks, if the key is the first with a proposal.
	wallTimes members.WallTimes
	// isWinnerLive is set for a key with a proposal, whose entry may be only the local one.
	isWinnerLive bool
	// lastWrite is set if the key had a proposal.
	lastWrite lastWrite
	// isWrittenBack means that the record was committed after the query that set holders.
	isWrittenBack bool
	// guard, unless nil, is the object's bucket. After a write-back, a majority held the object before any newer version of that.
	guard *record.KeyVersion
}

// setFromTally replaces the local entry with the winner of t, unless isLocal says
// that it is the winner. clockFloor is at least that of each voter.
func (v *Value) setFromTally(t *register.Tally, isLocal bool, clockFloor uint64) {
	v.mayBePurged = t.HasAbsentEntry && t.Winner.IsLive() && t.Winner.Version.Time <= clockFloor
	v.hasPendingMark, v.isIrrevocable, v.stored = t.HasPendingMark, t.IsIrrevocable, t.Stored
	v.certainty, v.Holders, v.outdated, v.IsLocal = t.Certainty, t.Holders, t.Outdated, isLocal
	if !isLocal && t.Winner != nil {
		key := v.Key
		v.Entry, v.Location = *t.Winner, replica.Location{}
		v.Key = key
	}
}

// setCommitted makes v the record of item, for which a majority has voted. keepsBody
// saves reading the body again, which on a busy key may be gone by then.
func (v *Value) setCommitted(item *replica.Item, keepsBody bool) {
	if keepsBody && len(item.Blobs) == 0 { // The majority that holds the blobs may exclude this member.
		v.Location, v.IsLocal = replica.Location{Inline: item.Body}, true
	} else if item.Version != v.Version {
		v.Location, v.IsLocal = replica.Location{}, false
	}
	v.Entry, v.certainty, v.isWrittenBack = replica.Entry{Record: item.Record}, register.Committed, true
}

func (v *Value) getObservation() *register.Observation {
	return &register.Observation{
		Current: &v.Record, IsCommitted: v.certainty == register.Committed, Highest: v.highest, IsBelowFloor: v.isBelowFloor,
	}
}

// checkDecided returns an error if damage may hide the key's newest committed
// version. allowDamage accepts a version that no later reply can change.
func (v *Value) checkDecided(allowDamage bool) error {
	switch {
	case v.certainty != register.Undecided, allowDamage && (v.isIrrevocable || v.hasAllEntries && !v.hasPendingMark):
		return nil
	case !v.hasAllEntries || v.hasPendingMark: // A retry can succeed.
		return fmt.Errorf("%w: the nodes that answered have no intact copy of the newest version", ErrNoQuorum)
	default:
		return fmt.Errorf("%w: no intact copy of the newest version is available", ErrDamaged)
	}
}

// Read sets each of values to the state of the key at the same index, in one
// round trip if a majority agrees. Each key is linearizable by itself, unless
// possiblyStale is true, which needs ConsistencyAvailable.
func (c *Coordinator) Read(ctx context.Context, consistency Consistency, keys []string, values []Value) (possiblyStale bool, err error) {
	return c.read(ctx, keys, values[:len(keys)], readOptions{available: consistency == ConsistencyAvailable})
}

// ReadAllowingDamage returns the records of keys as a listing would, but not abridged.
func (c *Coordinator) ReadAllowingDamage(ctx context.Context, keys []string) ([]record.Record, error) {
	values, records := make([]Value, len(keys)), make([]record.Record, len(keys))
	_, err := c.read(ctx, keys, values, readOptions{allowDamage: true})
	for index := range values {
		records[index] = values[index].Record
	}
	return records, err
}

// ReadGuarded is Read for HaveCommonMajority. keys[guardIndex] is a bucket, and the keys before it are in that bucket.
func (c *Coordinator) ReadGuarded(
	ctx context.Context, consistency Consistency, keys []string, guardIndex int, values []Value,
) (possiblyStale bool, err error) {
	return c.read(ctx, keys, values[:len(keys)], readOptions{available: consistency == ConsistencyAvailable, guardIndex: guardIndex})
}

type readOptions struct {
	// guardIndex, unless 0, is the index of the bucket of the keys before it. It excludes proposals.
	guardIndex int
	// proposals belong to the first keys, and origin fences them. A key with a proposal is left to its
	// operation, and is not written back.
	proposals []replica.Proposal
	origin    replica.Origin
	available bool
	// allowDamage accepts the newest record of a key that damage leaves undecided,
	// unless a missing vote or a pending suspect mark may yet change the outcome.
	allowDamage bool
	// needsFinalRecords is ListOptions.NeedsFinalRecords.
	needsFinalRecords bool
}

func (c *Coordinator) read(ctx context.Context, keys []string, values []Value, options readOptions) (possiblyStale bool, err error) {
	for range maxReadAttempts {
		q := &query{values: values, proposals: options.proposals, origin: options.origin, available: options.available}
		q.needsOwnRound = len(q.proposals) > 0 && q.origin.Member != c.cluster.Self
		err = c.runQuery(q, keys)
		if err == nil && len(options.proposals) == 0 {
			err = c.commitOrQueryOthers(ctx, keys, values, options)
		} else if err == nil {
			err = c.commitValues(ctx, values[len(options.proposals):], options)
		}
		switch {
		case err == nil:
			return false, nil
		case errors.Is(err, ErrBodyGone):
			continue
		case options.available && !slices.ContainsFunc(values, func(v Value) bool { return v.Holders == 0 && (!options.allowDamage || !v.Damaged) }):
			return true, c.replaceProvisional(values)
		case errors.Is(err, ErrDiskFull) && len(options.proposals) == 0:
			// A read stores nothing new, and succeeds once a missing holder returns or any space is freed.
			return false, fmt.Errorf("%w: too few nodes hold the newest version, and the others have no space for it", ErrNoQuorum)
		default:
			return false, err
		}
	}
	return false, fmt.Errorf("%w: the newest version could not be fetched in %d attempts", ErrNoQuorum, maxReadAttempts)
}

// commitValues writes back the values that may not be committed yet.
func (c *Coordinator) commitValues(ctx context.Context, values []Value, options readOptions) error {
	var uncommitted []*Value
	for index := range values {
		value := &values[index]
		if err := value.checkDecided(options.allowDamage); err != nil {
			return err
		}
		if options.needsFinalRecords && value.certainty == register.Undecided {
			if value.stored == nil {
				return errRevertibleRecord
			}
			value.stored.Key = value.Key
			value.Record = *value.stored
		}
		if value.certainty == register.NeedsWriteBack {
			uncommitted = append(uncommitted, value)
		} else if value.certainty == register.Committed && value.outdated != 0 {
			c.scheduleReadRepair(value)
		}
	}
	if len(uncommitted) == 0 {
		return nil
	}
	for index := range options.guardIndex {
		if values[index].Key[0] == record.ObjectKeySpace {
			values[index].guard = new(values[options.guardIndex].KeyVersion())
		}
	}
	if options.available {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, availableTimeout)
		defer cancel()
	}
	uncommitted, err := c.reproposeIdleValues(ctx, uncommitted)
	if err != nil {
		return err
	}
	return c.writeBackAll(ctx, uncommitted)
}
