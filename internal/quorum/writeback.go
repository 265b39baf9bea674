package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// maxParallelWriteBacks bounds the write-backs of one read or listing.
const maxParallelWriteBacks = 16

// writeBackAll replaces each value with a committed one: itself if possible.
func (c *Coordinator) writeBackAll(ctx context.Context, values []*Value) error {
	if slices.ContainsFunc(values, func(value *Value) bool { return isLargeWriteBack(&value.Record) }) {
		var cancel context.CancelFunc
		ctx, cancel = suspendRequest(ctx)
		defer cancel()
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelWriteBacks)
	for _, value := range values {
		group.Go(func() error {
			item, err := c.shareWriteBack(ctx, value)
			if err == nil {
				value.setCommitted(item, len(values) == 1)
			}
			return err
		})
	}
	return group.Wait()
}

// ReadNewer follows an OpenBody of value that failed with ErrBodyGone. It replaces value with a committed
// record that is at least as new, possibly a tombstone, and whose body is in memory. A new Read would
// race the next overwrite again, which on a busy key it can lose any number of times.
func (c *Coordinator) ReadNewer(ctx context.Context, value *Value) error {
	if value.certainty != register.Committed || len(value.Blobs) > 0 {
		return ErrBodyGone
	}
	return c.writeBackAll(ctx, []*Value{value})
}

// guardedItem is the result of a write-back. guard, unless nil, is a bucket version with which a majority held item.
type guardedItem struct {
	item  *replica.Item
	guard *record.KeyVersion
}

// shareWriteBack is writeBack, which concurrent readers of one version run only once.
func (c *Coordinator) shareWriteBack(ctx context.Context, value *Value) (*replica.Item, error) {
	write, winner, holders, guard := value.KeyVersion(), value.Record, value.Holders, value.guard
	if value.mayBePurged {
		if err := c.checkStillHeld(ctx, write, holders); err != nil {
			return nil, err
		}
	}
	if ctx.Err() == nil {
		isInitiator := false
		results := c.writeBacks.DoChan(write.Version.String()+write.Key, func() (any, error) {
			isInitiator = true
			item, isGuarded, err := c.writeBack(&winner, holders, guard)
			if !isGuarded {
				guard = nil
			}
			return guardedItem{item, guard}, err
		})
		select {
		case result := <-results:
			item := result.Val.(guardedItem).item
			value.guard = result.Val.(guardedItem).guard
			// An older record was current at some time after the initiator's query, which
			// may be before this reader began.
			if result.Err == nil && !isInitiator && item.Version.Less(write.Version) {
				return nil, ErrBodyGone
			}
			return item, result.Err
		case <-ctx.Done():
		}
	}
	return nil, fmt.Errorf("%w: write-back: %w", ErrNoQuorum, ctx.Err())
}

// checkStillHeld returns ErrBodyGone unless one of holders has exactly write now.
// No newer tombstone can then have been purged, since that needs every member.
// The write-back proves less: it may be shared, and accepts a newer version.
func (c *Coordinator) checkStillHeld(ctx context.Context, write record.KeyVersion, holders cluster.Set) error {
	request := &replica.QueryRequest{Keys: []record.KeyVersion{write}}
	p := members.NewPoll(ctx, c.members, holders, members.TransferTimeout, func(ctx context.Context, target replica.Replica) (*replica.QueryReply, error) {
		reply, err := target.Query(ctx, request)
		if err == nil && len(reply.Differences) > 0 && reply.Differences[0].Entry.Version != write.Version {
			return nil, replica.ErrGone
		}
		return reply, err
	})
	defer p.Cancel()
	p.Collect(members.IsAny, 2*c.members.GetHedgeDelay())
	_, err := p.GetAnyReply()
	return err
}

// writeBack returns a record that is committed, and at least as new as any that was
// committed when a query found winner to be the highest. It returns ErrBodyGone if the
// read must start again. isGuarded means that a majority held the record before any newer version of guard, which may be nil.
func (c *Coordinator) writeBack(
	winner *record.Record, holders cluster.Set, guard *record.KeyVersion,
) (item *replica.Item, isGuarded bool, err error) {
	c.counters.writeBacks.Add(1)
	started := time.Now()
	var request *replica.ApplyRequest
	err = c.writeBackWindows.runInWindow(c.members.Lifetime, winner, func() (err error) {
		if request, err = c.content.FetchForApply(winner.KeyVersion(), winner.BodySize(), holders); err != nil {
			return err
		}
		request.WriteBack, request.Guard = true, guard
		return c.commitItem(c.members.Lifetime, request)
	})
	switch {
	case request == nil:
		return nil, false, err
	case errors.Is(err, errDenied):
		item, err = c.readUnderContention(request.Items[0].KeyVersion(), time.Since(started))
		return item, false, err
	case errors.Is(err, replica.ErrFenced):
		return nil, false, ErrBodyGone
	case errors.Is(err, ErrGuardOutdated):
		return &request.Items[0], false, nil
	}
	return &request.Items[0], true, err
}

// readUnderContention returns a committed record after promises have denied the
// write-back of a version. The write that holds them usually commits a record meanwhile; if not, the
// highest record is reproposed.
func (c *Coordinator) readUnderContention(denied record.KeyVersion, attempt time.Duration) (*replica.Item, error) {
	o := &operation{pendingCommit: &pendingCommit{}, deadline: time.Now().Add(operationTimeout)}
	o.Kind, o.own.Key, o.LastOffered = register.Read, denied.Key, denied.Version
	o.begin(c)
	value, err := o.retry(c.members.Lifetime, attempt)
	if err != nil {
		return nil, err
	}
	item := &replica.Item{Entry: value.Entry}
	item.Body, err = c.content.ReadWholeBody(c.members.Lifetime, &value.Handle)
	return item, err
}
