package repair

import (
	"context"
	"slices"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	// listedPerRecord is how many keys of a scan of the version index cost as much as one record.
	listedPerRecord = 8
	// maxSharedDelay bounds the delay of a request that a client may be waiting for, and whose lane others need.
	maxSharedDelay = 200 * time.Millisecond
)

// pacedReplica serves peers under this node's scheduler. It delays a reply after the work, because only then is the
// cost known, and the caller sends its next request only after the reply.
type pacedReplica struct {
	replica.Replica
	cluster *replica.Cluster
	// maxCatchUpDelay is a fraction of the caller's timeout. A reply that costs more at the current rate would
	// otherwise never arrive. The caller's own scheduler, which has no timeout, still charges all of it.
	maxCatchUpDelay time.Duration
}

// observeBacklog derives the rate at which fetched items were written from their versions. The puller and the donor
// both do that, so the floor of a catch-up needs no message.
func observeBacklog(nodeScheduler *scheduler.Scheduler, items []replica.Item) {
	if len(items) < 2 {
		return
	}
	cost := scheduler.Cost{Records: len(items) - 1, Bytes: countBodyBytes(items[1:])}
	duration := getTimeBetween(items[0].Version, items[len(items)-1].Version)
	nodeScheduler.ObserveBacklog(scheduler.ClassCatchUp, cost, duration)
}

func getTimeBetween(first, last record.Version) time.Duration {
	return (time.Duration(last.Time-first.Time) * time.Microsecond).Abs()
}

func (p pacedReplica) delayCatchUp(ctx context.Context, recordCount int, byteCount int64) error {
	return p.cluster.Scheduler.Delay(ctx, scheduler.ClassCatchUp, scheduler.Cost{Records: recordCount, Bytes: byteCount}, p.maxCatchUpDelay)
}

// delayShared charges work that every member may be coordinating at once, each under its own scheduler. It counts
// with one member's share, so the delay matters only if the caller is not paced, or this node's reads suffer more.
func (p pacedReplica) delayShared(ctx context.Context, class scheduler.Class, recordCount, byteCount int) error {
	size := p.cluster.Size()
	return p.cluster.Scheduler.Delay(ctx, class, scheduler.Cost{Records: recordCount / size, Bytes: int64(byteCount / size)}, maxSharedDelay)
}

func (p pacedReplica) Scan(ctx context.Context, request *replica.ScanRequest) (*replica.ScanReply, error) {
	reply, err := p.Replica.Scan(ctx, request)
	if err != nil {
		return nil, err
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

func (p pacedReplica) WriteBlob(ctx context.Context, request *replica.WriteBlobRequest) (*replica.Header, error) {
	reply, err := p.Replica.WriteBlob(ctx, request)
	if err != nil {
		return nil, err
	}
	return reply, p.delayShared(ctx, scheduler.ClassScan, 0, len(request.Data))
}

// Apply delays a mass delete, unless it shares its request with other clients' objects. Collection is charged in Confirm.
func (p pacedReplica) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	reply, err := p.Replica.Apply(ctx, request)
	if err != nil || request.Background || request.WriteBack || len(request.Items) < scheduler.MinMassDeleteKeys ||
		slices.ContainsFunc(request.Items, func(item replica.Item) bool { return !item.Tombstone }) {
		return reply, err
	}
	return reply, p.delayShared(ctx, scheduler.ClassMassDelete, len(request.Items), 0)
}

func (p pacedReplica) Confirm(ctx context.Context, request *replica.ConfirmRequest) (*replica.ConfirmReply, error) {
	reply, err := p.Replica.Confirm(ctx, request)
	if err != nil {
		return nil, err
	}
	return reply, p.delayShared(ctx, scheduler.ClassCollection, len(request.Tombstones), 0)
}
