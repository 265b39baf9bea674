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
	status := *stored
	status.CatchingUp = d.repairer.isCatchingUp()
	if !request.OmitReport {
		status.Report, err = json.Marshal(d.repairer.GetReport())
	}
	return &status, err
}

// delayReply waits for the throttle, but only for a fraction of the caller's timeout.
// A reply that costs more at the current rate would otherwise never arrive. The
// caller's own throttle, which has no timeout, still charges all of it.
func (d donorReplica) delayReply(ctx context.Context, recordCount int, byteCount int64) error {
	delayContext, cancel := context.WithTimeout(ctx, d.repairer.options.CallTimeout/4)
	defer cancel()
	_ = d.repairer.throttle.wait(delayContext, recordCount, byteCount)
	return ctx.Err()
}

func (d donorReplica) Scan(ctx context.Context, request *replica.ScanRequest) (*replica.ScanReply, error) {
	reply, err := d.Replica.Scan(ctx, request)
	if err != nil {
		return nil, err
	}
	return reply, d.delayReply(ctx, len(reply.Keys)/listedPerRecord, 0)
}

func (d donorReplica) Fetch(ctx context.Context, request *replica.FetchRequest) (*replica.FetchReply, error) {
	reply, err := d.Replica.Fetch(ctx, request)
	if err != nil || !request.Background {
		return reply, err
	}
	return reply, d.delayReply(ctx, len(reply.Items), countBodyBytes(reply.Items))
}

func (d donorReplica) ReadBlob(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	reply, err := d.Replica.ReadBlob(ctx, request)
	if err != nil || !request.Background {
		return reply, err
	}
	return reply, d.delayReply(ctx, 1, int64(len(reply.Data)))
}
