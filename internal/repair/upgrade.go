package repair

import (
	"context"

	"plenum/internal/recovery"
)

// stopVotingForUpgrade makes a voter whose incarnation is a counter take one from the clock, and reports whether it has stopped voting.
// A backup of a discarded history may have higher counters or clock values, which would make the current disks look old.
func (r *Repairer) stopVotingForUpgrade(ctx context.Context) bool {
	header := r.local.GetHeader()
	// With a clock near 1970, a recovery would take another counter.
	hasClock := !recovery.IsCounterIncarnation(uint64(max(0, r.options.Now().UnixMilli())))
	if len(r.peers) == 0 || !header.Voting || !recovery.IsCounterIncarnation(header.Incarnation) || !hasClock {
		return false
	}
	err := r.local.StopVoting("after the upgrade to disk format 3, a majority must record a new incarnation")
	r.logFailure(ctx, "cannot stop voting", err)
	return err == nil
}
