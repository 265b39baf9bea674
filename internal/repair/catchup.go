package repair

import (
	"context"
	"slices"
	"time"

	"plenum/internal/pull"
	"plenum/internal/replica"
)

// startTime exceeds the time in which a member that has started polls all peers and begins its catch-up.
const startTime = 5 * time.Second

// isCatchingUp reports whether other work should wait for this member's catch-up.
// Nothing waits for one that has stalled.
func (r *Repairer) isCatchingUp() bool {
	return r.puller.GetActivity().IsCatchingUp && !r.tracker.watchdog.isStalled(catchUpJob)
}

// IsAloneBehind reports whether this member is in a long catch-up, while every other member votes and is
// current. Those then answer clients faster, and have carried the same load during the outage.
func (r *Repairer) IsAloneBehind() bool {
	return r.puller.GetActivity().IsLong && r.isCatchingUp() && len(r.puller.SelectPeers(pull.Peer.IsDonor)) == len(r.cluster.ListPeers())
}

// MayHaveStartedBehind covers the time before IsAloneBehind can tell. Clients that came then would meet cold caches,
// and be sent away again.
func (r *Repairer) MayHaveStartedBehind() bool {
	if state := r.tracker.getState(); r.options.Now().Sub(state.startedAt).Abs() >= startTime || state.counters.Passes > 0 || len(r.cluster.ListPeers()) == 0 {
		return false
	}
	local, _ := r.getLocalStatus(context.Background()) // A store never fails this call.
	peers := r.puller.GetPeers()
	return mayBeFarBehind(local, peers[:])
}

// mayBeFarBehind compares the record counts. Until a peer has answered, it assumes that a large store is behind.
func mayBeFarBehind(local *replica.StatusReply, peers []pull.Peer) bool {
	if !slices.ContainsFunc(peers, pull.Peer.IsReachable) {
		return local.Digest.Count >= pull.LongCatchUpRecordCount
	}
	return slices.ContainsFunc(peers, func(peer pull.Peer) bool {
		return peer.IsDonor() && peer.Status.Digest.Count >= local.Digest.Count+pull.LongCatchUpRecordCount
	})
}
