package quorum

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"plenum/internal/replica"
)

const (
	// maxOverdueCalls stall a diskGuard. A slow disk thus gets new reads only as fast as it finishes old ones.
	maxOverdueCalls = 4
	// A call that is overdue by probationLatency starts a probation. It divides maxDiskCalls by 2^probationStepCount, and
	// doubles that limit after each samplesPerProbationStep samples without overdue calls. Otherwise all requests
	// of one hedge delay would enter a slow disk whenever it has finished the previous ones.
	probationLatency                            = 2 * maxHedgeDelay
	probationStepCount, samplesPerProbationStep = 6, 4
	// maxDiskCalls bounds the threads and buffers in the calls of one diskGuard, and in reads of a boundedReplica.
	maxDiskCalls = 256
	// A diskGuard is sampled every diskSampleInterval. Its stallScore rises by 1 if it has overdue calls, and otherwise
	// falls by stallScoreDecrement. The status reports a score that stays at or above minStallScore for diskStallTimeout.
	diskSampleInterval           = 250 * time.Millisecond
	stallScoreDecrement          = 3
	minStallScore, maxStallScore = 4, 12
	diskStallTimeout             = 2 * time.Second
	// A boundedReplica has the limits of a peer's write lane.
	maxLocalApplyBytes = 4 * replica.MaxUnacknowledgedBytes
	maxLocalApplyCount = 4096
)

// diskGuard runs the calls that may wait for this node's disk, so that their requests can go on without
// them. A system call cannot be interrupted, so each call has its own goroutine. See journal/slow-disks.md.
type diskGuard struct {
	pool *workerPool
	// An overdue call has exceeded its timeout and is still running.
	callCount, overdueCount atomic.Int32
	stallScore              atomic.Int32
	// hungSampleCount counts the samples in a row with overdue calls of which none has ended.
	hungSampleCount           atomic.Int32
	remainingProbationSamples atomic.Int32
	// remoteLatency is how long peers take in place of the disk.
	remoteLatency estimate
	bypassCount   atomic.Uint64
}

func (g *diskGuard) isStalled() bool {
	remainingStepCount := (g.remainingProbationSamples.Load() + samplesPerProbationStep - 1) / samplesPerProbationStep
	return g.overdueCount.Load() >= maxOverdueCalls || g.callCount.Load() >= maxDiskCalls>>remainingStepCount
}

// isSuspect reports whether the disk has overdue calls or is on probation.
func (g *diskGuard) isSuspect() bool {
	return g.hasOverdueCalls() || g.remainingProbationSamples.Load() > 0
}

func (g *diskGuard) isFull() bool { return g.callCount.Load() >= maxDiskCalls }

// isHung reports whether no overdue call has ended for as long as a query may take.
func (g *diskGuard) isHung() bool {
	return time.Duration(g.hungSampleCount.Load())*diskSampleInterval >= queryTimeout
}

func (g *diskGuard) takeSample() {
	if g.hasOverdueCalls() {
		g.stallScore.Store(min(g.stallScore.Load()+1, maxStallScore))
		g.hungSampleCount.Add(1)
	} else {
		g.stallScore.Store(max(g.stallScore.Load()-stallScoreDecrement, 0))
		g.hungSampleCount.Store(0)
		g.remainingProbationSamples.Store(max(g.remainingProbationSamples.Load()-1, 0))
	}
}

// getHedgeDelay returns how long to wait for the disk if peers can replace it. It follows their latency,
// so that requests are not repeated on disks that are just as busy.
func (g *diskGuard) getHedgeDelay(h *health) time.Duration {
	return max(h.getHedgeDelay(), 2*g.remoteLatency.get())
}

// observeBypass records that peers have replaced the disk in a call that began at started.
func (g *diskGuard) observeBypass(started time.Time) {
	g.bypassCount.Add(1)
	g.remoteLatency.observe(min(time.Since(started), maxHedgeDelay), 8)
}

// tryCall is runCall, unless the disk is stalled.
func (g *diskGuard) tryCall(timeout time.Duration, call func()) bool {
	return !g.isStalled() && g.runCall(timeout, call)
}

