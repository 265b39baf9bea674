package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// maxParallelWriteBacks bounds the write-backs of one read or listing.
	maxParallelWriteBacks = 16
	// A read repair waits readRepairDelay, by which time a write that was only
	// in flight has landed. The queue size thus limits repairs to 256 a second;
	// anti-entropy covers those that overflow.
	readRepairDelay     = 250 * time.Millisecond
	readRepairQueueSize = 64
)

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

// readRepair is a version that a read found missing on some members.
type readRepair struct {
	write             record.KeyVersion
	size              int64
	holders, laggards memberSet
	due               time.Time
}

func (c *Coordinator) scheduleReadRepair(value *Value) {
	for member := range (value.laggards & c.getPeers()).all() {
		c.health.observeLag(member)
	}
	select {
	case c.readRepairs <- readRepair{value.KeyVersion(), value.BodySize(), value.holders, value.laggards, time.Now().Add(readRepairDelay)}:
	default:
	}
}

func (c *Coordinator) runReadRepairs() {
	for {
		select {
		case repair := <-c.readRepairs:
			if c.sleep(time.Until(repair.due)) {
				for member := range repair.laggards.all() {
					if err := c.repairMember(&repair, c.cluster.Replicas[member]); err != nil {
						c.logger.Debug("read repair failed", "member", c.cluster.Names[member], "error", err)
					}
				}
			}
		case <-c.lifetime.Done():
			return
		}
	}
}

// repairMember sends the record to target if that still lacks it. It leaves
// missing blobs to anti-entropy, which throttles them.
func (c *Coordinator) repairMember(repair *readRepair, target replica.Replica) error {
	ctx, cancel := context.WithTimeout(c.lifetime, transferTimeout)
	defer cancel()
	reply, err := target.Query(ctx, &replica.QueryRequest{Keys: []record.KeyVersion{repair.write}})
	if err != nil || len(reply.Differences) == 0 || repair.write.Version.Less(reply.Differences[0].Entry.Version) {
		return err
	}
	request, err := c.fetchForApply(repair.write, repair.size, repair.holders)
	if err != nil {
		return err
	}
	c.counters.readRepairs.Add(1)
	request.Background = true
	_, err = target.Apply(ctx, request)
	return err
}
