package repair

import (
	"context"

	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// runIncarnationUpgrade records that this member has voted under this release. It then makes the member
// recover once, when recovery.View.NeedsClockIncarnation says so.
func (r *Repairer) runIncarnationUpgrade(ctx context.Context) {
	gossip := &replica.Gossip{}
	gossip.VoterLossTimes[r.cluster.Self] = 1 // This precedes every loss, and an earlier release has 0.
	for sleep(ctx, r.options.StatusInterval) == nil {
		// With a clock near 1970, a recovery would take another counter.
		if !r.isVoting() || recovery.IsCounterIncarnation(uint64(max(0, r.options.Now().UnixMilli()))) {
			continue
		}
		local, err := r.mergeGossip(ctx, gossip)
		if err == nil && !recovery.IsCounterIncarnation(local.Incarnation) {
			return
		}
		if view := r.getTrackedView(); r.refreshView(ctx, view) == nil && view.NeedsClockIncarnation() {
			r.logFailure(ctx, "cannot stop voting", r.local.StopVoting("each member recovers once after the upgrade to disk format 3"))
		}
	}
}
