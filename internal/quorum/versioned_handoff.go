package quorum

import (
	"context"
	"errors"
	"slices"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// maxHandoffIDs bounds SentWrite.VersionIDs. Only contention on one key makes a write send more than one.
const maxHandoffIDs = 16

// errAlreadyApplied is the failed condition of a write that an earlier member has committed.
var errAlreadyApplied = errors.New("an earlier attempt has taken effect")

// versionedHandoff lets several members attempt one write in a versioned bucket, which makes at most one version (V14).
type versionedHandoff struct {
	// sent covers the earlier members and this one. The first earlierCount of its VersionIDs are theirs.
	sent         SentWrite
	earlierCount int
	release      func(SentWrite) error
	// appliedID, unless zero, is the one of theirs that the last query has found.
	appliedID record.Version
}

// EnableHandoff is HandoffWrite for a write with Versioning and without a condition.
func (w *ConditionalWrite) EnableHandoff(previous SentWrite, release func(SentWrite) error) error {
	if !previous.First.IsZero() && len(previous.VersionIDs) == 0 {
		return errVersioningEnabled
	}
	w.handoff = &versionedHandoff{sent: previous, earlierCount: len(previous.VersionIDs), release: release}
	return nil
}

// isHandedOff reports whether an earlier member may have sent the write. Its epoch then fences the operation.
func (o *operation) isHandedOff() bool { return o.handoff != nil && o.handoff.earlierCount > 0 }

// adoptHandoff makes the operation look for the earlier members' versions after each query.
func (o *operation) adoptHandoff() {
	o.coordinator.cluster.Local.ObserveClock(o.handoff.sent.Last.Time)
	o.origin, o.Proposal.Mode = o.handoff.sent.Origin, replica.ModePrepare
	observe := o.observe
	o.observe = func(ctx context.Context, base *record.Record) (err error) {
		if o.handoff.appliedID, err = o.findAppliedID(ctx, base); err != nil || observe == nil {
			return err
		}
		return observe(ctx, base)
	}
	o.Check = func(*record.Record) error {
		if o.handoff.appliedID.IsZero() {
			return nil
		}
		return errAlreadyApplied
	}
}

// findAppliedID returns the earlier members' ID that base or the history has, even as a tombstone, or zero.
func (o *operation) findAppliedID(ctx context.Context, base *record.Record) (record.Version, error) {
	ids, keys := o.handoff.sent.VersionIDs[:o.handoff.earlierCount], []string{o.own.Key}
	for _, id := range ids {
		isPending := slices.ContainsFunc(base.GetPending(), func(change record.HistoryChange) bool { return change.ID == id })
		if isPending || base.IsLive() && base.GetVersionID() == id {
			return id, nil
		}
		keys = append(keys, record.GetHistoryKey(o.own.Key, id))
	}
	// The proposal only makes the origin fence the query.
	values, err := o.queryKeys(ctx, keys, replica.Proposal{Mode: replica.ModeRead})
	if err != nil {
		return record.Version{}, err
	}
	if index := slices.IndexFunc(values[1:], func(value Value) bool { return !value.Version.IsZero() }); index >= 0 {
		return ids[index], nil
	}
	return record.Version{}, nil
}

// releaseVersionID precedes the send of id.
func (o *operation) releaseVersionID(id record.Version) error {
	if o.handoff == nil {
		return nil
	}
	sent := &o.handoff.sent
	if sent.Last, sent.Origin = id, o.origin; sent.First.IsZero() {
		sent.First = id
	}
	if sent.IsFinal = len(sent.VersionIDs) == maxHandoffIDs; !sent.IsFinal {
		sent.VersionIDs = append(slices.Clip(sent.VersionIDs), id)
	}
	return o.handoff.release(*sent)
}
