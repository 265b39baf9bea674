package quorum

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// operationTimeout ends the retries of an operation that keeps being denied.
const operationTimeout = 5 * time.Second

// operation carries out the decisions of a register.Operation.
type operation struct {
	register.Operation
	*pendingCommit
	// own has the key, and unless Kind is register.Read the content to write.
	own      replica.Item
	guard    *record.KeyVersion
	deadline time.Time
	// observe, unless nil, is Condition.Observe.
	observe func(ctx context.Context, current *record.Record) error
	// release, unless nil, is HandoffWrite.Release.
	release func(SentWrite) error
	// versioning is nil outside a versioned bucket, and handoff also without a gateway.
	versioning *Versioning
	handoff    *versionedHandoff
	// reproposed is the version under which a versioned write has last committed its base.
	reproposed record.Version
	// isBucketVersioned means that a proposal has found the bucket of RequireUnversioned versioned.
	isBucketVersioned bool
}

func (o *operation) observeRecord(ctx context.Context, current *record.Record) error {
	if o.observe == nil {
		return nil
	}
	return o.observe(ctx, current)
}

// retry is run after an attempt of that duration has been denied its votes.
func (o *operation) retry(ctx context.Context, attempt time.Duration) (*Value, error) {
	if err := o.backOff(ctx, attempt); err != nil {
		return nil, err
	}
	return o.run(ctx, nil)
}

// run returns the committed record on which the answer rests. first, unless nil, is the
// result of querying o.Proposal.
func (o *operation) run(ctx context.Context, first *Value) (*Value, error) {
	for current, started := first, time.Now(); ; current = nil {
		var err error
		if current == nil {
			current, err = o.query(ctx)
		}
		if err == nil {
			var isFinished bool
			isFinished, err = o.advance(ctx, current)
			if isFinished {
				return current, err
			}
		}
		isConflict := errors.Is(err, errDenied) || errors.Is(err, ErrBodyGone)
		if errors.Is(err, replica.ErrFenced) && !o.WasSent() && !o.isHandedOff() {
			// Only what has been sent ties an operation to its first epoch.
			o.Operation = register.Operation{Kind: o.Kind, Check: o.Check, MinVersion: o.MinVersion}
			o.origin, isConflict = o.coordinator.cluster.CaptureOrigin(), true
		}
		if isConflict {
			err = o.backOff(ctx, time.Since(started))
			started = time.Now()
		}
		if err != nil {
			return nil, err
		}
	}
}

// advance takes the step that follows a query. If that finishes the operation, the
// error is its answer. Otherwise a nil error asks for the next query at once.
func (o *operation) advance(ctx context.Context, current *Value) (isFinished bool, err error) {
	o.versioning.acceptDamage(current)
	if err := current.checkDecided(false); err != nil {
		return false, err
	}
	if err := o.observeRecord(ctx, &current.Record); err != nil {
		return false, err
	}
	// A first prepare can be too low without any rival, as after a restart of a member.
	isContended := o.Proposal.Mode == replica.ModePrepare && o.HasFloor()
	decision := o.Decide(current.getObservation())
	switch decision.Step {
	case register.Query:
		if isContended {
			return false, errDenied
		}
		return false, nil
	case register.Send:
		if o.followBase(current); o.versioning != nil {
			return o.advanceVersioned(ctx, current)
		}
		err = o.send(ctx, &current.Record)
		return err == nil || errors.Is(err, ErrGuardOutdated), err
	case register.WriteBack:
		err = o.commitBase(ctx, current, current.Record)
	case register.Repropose:
		o.coordinator.counters.reproposals.Add(1)
		err = o.reproposeBase(ctx, current)
	}
	switch {
	case err != nil:
		return false, err
	case errors.Is(decision.Result, register.ErrOutcomeUnknown):
		return true, fmt.Errorf("%w: %w", ErrNoQuorum, decision.Result)
	case decision.Result == nil && o.guard != nil:
		// Another operation has committed the write, and had no guard.
		return true, ErrGuardOutdated
	default:
		return true, decision.Result
	}
}

