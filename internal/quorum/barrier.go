package quorum

import (
	"context"
	"time"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// ReadWithBarrier returns the record of key, for which record.HasPromises must be true, and reproposes it. A write
// that failed before the call has then taken effect, or never will. isAbandoned is as in Write.
func (c *Coordinator) ReadWithBarrier(ctx context.Context, key string, isAbandoned func() bool) (*record.Record, error) {
	o := &operation{pendingCommit: &pendingCommit{IsAbandoned: isAbandoned}, deadline: time.Now().Add(operationTimeout)}
	o.Kind, o.own.Key, o.Proposal.Mode = register.Barrier, key, replica.ModePrepare
	o.begin(c)
	if err := o.checkClient(ctx); err != nil {
		return nil, err
	}
	value, err := o.run(ctx, nil)
	if err != nil {
		return nil, explainWriteFailure(err)
	}
	return &value.Record, nil
}
