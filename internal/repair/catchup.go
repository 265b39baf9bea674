package repair

import "plenum/internal/pull"

// isCatchingUp reports whether other work should wait for this member's catch-up.
// Nothing waits for one that has stalled.
func (r *Repairer) isCatchingUp() bool {
	return r.puller.GetActivity().IsCatchingUp && !r.tracker.watchdog.isStalled(catchUpJob)
}

// IsAloneBehind reports whether this member is in a long catch-up, while every other member votes and is
// current. Those then answer clients faster, and have carried the same load during the outage.
func (r *Repairer) IsAloneBehind() bool {
	return r.puller.GetActivity().IsLong && r.isCatchingUp() && len(r.puller.SelectPeers(pull.Peer.IsDonor)) == len(r.peers)
}
