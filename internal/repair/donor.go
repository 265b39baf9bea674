package repair

import (
	"context"
	"encoding/json"

	"plenum/internal/replica"
)

// GetReplica returns the local replica as peers must see it: background reads
// are throttled, and its status has CatchingUp and Report.
func (r *Repairer) GetReplica() replica.Replica { return donorReplica{r.local, r} }

// donorReplica delays a reply after reading it, because only then is its cost known.
type donorReplica struct {
	replica.Replica
	repairer *Repairer
}

func (d donorReplica) GetStatus(ctx context.Context, request *replica.StatusRequest) (*replica.StatusReply, error) {
	stored, err := d.Replica.GetStatus(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.Vouch != nil && request.Vouch[d.repairer.cluster.Self] == stored.Incarnation {
		d.repairer.vouched.Store(request.Vouch)
	}
	status, state := *stored, d.repairer.tracker.getState()
	status.CatchingUp = state.catchUp.isActive()
	if !request.OmitReport {
		status.Report, err = json.Marshal(d.repairer.GetReport())
	}
	return &status, err
}

func (d donorReplica) Scan(ctx context.Context, request *replica.ScanRequest) (*replica.ScanReply, error) {
	reply, err := d.Replica.Scan(ctx, request)
	if err != nil {
		return nil, err
	}
	return reply, d.repairer.throttle.wait(ctx, len(reply.Keys)/listedPerRecord, 0)
}

func (d donorReplica) Fetch(ctx context.Context, request *replica.FetchRequest) (*replica.FetchReply, error) {
	reply, err := d.Replica.Fetch(ctx, request)
	if err != nil || !request.Background {
		return reply, err
	}
	return reply, d.repairer.throttle.wait(ctx, len(reply.Items), countBodyBytes(reply.Items))
}

func (d donorReplica) ReadBlob(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	reply, err := d.Replica.ReadBlob(ctx, request)
	if err != nil || !request.Background {
		return reply, err
	}
	return reply, d.repairer.throttle.wait(ctx, 1, int64(len(reply.Data)))
}
