// Package cluster decides which sets of members are quorums, and whose replies
// count toward one. It does no I/O.
package cluster

// Configuration is the set of members. Callers test sets against it instead of
// comparing counts, so that quorums are defined in one place.
type Configuration struct {
	// Members get every write, and take part in tombstone collection. Those that are in neither set of voters are passive.
	Members Set
	// OldVoters and NewVoters differ only while the configuration is joint. A quorum must then be one in both.
	OldVoters, NewVoters Set
	// Number is 0 for the members with which the cluster was created, and rises with each change.
	Number uint32
	// MinNumber is the lowest Number of the rounds in which a member with this configuration counts.
	MinNumber uint32
	// RequiredTransfer is the Number in which the transfer to OldVoters ran, or 0.
	RequiredTransfer uint32
}

// Standing says in which configurations a member's reply counts. It is zero until the members have changed.
type Standing struct {
	// Number and MinNumber are those of the member's configuration.
	Number, MinNumber uint32
	// Transferred is the Number of the last transfer that the member has made, or replaced by a recovery.
	Transferred uint32
}

// NewConfiguration returns the configuration of the members 0 to memberCount-1.
func NewConfiguration(memberCount int) Configuration {
	members := Set(1<<memberCount - 1)
	return Configuration{Members: members, OldVoters: members, NewVoters: members}
}

// IsJoint reports whether the voters are changing.
func (c Configuration) IsJoint() bool { return c.OldVoters != c.NewVoters }

// GetVoters returns the members that are not passive.
func (c Configuration) GetVoters() Set { return c.OldVoters | c.NewVoters }

// Accepts reports whether a reply with standing counts in a round with c.
func (c Configuration) Accepts(standing Standing) bool {
	return standing.MinNumber <= c.Number && c.RequiredTransfer <= standing.Transferred
}

// GetMajoritySize returns the size of the smallest majority of the larger set of voters. It is for estimates and messages.
func (c Configuration) GetMajoritySize() int { return c.getVoterCount()/2 + 1 }

// GetMinMajoritySize is GetMajoritySize for the smaller set of voters.
func (c Configuration) GetMinMajoritySize() int {
	return min(c.OldVoters.Count(), c.NewVoters.Count())/2 + 1
}

// GetCoverSize is GetMajoritySize for a cover.
func (c Configuration) GetCoverSize() int { return c.getVoterCount() - c.GetMajoritySize() + 1 }

func (c Configuration) getVoterCount() int { return max(c.OldVoters.Count(), c.NewVoters.Count()) }

// IsMajority reports whether members has more than half of the old and of the new voters.
func (c Configuration) IsMajority(members Set) bool {
	return c.OldVoters.HasMajority(members) && c.NewVoters.HasMajority(members)
}

// IsAnyMajority reports whether members has more than half of the old or of the new voters.
func (c Configuration) IsAnyMajority(members Set) bool {
	return c.OldVoters.HasMajority(members) || c.NewVoters.HasMajority(members)
}

// IsCover reports whether members intersects every majority of the old and of the new voters. Without voters there is no cover.
func (c Configuration) IsCover(members Set) bool {
	return c.OldVoters != 0 && !c.IsAnyMajority(^members)
}
