package repair

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/record"
)

// runAntiEntropy makes passes over the voting peers until the member stops
// voting. It takes one peer at a time, so that it fetches a record only once.
func (r *Repairer) runAntiEntropy(ctx context.Context) {
	// resumeBelow has the end of the range that each deferred pass left over.
	var resumeBelow [record.MaxMembers]record.Version
	getInterval := func() time.Duration {
		return r.options.PassInterval / time.Duration(max(1, len(r.cluster.ListPeers())))
	}
	// A member that has just started may be behind, and a turn before the first status reply would delay its catch-up.
	r.waitWhileVoting(ctx, time.Now().Add(getInterval()), r.options.RecoveryInterval, r.hasDonor)
	for turn := 0; r.isVoting() && ctx.Err() == nil; turn++ {
		next := time.Now().Add(getInterval())
		if peers := r.cluster.ListPeers(); len(peers) > 0 {
			member := peers[turn%len(peers)]
			if r.puller.GetPeers()[member].IsDonor() {
				resumeBelow[member] = r.pullFromPeer(ctx, member, resumeBelow[member])
			} else if !r.hasDonor() {
				// Members that all catch up would otherwise wait for each other.
				r.puller.EndCatchUp()
			}
		}
		r.waitWhileVoting(ctx, next, r.options.StatusInterval/4, func() bool { return false })
	}
}

func (r *Repairer) hasDonor() bool {
	return len(r.puller.SelectPeers(pull.Peer.IsDonor)) > 0
}

// waitWhileVoting polls isReady until it holds, deadline has passed or the member has stopped voting.
func (r *Repairer) waitWhileVoting(ctx context.Context, deadline time.Time, pollInterval time.Duration, isReady func() bool) {
	for r.isVoting() && time.Now().Before(deadline) && ctx.Err() == nil && !isReady() {
		_ = ctxtime.Sleep(ctx, min(time.Until(deadline), pollInterval))
	}
}

// pullFromPeer makes one pass over the versions below end, or over all if end is
// zero. It returns the end for the next pass.
func (r *Repairer) pullFromPeer(ctx context.Context, member int, end record.Version) record.Version {
	var donorClock atomic.Uint64
	defer r.puller.StartSidePasses(ctx, &donorClock)()
	before, _ := r.getLocalStatus(ctx) // A store never fails this call.
	donor, err := r.puller.OpenPassSession(ctx, member)
	if err == nil && !donor.IsDonor() || errors.Is(err, pull.ErrDonorSlow) {
		return end
	} else if err == nil {
		donorClock.Store(donor.Status.Clock)
	}
	pass := &pull.Pass{Session: donor, Deferrable: true}
	if err == nil && !end.IsZero() {
		err = pass.Run(ctx, record.VersionRange{End: end})
	}
	if err == nil {
		end, err = record.Version{}, pass.Run(ctx, record.AllVersions)
	}
	switch {
	case err == nil:
		r.coverDonor(ctx, donor, before)
	case errors.Is(err, pull.ErrDeferred):
		end = pass.ResumeBelow
	case !errors.Is(err, pull.ErrOnlyDeletesCopied): // The watchdog logs that once, as a stall.
		r.logFailure(ctx, "anti-entropy pass failed", err, "peer", r.cluster.GetName(member))
	}
	r.recordPass(member, err)
	return end
}

func (r *Repairer) recordPass(member int, err error) {
	r.tracker.update(func(state *trackedState) {
		peer := &state.peers[member]
		peer.passFailure = nil
		switch {
		case err == nil:
			state.counters.Passes++
			peer.verifiedAt = r.options.Now()
			if r.puller.GetPeers()[member].IsDonor() {
				peer.behindSince = time.Time{}
			}
		case errors.Is(err, pull.ErrDeferred):
			state.counters.PassesDeferred++
			peer.markBehind(r.options.Now())
		default:
			state.counters.PassesFailed++
			peer.passFailure = err
		}
		state.pullFailure = peer.passFailure
	})
}
