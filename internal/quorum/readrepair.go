package quorum

import (
	"context"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// A read repair waits readRepairDelay, by which time a write that was only
	// in flight has landed. The queue size thus limits repairs to 256 a second;
	// anti-entropy covers those that overflow.
	readRepairDelay     = 250 * time.Millisecond
	readRepairQueueSize = 64
)

// readRepair is a version that a read found missing on some members.
type readRepair struct {
	write             record.KeyVersion
	size              int64
	holders, outdated cluster.Set
	due               time.Time
}

func (c *Coordinator) scheduleReadRepair(value *Value) {
	for member := range (value.outdated & c.members.GetPeers()).All() {
		c.members.ObserveLag(member)
	}
	select {
	case c.readRepairs <- readRepair{value.KeyVersion(), value.BodySize(), value.Holders, value.outdated, time.Now().Add(readRepairDelay)}:
	default:
	}
}

func (c *Coordinator) runReadRepairs() {
	for {
		select {
		case repair := <-c.readRepairs:
			if c.members.Sleep(time.Until(repair.due)) {
				for member := range repair.outdated.All() {
					if err := c.repairMember(&repair, c.members.GetReplica(member)); err != nil {
						c.logger.Debug("read repair failed", "member", c.cluster.GetName(member), "error", err)
					}
				}
			}
		case <-c.members.Lifetime.Done():
			return
		}
	}
}

// repairMember sends the record to target if that still lacks it. It leaves
// missing blobs to anti-entropy, which throttles them.
func (c *Coordinator) repairMember(repair *readRepair, target replica.Replica) error {
	ctx, cancel := context.WithTimeout(c.members.Lifetime, members.TransferTimeout)
	defer cancel()
	reply, err := target.Query(ctx, &replica.QueryRequest{Keys: []record.KeyVersion{repair.write}})
	if err != nil || len(reply.Differences) == 0 || repair.write.Version.Less(reply.Differences[0].Entry.Version) {
		return err
	}
	request, err := c.content.FetchForApply(repair.write, repair.size, repair.holders)
	if err != nil {
		return err
	}
	c.counters.readRepairs.Add(1)
	request.Background = true
	request.Items[0].Committed = request.Items[0].Version == repair.write.Version
	_, err = target.Apply(ctx, request)
	return err
}
