package repair

import (
	"context"
	"encoding/json"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// GetReplica returns the local replica as peers must see it: their background work
// yields to this node's tile reads, and its status has CatchingUp and Report.
func (r *Repairer) GetReplica() replica.Replica {
	return reportingReplica{r.puller.NewPacedReplica(r.local), r}
}

type reportingReplica struct {
	replica.Replica
	repairer *Repairer
}

func (p reportingReplica) GetStatus(ctx context.Context, request *replica.StatusRequest) (*replica.StatusReply, error) {
	stored, err := p.Replica.GetStatus(ctx, request)
	if err != nil {
		return nil, err
	}
	status := *stored
	status.CatchingUp = p.repairer.isCatchingUp()
	if !request.OmitReport {
		status.Report, err = json.Marshal(p.repairer.GetReport())
	}
	return &status, err
}

// Apply refuses a reproposal that would replace a later write, if it began under a superseded incarnation of its
// coordinator. It may have been prepared before this member's handshake, on old disks for which an operator has vouched.
func (p reportingReplica) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	if origin := request.Origin; request.WriteBack && p.repairer.isSupersededOrigin(origin) {
		var local replica.LocalEntry
		for index := range request.Items {
			item := &request.Items[index]
			if err := p.repairer.local.Lookup(item.Key, &local); err != nil {
				return nil, err
			}
			if local.Version.Less(item.Version) && item.GetWriteVersion().Less(local.GetWriteVersion()) {
				return nil, fmt.Errorf("member %d sent a reproposal under the superseded incarnation %d: %w",
					origin.Member, origin.Epoch.Incarnation, replica.ErrFenced)
			}
		}
	}
	if count := len(request.Items); count >= scheduler.MinMassDeleteKeys && request.Items[0].Tombstone && request.Items[count-1].Tombstone {
		p.repairer.cluster.Scheduler.ObservePeerDeletes(count)
	}
	return p.Replica.Apply(ctx, request)
}

// isSupersededOrigin is false for an origin.Member outside the cluster, which the store refuses.
func (r *Repairer) isSupersededOrigin(origin replica.Origin) bool {
	return origin.Member >= 0 && origin.Member < record.MaxMembers && r.isSuperseded(origin.Member, origin.Epoch.Incarnation)
}
