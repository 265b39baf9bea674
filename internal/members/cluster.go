// Package members is one node's view of the members of its cluster: how to reach them, which of them vote and
// answer promptly, and what their clocks say. A Poll sends one request to several of them.
package members

import (
	"sync/atomic"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// Cluster is one node's view of all members. Member indexes are equal on all nodes.
type Cluster struct {
	Self int
	// Name and ID are those of the replica.MemberSlot of Self. Name may be empty if Names has it.
	Name, ID string
	// Names has the sorted names with which the cluster was created. It is empty if the members are known to have changed.
	Names []string
	// Replicas has one element for each index that a member may get. Replicas[Self] is Local.
	Replicas []replica.Replica
	Local    replica.Local
	// Scheduler paces this node's work other than tile reads and plain writes.
	Scheduler *scheduler.Scheduler
	// CatchingUp has StatusReply.CatchingUp of each member, as repair last saw it. Queries do not rely on those members.
	CatchingUp [record.MaxMembers]atomic.Bool
	// Excluded has the members whose disks conflict with this one's, or with those of its other peers.
	// The transport refuses every request to and from them but GetStatus.
	Excluded [record.MaxMembers]atomic.Bool

	// first is derived from Names.
	first        atomic.Pointer[replica.Membership]
	observations observations
}

// CaptureOrigin returns the origin for a client operation that starts now.
func (c *Cluster) CaptureOrigin() replica.Origin {
	return replica.Origin{Member: c.Self, Epoch: c.Local.GetOperationEpoch()}
}