// backOff waits before the query that follows a conflict.
func (o *operation) backOff(ctx context.Context, attempt time.Duration) error {
	c := o.coordinator
	c.counters.retries.Add(1)
	if time.Now().After(o.deadline) {
		if o.Kind == register.Conditional && !o.WasSent() {
			return fmt.Errorf("%w: no version was accepted within %v", ErrConflict, operationTimeout)
		}
		return fmt.Errorf("%w: concurrent writes denied every version for %v", ErrNoQuorum, operationTimeout)
	}
	var random [8]byte
	c.readRandom(random[:])
	if !c.members.Sleep(time.Duration(binary.BigEndian.Uint64(random[:]) % uint64(o.Retry(attempt)))) {
		return fmt.Errorf("%w: %w", ErrNoQuorum, c.members.Lifetime.Err())
	}
	// Only a send needs checkClient. That costs a round trip, and after it a gateway cannot resend a conditional write.
	if ctx.Err() != nil {
		return members.AbandonedError{}
	}
	return nil
}

// query asks a majority about the key, with a new version unless it only reads.
func (o *operation) query(ctx context.Context) (*Value, error) {
	if o.Proposal.Mode != replica.ModeRead {
		o.Proposal.Version = o.coordinator.stampVersions(1)
	}
	values, err := o.queryKeys(ctx, o.unversioned.appendKey([]string{o.own.Key}), o.Proposal)
	o.isBucketVersioned = err == nil && o.unversioned.isVersionedIn(values)
	return &values[0], err
}

// send commits the operation's own write on top of base, which only a conditional write needs.
func (o *operation) send(ctx context.Context, base *record.Record) error {
	if o.isBucketVersioned {
		return errVersioningEnabled
	}
	if err := o.checkClient(ctx); err != nil {
		return err
	}
	item := o.own
	item.Record = o.BeginSend(item.Record, base)
	item.Provisional = o.Kind != register.Plain && item.Key[0] == record.ObjectKeySpace
	if o.release != nil {
		first, last := o.GetSent()
		if err := o.release(SentWrite{First: first, Last: last, Origin: o.origin}); err != nil {
			return err
		}
	}
	return o.coordinator.replicateCombined(ctx, newApplyRequest(o.origin, o.guard, item))[0]
}

// reproposeBase commits base at the prepared version. A barrier or a versioned write, which need no body, first try without sending it.
func (o *operation) reproposeBase(ctx context.Context, base *Value) error {
	c, reproposal := o.coordinator, base.Repropose(o.Proposal.Version)
	if (!o.MinVersion.IsZero() || o.versioning != nil) && base.BodySize() > 0 && c.canReproposeInBatch(base) {
		request := &replica.ApplyRequest{Origin: o.origin, WriteBack: true, Items: []replica.Item{base.newItem(reproposal)}}
		if err := c.applyWithoutContent(request)[0]; err == nil {
			base.setCommitted(&request.Items[0], false)
			return nil
		} else if errors.Is(err, errDenied) {
			return err
		}
	}
	return o.commitBase(ctx, base, reproposal)
}

// commitBase commits the content of base as committed, and updates base to that.
func (o *operation) commitBase(ctx context.Context, base *Value, committed record.Record) error {
	c := o.coordinator
	return c.writeBackWindows.runInWindow(ctx, &committed, func() error {
		body, err := c.content.ReadWholeBody(ctx, &base.Handle)
		if err != nil {
			return err
		}
		item := base.newItem(committed)
		item.Body = body
		err = c.commitItem(ctx, &replica.ApplyRequest{Origin: o.origin, WriteBack: true, Items: []replica.Item{item}})
		if err == nil {
			base.setCommitted(&item, true)
		}
		return err
	})
}
