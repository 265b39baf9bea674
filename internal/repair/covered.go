package repair

import (
	"context"
	"errors"

	"plenum/internal/pull"
	"plenum/internal/replica"
)

// coverDonor follows a pass over all versions of donor that has ended without a failure. before is this member's status from before it.
//
// That pass was not certifying, so an overwrite may have moved a key past it. But that is a change after the donor's position.
func (r *Repairer) coverDonor(ctx context.Context, donor *pull.Session, before *replica.StatusReply) {
	// Saving a position is a commit, so idle members would otherwise keep saving each other's.
	isUnchanged := r.tracker.getState().peers[donor.Member].coveredDigest == donor.Status.Digest && !r.local.GetCoveredPosition(donor.Member).IsZero()
	if isUnchanged || donor.Status.LogEnd.IsZero() || donor.HasSkippedDamage() || before.DiskFull {
		return
	}
	err := r.local.SaveCoveredPosition(ctx, donor.Member, donor.Status.LogEnd, before)
	if r.logFailure(ctx, "cannot save the position of a verified peer", err); err == nil {
		r.tracker.update(func(state *trackedState) { state.peers[donor.Member].coveredDigest = donor.Status.Digest })
	}
}

// tryPullChanges reports whether it has certified donor without a pass. A pass over a member that has missed deletes or
// overwrites lists all its keys, while no member votes. One over a voter, or over an equal member, is short.
func (c *recoveryRun) tryPullChanges(ctx context.Context, donor *pull.Session) (bool, error) {
	covered := c.local.GetCoveredPosition(donor.Member)
	local, err := c.getLocalStatus(ctx)
	if err != nil || covered.IsZero() || donor.IsVoter() || donor.Status.DamagedCount > 0 || donor.Status.Digest == local.Digest {
		return false, err
	}
	donor.MarksDamage = true
	err = donor.PullChanges(ctx, covered)
	if err == nil || ctx.Err() != nil || errors.Is(err, pull.ErrDonorChanged) || errors.Is(err, pull.ErrLocalChanged) {
		return err == nil, err
	}
	donor.MarksDamage = false
	c.options.Logger.Info("comparing all records of a peer instead of its last changes", "peer", c.cluster.GetName(donor.Member), "cause", err)
	return false, nil
}
