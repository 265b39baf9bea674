package members

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"plenum/internal/replica"
)

const (
	// maxOverdueCalls stall a DiskGuard. A slow disk thus gets new reads only as fast as it finishes old ones.
	maxOverdueCalls = 4
	// A call that is overdue by slowStartLatency begins a slow start. It divides maxDiskCalls by 2^slowStartStepCount, and
	// doubles that limit after each samplesPerSlowStartStep samples without overdue calls. Otherwise all requests
	// of one hedge delay would enter a slow disk whenever it has finished the previous ones.
	slowStartLatency                            = 2 * MaxHedgeDelay
	slowStartStepCount, samplesPerSlowStartStep = 8, 4
	// maxDiskCalls bounds the threads and buffers in the calls of one DiskGuard, and in reads of a boundedReplica.
	maxDiskCalls = 256
	// A boundedReplica has the limits of a peer's write lane.
	maxLocalApplyBytes = 4 * replica.MaxUnacknowledgedBytes
	maxLocalApplyCount = 4096
)

// DiskGuard runs the calls that may wait for this node's disk, so that their requests can go on without
// them. A system call cannot be interrupted, so each call has its own goroutine. See journal/slow-disks.md.
type DiskGuard struct {
	pool *WorkerPool
	// An overdue call has exceeded its timeout and is still running.
	callCount, overdueCount atomic.Int32
	// hadOverdueCall means that one has ended since the last sample.
	hadOverdueCall atomic.Bool
	stallMeter
	remainingSlowStartSamples atomic.Int32
	// remoteLatency is how long peers take in place of the disk.
	remoteLatency Estimate
	bypassCount   atomic.Uint64
}

func (g *DiskGuard) isStalled() bool {
	remainingStepCount := (g.remainingSlowStartSamples.Load() + samplesPerSlowStartStep - 1) / samplesPerSlowStartStep
	return g.overdueCount.Load() >= maxOverdueCalls || g.callCount.Load() >= maxDiskCalls>>remainingStepCount
}

// isSuspect reports whether the disk has overdue calls or is in a slow start.
func (g *DiskGuard) isSuspect() bool {
	return g.HasOverdueCalls() || g.remainingSlowStartSamples.Load() > 0
}

func (g *DiskGuard) takeSample() {
	g.recordSample(g.hadOverdueCall.Swap(false) || g.HasOverdueCalls(), g.HasOverdueCalls())
	if !g.HasOverdueCalls() {
		g.remainingSlowStartSamples.Store(max(g.remainingSlowStartSamples.Load()-1, 0))
	}
}

// GetHedgeDelay returns how long to wait for the disk if peers can replace it. It follows their latency,
// so that requests are not repeated on disks that are just as busy.
func (g *DiskGuard) GetHedgeDelay(queryHedgeDelay time.Duration) time.Duration {
	return max(queryHedgeDelay, 2*g.remoteLatency.Get())
}

// ObserveBypass records that peers have replaced the disk in a call that began at started.
func (g *DiskGuard) ObserveBypass(started time.Time) {
	g.bypassCount.Add(1)
	g.remoteLatency.Observe(min(time.Since(started), MaxHedgeDelay), 8)
}

// TryCall is RunCall, unless the disk is stalled.
func (g *DiskGuard) TryCall(timeout time.Duration, call func()) bool {
	return !g.isStalled() && g.RunCall(timeout, call)
}

// RunCall reports whether call has finished within timeout. If not, call keeps all that it refers to.
func (g *DiskGuard) RunCall(timeout time.Duration, call func()) bool {
	// Whichever side sets isDecided first decides whether the call is overdue.
	var isDecided atomic.Bool
	finished, started := make(chan struct{}), time.Now()
	g.callCount.Add(1)
	g.pool.Start(func() {
		call()
		g.callCount.Add(-1)
		if isDecided.Swap(true) {
			if time.Since(started) >= timeout+slowStartLatency {
				g.remainingSlowStartSamples.Store(slowStartStepCount * samplesPerSlowStartStep)
			}
			g.hungSampleCount.Store(0)
			g.hadOverdueCall.Store(true)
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

// GetBypassCount returns the number of calls of ObserveBypass.
func (g *DiskGuard) GetBypassCount() uint64 { return g.bypassCount.Load() }

// HasOverdueCalls reports whether a call has exceeded its timeout and is still running.
func (g *DiskGuard) HasOverdueCalls() bool { return g.overdueCount.Load() > 0 }

var errLocalWritesPending = fmt.Errorf("%w: this node's disk has not finished earlier writes", replica.ErrOverloaded)

// boundedReplica is the local replica in a poll. It limits the calls in progress, as the transport does for a peer.
type boundedReplica struct {
	replica.Replica
	reads, applyBytes, chunks *semaphore.Weighted
}

func newBoundedReplica(local replica.Replica) boundedReplica {
	return boundedReplica{
		local, semaphore.NewWeighted(maxDiskCalls), semaphore.NewWeighted(maxLocalApplyBytes), semaphore.NewWeighted(maxDiskCalls),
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
	return callBounded(ctx, r.reads, 1, r.Replica.ReadBody, request)
}

// Apply does not wait for its turn, since a waiting request would hold its bodies too.
func (r boundedReplica) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	var size int64
	for index := range request.Items {
		size += int64(len(request.Items[index].Body))
	}
	cost := min(max(size, maxLocalApplyBytes/maxLocalApplyCount), maxLocalApplyBytes)
	if !r.applyBytes.TryAcquire(cost) {
		return nil, errLocalWritesPending
	}
	defer r.applyBytes.Release(cost)
	return r.Replica.Apply(ctx, request)
}

// WriteBlob does not wait either.
func (r boundedReplica) WriteBlob(ctx context.Context, request *replica.WriteBlobRequest) (*replica.Header, error) {
	if !r.chunks.TryAcquire(1) {
		return nil, errLocalWritesPending
	}
	return callUntilCanceled(ctx, func() (*replica.Header, error) {
		defer r.chunks.Release(1)
		return r.Replica.WriteBlob(ctx, request)
	})
}

// ReadBlob is bounded by the queues of the disks.
func (r boundedReplica) ReadBlob(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	return callUntilCanceled(ctx, func() (*replica.DataReply, error) { return r.Replica.ReadBlob(ctx, request) })
}

// callUntilCanceled returns when ctx ends, as a call to a peer does, although call may still be in a system call.
func callUntilCanceled[R any](ctx context.Context, call func() (R, error)) (reply R, err error) {
	results := make(chan result[R], 1)
	go func() {
		reply, err := call()
		results <- result[R]{reply: reply, err: err}
	}()
	select {
	case received := <-results:
		return received.reply, received.err
	case <-ctx.Done():
		return reply, ctx.Err()
	}
}
