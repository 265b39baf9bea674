package cluster

import "plenum/internal/record"

// Replies decides which replies to one request count.
//
// A reply counts if its sender votes and no reply knows a higher incarnation of
// that sender. A member that answered, lost its disk and recovered while the
// request ran is thus not counted for what it has forgotten.
type Replies struct {
	// Known has the highest incarnation of each member that the caller knew at the
	// start or that any reply has named.
	Known record.Incarnations
	// Voters are the members whose replies count.
	Voters Set

	incarnations record.Incarnations
}

// AddVoter records that member replied as a voter under incarnation. Call Observe
// with the reply's vector afterwards.
func (r *Replies) AddVoter(member int, incarnation uint64) {
	r.Voters.Add(member)
	r.incarnations[member] = incarnation
}

// Observe merges the vector of a reply, and removes and returns the voters whose
// replies are superseded.
func (r *Replies) Observe(known *record.Incarnations) (superseded Set) {
	r.Known.Merge(known)
	for member := range r.Voters.All() {
		if r.incarnations[member] < r.Known[member] {
			superseded.Add(member)
		}
	}
	r.Voters &^= superseded
	return superseded
}
