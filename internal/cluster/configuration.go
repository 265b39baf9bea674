// Package cluster decides which sets of members are quorums, and whose replies
// count toward one. It does no I/O.
package cluster

// Configuration is the set of members. Callers test sets against it instead of
// comparing counts, so that quorums are defined in one place.
type Configuration struct{ Members Set }

// NewConfiguration returns the configuration of the members 0 to memberCount-1.
func NewConfiguration(memberCount int) Configuration {
	return Configuration{Members: 1<<memberCount - 1}
}

// GetMajoritySize returns the size of the smallest majority.
func (c Configuration) GetMajoritySize() int { return c.Members.Count()/2 + 1 }

// GetCoverSize returns the size of the smallest cover.
func (c Configuration) GetCoverSize() int { return c.Members.Count() - c.GetMajoritySize() + 1 }

// IsMajority reports whether members has more than half of all members.
func (c Configuration) IsMajority(members Set) bool {
	return (members & c.Members).Count() >= c.GetMajoritySize()
}

// IsCover reports whether members intersects every majority.
func (c Configuration) IsCover(members Set) bool { return !c.IsMajority(c.Members &^ members) }
