// Package repair keeps one member's replica equal to those of its peers:
// anti-entropy, bulk catch-up, recovery, damage repair, tombstone collection
// and the scrub.
package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"plenum/internal/members"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Repairer runs the background work of one member. Its invariants:
//
//   - Records are only pulled. Each is applied under the epoch that its donor
//     had before reading it, so the store fences what predates a purge.
//   - Package recovery decides when the member votes, and what it removes without
//     a tombstone.
type Repairer struct {
	cluster *members.Cluster
	local   replica.Repairable
	options Options
	tracker *tracker
	// puller also has the status of each peer, as the monitor last saw it.
	puller *pull.Puller
	// incarnationLock makes the check and the start of an incarnation one
	// step. It is a channel because its holder waits for a commit.
	incarnationLock chan struct{}
	// historyLock admits one change of the history at a time.
	historyLock   *semaphore.Weighted
	startDeadline time.Time
	// checkpointedDigest covers the records from before the last checkpoint of this process, or nil.
	checkpointedDigest atomic.Pointer[record.Digest]
}

// New returns the Repairer of cluster.Self, whose replica is local. It does nothing until Run.
func New(cluster *members.Cluster, local replica.Repairable, options Options) *Repairer {
	options.applyDefaults()
	r := &Repairer{
		cluster: cluster, local: local, options: options,
		tracker:         &tracker{state: trackedState{startedAt: options.Now(), recoveryPhase: PhaseWaiting}},
		incarnationLock: make(chan struct{}, 1),
		historyLock:     semaphore.NewWeighted(1),
		startDeadline:   time.Now().Add(options.StartDelay),
	}
	r.puller = pull.New(cluster, pullTarget{local, r}, pull.Options{
		Logger: options.Logger, CallTimeout: options.CallTimeout, PassInterval: options.PassInterval, SettleDelay: options.SettleDelay,
	})
	return r
}

// Run works until ctx ends, and returns once all its goroutines have. It may
// then be called again.
func (r *Repairer) Run(ctx context.Context) {
	var group sync.WaitGroup
	for member := range r.cluster.Replicas {
		if member != r.cluster.Self {
			group.Go(func() { r.monitorPeer(ctx, member) })
		}
	}
	group.Go(func() { r.runTransfers(ctx) })
	group.Go(func() { r.runGossip(ctx) })
	group.Go(func() { r.runHistoryChanges(ctx) })
	group.Go(func() { r.runDamageRepair(ctx) })
	group.Go(func() { r.runCollection(ctx) })
	group.Go(func() { r.runScrub(ctx) })
	group.Go(func() { r.runWatchdog(ctx) })
	group.Go(func() { r.watchQuarantine(ctx) })
	for ctx.Err() == nil {
		r.runRecovery(ctx)
		r.runAntiEntropy(ctx)
	}
	group.Wait()
}

func (r *Repairer) isStarting() bool { return time.Now().Before(r.startDeadline) }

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
		return pull.ErrLocalChanged
	}
	return r.local.BeginIncarnation(incarnation)
}

// logFailure logs err unless it is nil or caused by the end of ctx.
func (r *Repairer) logFailure(ctx context.Context, message string, err error, attributes ...any) {
	if err != nil && ctx.Err() == nil {
		r.options.Logger.Warn(message, append(attributes, "error", err)...)
	}
}
