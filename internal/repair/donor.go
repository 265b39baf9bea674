package repair

import (
	"context"
	"encoding/json"

	"plenum/internal/replica"
)

// GetReplica returns the local replica as peers must see it: their background work
// yields to this node's tile reads, and its status has CatchingUp and Report.
func (r *Repairer) GetReplica() replica.Replica {
	return reportingReplica{pacedReplica{r.local, r.cluster, r.options.CallTimeout / 4}, r}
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
