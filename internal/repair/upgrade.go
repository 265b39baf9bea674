package repair

import (
	"context"

	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// runIncarnationUpgrade makes this member recover once, when recovery.View.NeedsClockIncarnation says so.
func (r *Repairer) runIncarnationUpgrade(ctx context.Context) {
	for sleep(ctx, r.options.StatusInterval) == nil {
		view := r.getTrackedView()
		if r.refreshView(ctx, view) != nil || !view.States[view.Self].Status.Voting {
			continue
		}
		if !recovery.IsCounterIncarnation(view.States[view.Self].Status.Incarnation) {
			return
		}
		gossip := &replica.Gossip{}
		gossip.VoterLossTimes[view.Self] = 1 // This precedes every loss, and an earlier release reports 0.
		if _, err := r.mergeGossip(ctx, gossip); err == nil && view.NeedsClockIncarnation(uint64(max(0, r.options.Now().UnixMilli()))) {
			r.logFailure(ctx, "cannot stop voting", r.local.StopVoting("each member recovers once after the upgrade to disk format 3"))
		}
	}
}
