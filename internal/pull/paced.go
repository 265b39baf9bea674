package pull

import (
	"context"
	"time"

	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// listedPerRecord is how many keys of a scan of the version index cost as much as one record.
const listedPerRecord = 8

// pacedReplica serves the catch-up of peers under this node's scheduler. It delays a reply after the work, because only then is the
// cost known, and the caller sends its next request only after the reply.
type pacedReplica struct {
	replica.Replica
	cluster *members.Cluster
	// maxCatchUpDelay is a fraction of the caller's timeout. A reply that costs more at the current rate would
	// otherwise never arrive. The caller's own scheduler, which has no timeout, still charges all of it.
	maxCatchUpDelay time.Duration
}

// NewPacedReplica returns local with its replies to pulls delayed by the scheduler of the target's node.
func (p *Puller) NewPacedReplica(local replica.Replica) replica.Replica {
	return pacedReplica{local, p.cluster, p.options.CallTimeout / 4}
}

// observeBacklog derives the rate at which fetched items were written from their versions. The puller and the donor
// both do that, so the floor of a catch-up needs no message.
func observeBacklog(nodeScheduler *scheduler.Scheduler, items []replica.Item) {
	if len(items) < 2 {
		return
	}
	// Records do not count, because their fixed floor is several times what a rig writes.
	cost := scheduler.Cost{Bytes: countBodyBytes(items[1:])}
	duration := GetTimeBetween(items[0].Version, items[len(items)-1].Version)
	nodeScheduler.ObserveBacklog(scheduler.ClassCatchUp, cost, duration)
}

// GetTimeBetween returns the absolute difference of the times of two versions.
func GetTimeBetween(first, last record.Version) time.Duration {
	return (time.Duration(last.Time-first.Time) * time.Microsecond).Abs()
}

func (p pacedReplica) delayCatchUp(ctx context.Context, recordCount int, byteCount int64) error {
	return p.cluster.Scheduler.Delay(ctx, scheduler.ClassCatchUp, scheduler.Cost{Records: recordCount, Bytes: byteCount}, p.maxCatchUpDelay)
}

// Scan is not delayed on a member that does not vote. Peers scan that only while too few members vote to serve clients.
func (p pacedReplica) Scan(ctx context.Context, request *replica.ScanRequest) (*replica.ScanReply, error) {
	reply, err := p.Replica.Scan(ctx, request)
	if err != nil || !reply.Voting {
		return reply, err
	}
	return reply, p.delayCatchUp(ctx, len(reply.Keys)/listedPerRecord, 0)
}

func (p pacedReplica) Fetch(ctx context.Context, request *replica.FetchRequest) (*replica.FetchReply, error) {
	reply, err := p.Replica.Fetch(ctx, request)
	if err != nil || !request.Background {
		return reply, err
	}
	observeBacklog(p.cluster.Scheduler, reply.Items)
	return reply, p.delayCatchUp(ctx, len(reply.Items), countBodyBytes(reply.Items))
}

func (p pacedReplica) ReadBlob(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	reply, err := p.Replica.ReadBlob(ctx, request)
	if err != nil || !request.Background {
		return reply, err
	}
	return reply, p.delayCatchUp(ctx, 1, int64(len(reply.Data)))
}