// runCall reports whether call has finished within timeout. If not, call keeps all that it refers to.
func (g *diskGuard) runCall(timeout time.Duration, call func()) bool {
	// Whichever side sets isDecided first decides whether the call is overdue.
	var isDecided atomic.Bool
	finished, started := make(chan struct{}), time.Now()
	g.callCount.Add(1)
	g.pool.start(func() {
		call()
		g.callCount.Add(-1)
		if isDecided.Swap(true) {
			if time.Since(started) >= timeout+probationLatency {
				g.remainingProbationSamples.Store(probationStepCount * samplesPerProbationStep)
			}
			g.hungSampleCount.Store(0)
			g.overdueCount.Add(-1)
		}
		close(finished)
	})
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-finished:
		return true
	case <-timer.C:
	}
	if isDecided.Swap(true) {
		return true
	}
	g.overdueCount.Add(1)
	return false
}

func (g *diskGuard) hasOverdueCalls() bool { return g.overdueCount.Load() > 0 }

func (g *diskGuard) isSlow() bool { return g.stallScore.Load() >= minStallScore }

func getDiskJobState(name string, isSlow bool) replica.JobState {
	return replica.JobState{
		Name: name, HasWork: isSlow, Timeout: diskStallTimeout,
		Cause: "This node's disk is slow or does not respond. Its clients are served through the other nodes.",
	}
}

func (c *Coordinator) sampleDisks() {
	c.indexGuard.takeSample()
	for _, guard := range c.bodyGuards.getAll() {
		guard.takeSample()
	}
}

// GetJobStates implements replica.JobReporter.
func (c *Coordinator) GetJobStates() []replica.JobState {
	return []replica.JobState{
		getDiskJobState("index lookups", c.indexGuard.isSlow()),
		getDiskJobState("body reads", slices.ContainsFunc(c.bodyGuards.getAll(), (*bodyGuard).isSlow)),
	}
}

// boundedReplica is the local replica in a poll. It limits the calls in progress, as the transport does for a peer.
type boundedReplica struct {
	replica.Replica
	reads, applyBytes *semaphore.Weighted
	// bodyGuard limits the reads of content. A caller that knows the body's disk sets it in a copy.
	bodyGuard *bodyGuard
}

func newBoundedReplica(local replica.Replica, guard *bodyGuard) boundedReplica {
	return boundedReplica{
		Replica: local, reads: semaphore.NewWeighted(maxDiskCalls), applyBytes: semaphore.NewWeighted(maxLocalApplyBytes), bodyGuard: guard,
	}
}

func callBounded[Q, R any](
	ctx context.Context, calls *semaphore.Weighted, cost int64, method func(context.Context, Q) (R, error), request Q,
) (reply R, err error) {
	if err := calls.Acquire(ctx, cost); err != nil {
		return reply, err
	}
	defer calls.Release(cost)
	return method(ctx, request)
}

func (r boundedReplica) Query(ctx context.Context, request *replica.QueryRequest) (*replica.QueryReply, error) {
	return callBounded(ctx, r.reads, 1, r.Replica.Query, request)
}

func (r boundedReplica) Propose(ctx context.Context, request *replica.QueryRequest) (*replica.QueryReply, error) {
	return callBounded(ctx, r.reads, 1, r.Replica.Propose, request)
}

func (r boundedReplica) List(ctx context.Context, request *replica.ListRequest) (*replica.ListReply, error) {
	return callBounded(ctx, r.reads, 1, r.Replica.List, request)
}

func (r boundedReplica) Fetch(ctx context.Context, request *replica.FetchRequest) (*replica.FetchReply, error) {
	return callBounded(ctx, r.reads, 1, r.Replica.Fetch, request)
}

func (r boundedReplica) ReadBody(ctx context.Context, request *replica.ReadBodyRequest) (*replica.DataReply, error) {
	budget, cost := r.bodyGuard.getReadBudget(request.Length)
	return callBounded(ctx, budget, cost, r.Replica.ReadBody, request)
}

func (r boundedReplica) ReadBlob(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	budget, cost := r.bodyGuard.getReadBudget(request.Length)
	return callBounded(ctx, budget, cost, r.Replica.ReadBlob, request)
}

// Apply does not wait for its turn, since a waiting request would hold its bodies too.
func (r boundedReplica) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	var size int64
	for index := range request.Items {
		size += int64(len(request.Items[index].Body))
	}
	cost := min(max(size, maxLocalApplyBytes/maxLocalApplyCount), maxLocalApplyBytes)
	if !r.applyBytes.TryAcquire(cost) {
		return nil, fmt.Errorf("%w: this node's disk has not finished earlier writes", ErrOverloaded)
	}
	defer r.applyBytes.Release(cost)
	return r.Replica.Apply(ctx, request)
}
