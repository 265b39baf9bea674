package members

import (
	"cmp"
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
	// isConflicting means that the peer conflicts with this member.
	isVoting, isConflicting bool
	deadline                time.Time
}

func (o *observation) isCurrent() bool { return o != nil && time.Now().Before(o.deadline) }

// ObserveStatus notes the status of a peer, which may be no member.
func (c *Cluster) ObserveStatus(peer int, status *replica.StatusReply, isConflicting bool) {
	o, adopted := &c.observations, c.GetMembership()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.byPeer[peer] = observation{status.Ancestry, status.Voting, isConflicting, time.Now().Add(observationLifetime)}
	var latest *observation
	for _, candidate := range o.byPeer {
		if number := candidate.Membership.GetNumber(); number > adopted.Number && (latest == nil || number >= latest.Membership.Number) &&
			candidate.isCurrent() && c.isCredible(&candidate, adopted) {
			latest = new(candidate)
		}
	}
	o.latest.Store(latest)
}

// isCredible reports whether this member should follow candidate, although that may be from a discarded history.
//
// An empty or old disk fits both sides, so the other peers decide. A disk that conflicts may have formed a cluster with the members of
// long ago. It yields to as many added voters as it has members.
func (c *Cluster) isCredible(candidate *observation, adopted *replica.Membership) bool {
	addedVoterCount := 0
	for index := range c.observations.byPeer {
		switch other := &c.observations.byPeer[index]; {
		case !other.isCurrent():
		case recovery.FindAncestryConflict(candidate.Ancestry, other.Ancestry) != "":
			if !candidate.isConflicting && !other.isConflicting && (other.isVoting || !candidate.isVoting) {
				return false
			}
		case other.isVoting && candidate.Membership.GetVoters().Contains(index) && !adopted.HasMember(index, candidate.Membership.Slots[index].ID):
			addedVoterCount++
		}
	}
	return !candidate.isConflicting || candidate.Membership.HasMember(c.Self, c.ID) && addedVoterCount >= adopted.GetVoters().Count()
}

// IsObsolete reports whether the latest membership is from peers that conflict with this member.
func (c *Cluster) IsObsolete() bool {
	observed := c.observations.latest.Load()
	return observed.isCurrent() && observed.isConflicting && observed.Membership.Number > c.GetMembership().Number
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
	if observed := c.observations.latest.Load(); observed.isCurrent() && observed.Membership.Number > adopted.Number {
		return observed.Membership
	}
	return adopted
}

// GetConfiguration returns the rules for quorums of the members. A round keeps the one with which it began.
func (c *Cluster) GetConfiguration() cluster.Configuration { return c.GetMembership().Configuration }

// Size returns the member count.
func (c *Cluster) Size() int { return c.GetConfiguration().Members.Count() }

// GetName returns the name of member, or a description if that index is vacant.
func (c *Cluster) GetName(member int) string {
	if member == c.Self && c.Name != "" {
		return c.Name
	}
	return cmp.Or(c.GetLatestMembership().Slots[member].Name, "(removed)")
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
