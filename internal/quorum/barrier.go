package quorum

import (
	"context"
	"fmt"
	"time"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// ReadWithBarrier returns the record of key, for which record.HasPromises must be true, once it is committed above
// every version that was sent before the call. A write that failed before the call has then taken effect, or never
// will. One reproposal serves all concurrent calls. isDisconnected, unless nil, reports whether the client has left.
func (c *Coordinator) ReadWithBarrier(ctx context.Context, key string, isDisconnected func() bool) (*record.Record, error) {
	o, err := beginUnfenced(func() (*operation, error) { return c.beginBarrier(ctx, key, isDisconnected) })
	if err != nil {
		return nil, err
	}
	if err := o.checkClient(ctx); err != nil {
		return nil, err
	}
	// The lock limits the prepares that deny each other to one for each member.
	hasWaited, err := c.keyLocks.lock(ctx, key, o.deadline)
	if err != nil {
		return nil, fmt.Errorf("%w: earlier requests for the key through this node did not finish", ErrNoQuorum)
	}
	defer c.keyLocks.unlock(key, record.Version{}, false)
	if o.Proposal.Mode = replica.ModePrepare; hasWaited {
		o.Proposal.Mode = replica.ModeRead
	}
	value, err := o.run(ctx, nil)
	if err != nil {
		return nil, explainWriteFailure(err)
	}
	return &value.Record, nil
}

// beginBarrier returns a read whose MinVersion exceeds the floor of a majority. Its query makes no promise.
func (c *Coordinator) beginBarrier(ctx context.Context, key string, isDisconnected func() bool) (*operation, error) {
	o := &operation{pendingCommit: &pendingCommit{IsDisconnected: isDisconnected}, deadline: time.Now().Add(operationTimeout)}
	o.Kind, o.own.Key, o.Proposal.Mode = register.Read, key, replica.ModePropose
	o.begin(c)
	_, err := o.query(ctx)
	o.MinVersion = c.stampVersions(1)
	return o, err
}
