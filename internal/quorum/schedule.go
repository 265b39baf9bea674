package quorum

import (
	"context"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// maxClientDelay bounds the wait of one step of a client's request, well within the timeouts of clients and proxies.
const maxClientDelay = 5 * time.Second

const (
	// A step of a listing with at most maxInteractiveRecords never waits: a viewer may be waiting for it.
	maxInteractiveRecords = 128
	// maxUnchargedListSteps bounds Coordinator.unchargedListSteps.
	maxUnchargedListSteps = 64
)

// WaitForScheduler lets tile reads go first, before or after one step of a client's request.
func (c *Coordinator) WaitForScheduler(ctx context.Context, class scheduler.Class, cost scheduler.Cost) error {
	if err := c.cluster.Scheduler.Delay(ctx, class, cost, maxClientDelay); err != nil {
		return abandonedError{}
	}
	return nil
}

// runPacedListStep is listStep, and pays afterwards, when the number of records is known. A client that leaves before that
// would list for free, so one later step pays for it in advance.
func (c *Coordinator) runPacedListStep(ctx context.Context, request replica.ListRequest, available bool) (*step, error) {
	if request.Limit <= maxInteractiveRecords {
		return c.listStep(ctx, request, available)
	}
	select {
	case <-c.unchargedListSteps:
		if err := c.WaitForScheduler(ctx, scheduler.ClassListing, scheduler.Cost{Records: min(request.Limit, maxStepLimit)}); err != nil {
			c.addUnchargedListStep()
			return nil, err
		}
	default:
	}
	result, err := c.listStep(ctx, request, available)
	if err == nil && len(result.records) > maxInteractiveRecords {
		err = c.WaitForScheduler(ctx, scheduler.ClassListing, scheduler.Cost{Records: len(result.records)})
	}
	if err != nil && ctx.Err() != nil {
		c.addUnchargedListStep()
	}
	return result, err
}

func (c *Coordinator) addUnchargedListStep() {
	select {
	case c.unchargedListSteps <- struct{}{}:
	default:
	}
}

// GetScheduler returns this node's scheduler.
func (c *Coordinator) GetScheduler() *scheduler.Scheduler { return c.cluster.Scheduler }

// GetMemberCount returns the size of the cluster.
func (c *Coordinator) GetMemberCount() int { return c.cluster.Size() }

// MaxTileRangeBytes separates a viewer's read of one tile in a large file from a download of that file in parts.
const MaxTileRangeBytes = 4 << 20

// IsScanRange reports whether a read of length bytes of v belongs to scheduler.ClassScan, and is not a tile read.
func (v *Value) IsScanRange(length int64) bool {
	return v.Size > record.MaxBodySize && length > MaxTileRangeBytes
}
