package replica

import (
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// Gossip is what members store about each other. Copies that do not conflict (see package recovery) can be merged in any order.
type Gossip struct {
	Incarnations record.Incarnations
	Ancestry
	// IsRegistration lets the receiver of a MergeGossip skip the commit if only counters of checkpoints would rise. It is not stored.
	IsRegistration bool
}

// Ancestry tells from which states of the members a disk derives. Its fields never travel without each other.
type Ancestry struct {
	History History
	// Checkpoints has the highest known StatusReply.Checkpoint of each member.
	Checkpoints record.Epochs
	// Forks has all forks of History.ID.
	Forks Forks
	// ClusterVersion is described at Version5.
	ClusterVersion int
	// Legacy is nil unless History.ID is zero.
	Legacy *LegacyGossip
	// Membership is nil until the members have changed.
	Membership *Membership
}

// IsEmpty reports whether the disk belongs to no history yet, not even to that from before the upgrade.
func (a *Ancestry) IsEmpty() bool { return a.History.ID.IsZero() && a.Checkpoints == record.Epochs{} }

// IsPending reports whether id is proposed, and no final fork has canceled that. A disk that was copied during the change,
// and has been restored and used since, must not follow it.
func (a *Ancestry) IsPending(id HistoryID) bool {
	return !id.IsZero() && slices.ContainsFunc(a.History.Pending[:], func(pending PendingHistory) bool {
		return pending.ID == id && !slices.ContainsFunc(a.Forks.List(), func(fork Fork) bool { return fork.IsFinal && fork.Round >= pending.Round })
	})
}

// Activate changes to the history id, which has no forks yet.
func (a *Ancestry) Activate(id, predecessor HistoryID) {
	*a = Ancestry{
		History: History{ID: id, Predecessor: predecessor}, Checkpoints: a.Checkpoints, ClusterVersion: max(a.ClusterVersion, Version5),
		Membership: a.Membership,
	}
}

// Follow activates the history of other if a is empty or has it pending.
func (a *Ancestry) Follow(other *Ancestry) {
	if id := other.History.ID; !id.IsZero() && (a.IsEmpty() || a.IsPending(id)) {
		a.Activate(id, other.History.Predecessor)
	}
}

// Merge adds other, which must not conflict with g.
func (g *Gossip) Merge(other *Gossip) {
	source := other.Ancestry
	g.Follow(&source)
	source.Follow(&g.Ancestry)
	for _, fork := range source.Forks.List() {
		// Storing such a fork would hide the conflict that arises if it becomes final.
		if fork.IsFinal || g.Forks.Contains(fork.ID) || !fork.Start.Less(g.Checkpoints[fork.Member]) {
			g.Forks = g.Forks.With(fork)
		}
	}
	g.Incarnations.Merge(&other.Incarnations)
	g.Checkpoints.Merge(&source.Checkpoints)
	g.History.mergePending(&source.History)
	g.ClusterVersion = max(g.ClusterVersion, source.ClusterVersion)
	g.Legacy = g.Legacy.merge(source.Legacy)
	if g.Membership.GetNumber() < source.Membership.GetNumber() {
		g.Membership = source.Membership
		for member := range g.Incarnations {
			g.Incarnations[member] = max(g.Incarnations[member], g.Membership.Slots[member].MinIncarnation)
		}
	}
}

// Includes reports whether g can do without merging other, which must not conflict with it.
func (g Gossip) Includes(other *Gossip) bool {
	merged := g
	merged.Merge(other)
	for member, checkpoint := range g.Checkpoints {
		if other.IsRegistration && merged.Checkpoints[member].Incarnation == checkpoint.Incarnation {
			merged.Checkpoints[member] = checkpoint
		}
	}
	return merged == g
}

// Code implements wire.Message.
func (g *Gossip) Code(c *wire.Codec) {
	g.Incarnations.Code(c)
	g.Ancestry.Code(c)
	if c.GetVersion() >= Version5 {
		c.Flags(&g.IsRegistration)
	}
}

// Code implements wire.Message for peer messages and the witness.
func (a *Ancestry) Code(c *wire.Codec) {
	a.Checkpoints.Code(c)
	if c.GetVersion() < Version5 {
		CodeLegacy(c, &a.Legacy, func(legacy *LegacyGossip) { legacy.codeMessage(c) })
		return
	}
	a.History.Code(c)
	a.Forks.Code(c)
	wire.Int(c, &a.ClusterVersion)
	hasLegacy, hasMembership := a.Legacy != nil, a.Membership != nil
	if c.Flags(&hasLegacy, &hasMembership); hasMembership {
		CodeMembership(c, &a.Membership)
	}
	if hasLegacy {
		CodeLegacy(c, &a.Legacy, func(legacy *LegacyGossip) {
			legacy.codeMessage(c)
			legacy.CodeUpgradeIDs(c)
		})
	}
}

func codeMembers(c *wire.Codec, members *cluster.Set) {
	bits := uint64(*members)
	wire.Int(c, &bits)
	if c.IsDecoding() {
		*members = cluster.Set(bits)
	}
}

// Assertion is an operator's statement that the current disks among some members hold every acknowledged write that is left.
type Assertion struct {
	Members cluster.Set
	// Incarnations has the incarnation of each of Members, or 0 if it has yet to begin one. The assertion is in force while
	// all have theirs. Before that it only lets them exchange gossip.
	Incarnations record.Incarnations
	// AcceptsLoss lets the members vote although a majority of the disks has lost data.
	AcceptsLoss bool
}

// VouchRequest carries an Assertion, or FailedWrites.
type VouchRequest struct {
	Assertion
	// FailedWrites have no intact copy, and an operator has declared that they failed. The receiver saves
	// its damaged copies of them, or with ClearsMarks, clears its suspect marks. Package repair serves that.
	FailedWrites []record.KeyVersion
	ClearsMarks  bool
}

// Code implements wire.Message.
func (r *VouchRequest) Code(c *wire.Codec) {
	r.Incarnations.Code(c)
	if c.GetVersion() >= Version5 {
		codeMembers(c, &r.Members)
		c.Flags(&r.AcceptsLoss, &r.ClearsMarks)
		wire.Slice(c, &r.FailedWrites)
	}
}
