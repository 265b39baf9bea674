package members

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	// QueryTimeout keeps a refusal within 2 s even if peers stay silent.
	QueryTimeout = 1500 * time.Millisecond
	// TransferTimeout bounds calls that wait for a disk. The transport reports
	// an unreachable member much sooner.
	TransferTimeout = 10 * time.Second
	// RefusalDelay is how long the remaining members get once a refusal has kept the others from being a majority.
	RefusalDelay = time.Second
)

// Client calls the members for the client operations of one node, and learns from their replies whom to ask first.
type Client struct {
	*Cluster
	health
	// Lifetime ends at Close. Calls that outlive their request derive from it.
	Lifetime context.Context
	Pool     WorkerPool
	// A listing may be slow on a healthy disk, so it has its own guard.
	IndexGuard, ListGuard DiskGuard

	now func() time.Time
	// boundedReplicas is Cluster.Replicas with a boundedReplica for this member.
	boundedReplicas []replica.Replica
	bodyStalls      stallMeter
	wasBodyDiskSlow atomic.Bool
	cancel          context.CancelFunc
	workers         sync.WaitGroup
}

// NewClient returns a Client with the wall clock now. It knows no voting peer until Start.
func NewClient(view *Cluster, now func() time.Time) *Client {
	c := &Client{Cluster: view, now: now, boundedReplicas: slices.Clone(view.Replicas)}
	c.boundedReplicas[view.Self] = newBoundedReplica(view.Replicas[view.Self])
	c.Lifetime, c.cancel = context.WithCancel(context.Background())
	c.Pool.tasks, c.Pool.closed = make(chan func()), c.Lifetime.Done()
	c.IndexGuard.pool, c.ListGuard.pool = &c.Pool, &c.Pool
	return c
}

// Start sends a heartbeat to each peer after every interval, until Close. It calls observeHeartbeat for each reply.
func (c *Client) Start(interval time.Duration, observeHeartbeat func(member int)) {
	c.gaps.minGapDuration = 2 * interval
	for member := range c.Replicas {
		c.StartPeriodicTask(interval, func() {
			if c.GetPeers().Contains(member) {
				c.sendHeartbeat(member, observeHeartbeat)
			} else {
				c.voting[member].Store(false)
			}
		})
	}
	c.StartPeriodicTask(interval, c.ObserveWallClock)
	c.StartPeriodicTask(diskSampleInterval, c.sampleDisks)
}

// Close ends Lifetime, and waits for the tasks.
func (c *Client) Close() {
	c.cancel()
	c.workers.Wait()
}

// StartTask runs task in the background. It must return once Lifetime has ended.
func (c *Client) StartTask(task func()) { c.workers.Go(task) }

// StartPeriodicTask runs step in the background, with interval between runs, until Close.
func (c *Client) StartPeriodicTask(interval time.Duration, step func()) {
	c.StartTask(func() {
		for running := true; running; running = c.Sleep(interval) {
			step()
		}
	})
}

// GetReplica returns the replica of member. Calls to this member are bounded like those to a peer.
func (c *Client) GetReplica(member int) replica.Replica { return c.boundedReplicas[member] }

// IsReady reports whether a majority was voting at the last contact. This member counts unless its disk is hung.
func (c *Client) IsReady() bool {
	voters := c.GetVoters()
	if c.IndexGuard.isHung() || voters&c.GetPeers() == 0 && c.bodyStalls.isHung() {
		voters.Remove(c.Self)
	}
	return c.GetConfiguration().IsMajority(voters) && !c.IsRemoved() && !c.IsObsolete()
}

// GetVoters returns the members that were voting at the last contact.
func (c *Client) GetVoters() (voters cluster.Set) {
	for member := range c.GetConfiguration().Members.All() {
		if c.IsVoting(member) {
			voters.Add(member)
		}
	}
	return voters
}

// GetPeers returns the other members.
func (c *Client) GetPeers() cluster.Set {
	return c.GetConfiguration().Members &^ cluster.NewSet(c.Self)
}

// Sleep waits for duration, and returns false if Close comes first.
func (c *Client) Sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-c.Lifetime.Done():
		return false
	}
}

// maxClientDelay bounds the wait of one step of a client's request, well within the timeouts of clients and proxies.
const maxClientDelay = 5 * time.Second

// WaitForScheduler lets tile reads go first, before or after one step of a client's request.
func (c *Client) WaitForScheduler(ctx context.Context, class scheduler.Class, cost scheduler.Cost) error {
	if err := c.Scheduler.Delay(ctx, class, cost, maxClientDelay); err != nil {
		return AbandonedError{}
	}
	return nil
}
