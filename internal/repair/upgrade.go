package repair

import (
	"context"

	"plenum/internal/recovery"
)

// stopVotingForUpgrade makes a voter that an earlier release has left take an incarnation from the clock, and reports whether it has
// stopped voting. A backup of a discarded history may have higher counters or clock values, which would make the current disks look old.
func (r *Repairer) stopVotingForUpgrade(ctx context.Context) bool {
	local, err := r.getLocalStatus(ctx)
	// With a clock near 1970, a recovery would take another counter.
	hasClock := !recovery.IsCounterIncarnation(uint64(max(0, r.options.Now().UnixMilli())))
	if err != nil || len(r.peers) == 0 || !local.Voting || !recovery.NeedsUpgradeFork(r.cluster.Self, local) || !hasClock {
		return false
	}
	err = r.local.SuspendVoting("after the upgrade to disk format 3, a majority must record a new incarnation")
	r.logFailure(ctx, "cannot stop voting", err)
	return err == nil
}
