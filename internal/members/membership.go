package members

import (
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// observationLifetime exceeds the interval of the status polls, and that of refused handshakes.
const observationLifetime = 5 * time.Second

// observations has the memberships of the peers. A member stores one only with the rest of a peer's gossip, which may need
// a quorum of that membership. So it must be able to reach those members first.
type observations struct {
	mutex  sync.Mutex
	byPeer [record.MaxMembers]observation
	latest atomic.Pointer[observation]
}

type observation struct {
	replica.Ancestry
	isVoting bool
	deadline time.Time
}

func (o *observation) isCurrent() bool { return o != nil && time.Now().Before(o.deadline) }

// ObserveStatus notes the status of a peer, which does not conflict with this member's, and which may be no member.
func (c *Cluster) ObserveStatus(peer int, status *replica.StatusReply) {
	o, storedNumber := &c.observations, c.Local.GetMembership().GetNumber()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.byPeer[peer] = observation{status.Ancestry, status.Voting, time.Now().Add(observationLifetime)}
	var latest *observation
	for _, candidate := range o.byPeer {
		if number := candidate.Membership.GetNumber(); number > storedNumber && (latest == nil || number >= latest.Membership.Number) &&
			candidate.isCurrent() && !o.isDisputed(&candidate) {
			latest = new(candidate)
		}
	}
	o.latest.Store(latest)
}

// isDisputed reports whether candidate may be from a discarded history, which an empty or old disk cannot tell by itself.
func (o *observations) isDisputed(candidate *observation) bool {
	for index := range o.byPeer {
		other := &o.byPeer[index]
		if other.isCurrent() && (other.isVoting || !candidate.isVoting) && recovery.FindAncestryConflict(candidate.Ancestry, other.Ancestry) != "" {
			return true
		}
	}
	return false
}

// GetMembership returns the membership that this member has adopted. It has no members on an empty disk without Names.
func (c *Cluster) GetMembership() *replica.Membership {
	if stored := c.Local.GetMembership(); stored != nil {
		return stored
	}
	if c.first.Load() == nil {
		c.first.CompareAndSwap(nil, replica.NewFirstMembership(c.Names))
	}
	return c.first.Load()
}

// GetLatestMembership is GetMembership, unless a peer has recently shown a later one.
func (c *Cluster) GetLatestMembership() *replica.Membership {
	adopted := c.GetMembership()
	if observed := c.observations.latest.Load(); observed.isCurrent() && observed.Membership.Number > adopted.Number &&
		!observed.Membership.ConflictsWith(adopted) {
		return observed.Membership
	}
	return adopted
}

// GetConfiguration returns the rules for quorums of the members. A round keeps the one with which it began.
func (c *Cluster) GetConfiguration() cluster.Configuration { return c.GetMembership().Configuration }

// Size returns the member count.
func (c *Cluster) Size() int { return c.GetConfiguration().Members.Count() }

// GetName returns the name of member, or "" if that index is vacant.
func (c *Cluster) GetName(member int) string {
	if member == c.Self && c.Name != "" {
		return c.Name
	}
	return c.GetLatestMembership().Slots[member].Name
}

// ListPeers returns the other members of the latest membership, from the next higher index on, so that members prefer different peers.
func (c *Cluster) ListPeers() []int {
	return (c.GetLatestMembership().Members &^ cluster.NewSet(c.Self)).ListAfter(c.Self)
}

// IsPeer reports whether ListPeers has member.
func (c *Cluster) IsPeer(member int) bool {
	return member != c.Self && c.GetLatestMembership().Members.Contains(member)
}

// IsRemoved reports whether the latest membership lacks this member.
func (c *Cluster) IsRemoved() bool {
	latest := c.GetLatestMembership()
	return latest.Number > 0 && !latest.HasMember(c.Self, c.ID)
}

// IsLeaving reports whether this member is being removed, or has been.
func (c *Cluster) IsLeaving() bool {
	return c.GetLatestMembership().Leaving.Contains(c.Self) || c.IsRemoved()
}
