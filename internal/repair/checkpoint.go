package repair

import (
	"context"
	"errors"

	"plenum/internal/replica"
)

// checkpointChanges advances the checkpoint of a voter, unless the last one covers the records in local, its status.
func (r *Repairer) checkpointChanges(ctx context.Context, local *replica.StatusReply) error {
	if last := r.checkpointedDigest.Load(); !local.Voting || last != nil && *last == local.Digest {
		return nil
	}
	err := r.local.AdvanceCheckpoint(ctx)
	if err == nil {
		r.checkpointedDigest.Store(new(local.Digest))
	}
	return err
}

// ListDamage begins the certification of this member by a recovering peer, which stores this member's checkpoint at
// the end. That checkpoint must cover each write for which the peer takes only a suspect mark. A restore of this
// disk would otherwise go unnoticed, and count as proof that the write had failed.
func (p reportingReplica) ListDamage(ctx context.Context, request *replica.ListDamageRequest) (*replica.ListDamageReply, error) {
	if request.Start == "" {
		local, err := p.repairer.getLocalStatus(ctx)
		if err == nil {
			err = p.repairer.checkpointChanges(ctx, local)
		}
		// The header of the reply ends the session with a member that has stopped voting.
		if err != nil && !errors.Is(err, replica.ErrNotVoting) {
			return nil, err
		}
	}
	return p.Replica.ListDamage(ctx, request)
}
