package quorum

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// maxParallelWriteBacks bounds the write-backs of one read or listing.
const maxParallelWriteBacks = 16

// writeBackAll makes a majority hold each value or a newer version. Concurrent
// readers of one version share one write-back.
func (c *Coordinator) writeBackAll(ctx context.Context, values []*Value) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelWriteBacks)
	for _, value := range values {
		write, size, holders := value.KeyVersion(), value.BodySize(), value.holders
		group.Go(func() error {
			if value.mayBePurged {
				if err := c.checkStillHeld(ctx, write, holders); err != nil {
					return err
				}
			}
			if ctx.Err() == nil {
				select {
				case result := <-c.writeBacks.DoChan(write.Version.String()+write.Key, func() (any, error) {
					return nil, c.writeBack(write, size, holders)
				}):
					return result.Err
				case <-ctx.Done():
				}
			}
			return fmt.Errorf("%w: write-back: %w", ErrNoQuorum, ctx.Err())
		})
	}
	return group.Wait()
}

// checkStillHeld returns ErrBodyGone unless one of holders has exactly write now.
// No newer tombstone can then have been purged, since that needs every member.
// The write-back proves less: it may be shared, and accepts a newer version.
func (c *Coordinator) checkStillHeld(ctx context.Context, write record.KeyVersion, holders memberSet) error {
	request := &replica.QueryRequest{Keys: []record.KeyVersion{write}}
	_, err := askAny(ctx, c, holders, 0, func(ctx context.Context, target replica.Replica) (*replica.QueryReply, error) {
		reply, err := target.Query(ctx, request)
		if err == nil && len(reply.Differences) > 0 && reply.Differences[0].Entry.Version != write.Version {
			return nil, replica.ErrGone
		}
		return reply, err
	})
	return err
}

// writeBack returns ErrBodyGone if the read must start again.
func (c *Coordinator) writeBack(write record.KeyVersion, size int64, holders memberSet) error {
	c.counters.writeBacks.Add(1)
	request, err := c.fetchForApply(write, size, holders)
	if err == nil {
		err = c.replicate(c.lifetime, request)
	}
	if errors.Is(err, replica.ErrFenced) || errors.Is(err, replica.ErrDamaged) {
		return ErrBodyGone
	}
	return err
}

// fetchForApply returns a request that stores write or a newer version.
func (c *Coordinator) fetchForApply(write record.KeyVersion, size int64, holders memberSet) (*replica.ApplyRequest, error) {
	origin := c.cluster.CaptureOrigin()
	request := &replica.FetchRequest{Keys: []string{write.Key}, MaxBytes: record.MaxBodySize}
	reply, err := askAny(c.lifetime, c, holders, size, func(ctx context.Context, target replica.Replica) (*replica.FetchReply, error) {
		reply, err := target.Fetch(ctx, request)
		if err == nil && (len(reply.Items) != 1 || reply.Items[0].Damaged || reply.Items[0].Version.Less(write.Version)) {
			return nil, replica.ErrGone
		}
		return reply, err
	})
	if err != nil {
		return nil, err
	}
	return &replica.ApplyRequest{Origin: origin, Items: reply.Items}, nil
}
