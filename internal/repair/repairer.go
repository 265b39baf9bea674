// Package repair keeps one member's replica equal to those of its peers:
// anti-entropy, bulk catch-up, recovery, damage repair, tombstone collection
// and the scrub.
package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// Repairer runs the background work of one member. Its invariants:
//
//   - Records are only pulled. Each is applied under the epoch that its donor
//     had before reading it, so the store fences what predates a purge.
//   - Package recovery decides when the member votes, and what it removes without
//     a tombstone.
type Repairer struct {
	cluster *replica.Cluster
	local   replica.Repairable
	options Options
	tracker *tracker
	// peers has the indexes of the other members, from the next higher one on,
	// so that members prefer different donors.
	peers []int
	// incarnationLock makes the check and the start of an incarnation one
	// step. It is a channel because its holder waits for a commit.
	incarnationLock chan struct{}
	// checkpointedDigest is that of the records from before the last checkpoint of this process, or nil.
	checkpointedDigest atomic.Pointer[record.Digest]
}

// New returns the Repairer of cluster.Self, whose replica is local. It does nothing until Run.
func New(cluster *replica.Cluster, local replica.Repairable, options Options) *Repairer {
	options.applyDefaults()
	r := &Repairer{
		cluster: cluster, local: local, options: options,
		tracker:         &tracker{state: trackedState{startedAt: options.Now(), recoveryPhase: PhaseWaiting}},
		incarnationLock: make(chan struct{}, 1),
	}
	for offset := 1; offset < cluster.Size(); offset++ {
		r.peers = append(r.peers, (cluster.Self+offset)%cluster.Size())
	}
	// The first report must already show a loss from before a restart.
	if local, err := r.getLocalStatus(context.Background()); err == nil {
		r.trackDataLoss(local.DataLoss)
	}
	return r
}

// Run works until ctx ends, and returns once all its goroutines have. It may
// then be called again.
func (r *Repairer) Run(ctx context.Context) {
	isVoluntary := r.stopVotingForUpgrade(ctx)
	var group sync.WaitGroup
	for _, member := range r.peers {
		group.Go(func() { r.monitorPeer(ctx, member) })
	}
	group.Go(func() { r.runGossip(ctx) })
	group.Go(func() { r.runDamageRepair(ctx) })
	group.Go(func() { r.runCollection(ctx) })
	group.Go(func() { r.runScrub(ctx) })
	group.Go(func() { r.runWatchdog(ctx) })
	for ; ctx.Err() == nil; isVoluntary = false {
		r.runRecovery(ctx, isVoluntary)
		r.runAntiEntropy(ctx)
	}
	group.Wait()
}

// waitForCatchUp charges anti-entropy, recovery or damage repair for work that was just done or is about to be.
func (r *Repairer) waitForCatchUp(ctx context.Context, recordCount int, byteCount int64) error {
	return r.cluster.Scheduler.Wait(ctx, scheduler.ClassCatchUp, scheduler.Cost{Records: recordCount, Bytes: byteCount})
}

func (r *Repairer) waitForChunk(ctx context.Context, length int64) error {
	return r.waitForCatchUp(ctx, 1, length)
}

func (r *Repairer) getCatchUpLimits() scheduler.Limits {
	return r.cluster.Scheduler.GetLimits(scheduler.ClassCatchUp)
}

func (r *Repairer) getCatchUpRate() scheduler.Rate {
	return r.cluster.Scheduler.GetRate(scheduler.ClassCatchUp)
}

func (r *Repairer) isVoting() bool { return r.local.GetHeader().Voting }

func (r *Repairer) getLocalStatus(ctx context.Context) (*replica.StatusReply, error) {
	return r.local.GetStatus(ctx, &replica.StatusRequest{})
}

// beginIncarnation begins incarnation, unless isAllowed refuses the current header.
func (r *Repairer) beginIncarnation(ctx context.Context, incarnation uint64, isAllowed func(replica.Header) bool) error {
	select {
	case r.incarnationLock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-r.incarnationLock }()
	if !isAllowed(r.local.GetHeader()) {
		return errLocalChanged
	}
	return r.local.BeginIncarnation(incarnation)
}

// logFailure logs err unless it is nil or caused by the end of ctx.
func (r *Repairer) logFailure(ctx context.Context, message string, err error, attributes ...any) {
	if err != nil && ctx.Err() == nil {
		r.options.Logger.Warn(message, append(attributes, "error", err)...)
	}
}

// sleep waits for duration, and returns the error of ctx if that ends first.
func sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}
