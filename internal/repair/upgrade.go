package repair

import (
	"context"

	"plenum/internal/recovery"
)

// runIncarnationUpgrade makes this member recover once, when recovery.View.NeedsClockIncarnation says so.
func (r *Repairer) runIncarnationUpgrade(ctx context.Context) {
	for sleep(ctx, r.options.StatusInterval) == nil {
		view := r.getTrackedView()
		if r.refreshView(ctx, view) != nil {
			continue
		}
		if !recovery.IsCounterIncarnation(view.States[view.Self].Status.Incarnation) && r.isVoting() {
			return
		}
		if view.NeedsClockIncarnation(uint64(max(0, r.options.Now().UnixMilli()))) {
			r.logFailure(ctx, "cannot stop voting", r.local.StopVoting("the first recovery after an upgrade of a restored cluster"))
		}
	}
}
