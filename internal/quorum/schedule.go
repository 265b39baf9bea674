package quorum

import (
	"context"

	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	// A step of a listing with at most maxInteractiveRecords never waits: a viewer may be waiting for it.
	maxInteractiveRecords = 128
	// maxUnchargedListSteps bounds Coordinator.unchargedListSteps.
	maxUnchargedListSteps = 64
)

// WaitForScheduler lets tile reads go first, before or after one step of a client's request.
func (c *Coordinator) WaitForScheduler(ctx context.Context, class scheduler.Class, cost scheduler.Cost) error {
	return c.members.WaitForScheduler(ctx, class, cost)
}

// runPacedListStep is listStep, and pays afterwards, when the number of records is known. A client that leaves before that
// would list for free, so one later step pays for it in advance.
func (c *Coordinator) runPacedListStep(ctx context.Context, request replica.ListRequest, options readOptions) (*step, error) {
	if request.Limit <= maxInteractiveRecords {
		return c.listStep(ctx, request, options)
	}
	select {
	case <-c.unchargedListSteps:
		if err := c.WaitForScheduler(ctx, scheduler.ClassListing, scheduler.Cost{Records: min(request.Limit, maxStepLimit)}); err != nil {
			c.addUnchargedListStep()
			return nil, err
		}
	default:
	}
	result, err := c.listStep(ctx, request, options)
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
func (c *Coordinator) GetMemberCount() int { return max(1, c.cluster.Size()) }
