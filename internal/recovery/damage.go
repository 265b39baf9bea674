package recovery

import (
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Resolution is what the peers' entries allow for one lost write.
type Resolution uint8

// The resolutions.
const (
	ResolutionWait   Resolution = iota // The write may have been acknowledged, and no copy is available.
	ResolutionPull                     // A peer has the write or a newer one.
	ResolutionRevert                   // The write was never acknowledged.
)

// DamageDecision is a resolution with the peer that holds the highest intact record.
type DamageDecision struct {
	Resolution Resolution
	// Version is zero, and Member is meaningless, if no peer holds one.
	Member  int
	Version record.Version
}

// ResolveDamage decides about the highest version of local, which is uncountable. Among
// equal copies, rotation selects the peer, which spreads the repair of a segment.
//
// A tentative entry counts like a vote. It may stand for a vote that its member has lost.
func (v *View) ResolveDamage(local *replica.Entry, entries *Entries, rotation int) (best DamageDecision) {
	lost, reachable := local.GetHighestVersion(), v.SelectReachable()&v.GetPeers()
	// A recovering disk is trusted only if no member could know it to be stale.
	sources, hasAllPeers := v.SelectVoters(), reachable == v.GetPeers()
	if hasAllPeers {
		sources = reachable &^ v.Select(DiskStale)
	}
	ordered := slices.Collect(sources.All())
	var olderVoters cluster.Set
	for offset := range ordered {
		member := ordered[(rotation+offset)%len(ordered)]
		entry := entries[member]
		if !entry.Damaged && best.Version.Less(entry.Version) {
			best.Member, best.Version = member, entry.Version
		}
		if v.States[member].Disk == DiskVoting && entry.IsCountable() && entry.Version.Less(lost) {
			olderVoters.Add(member)
		}
	}
	switch {
	case !best.Version.Less(lost):
		best.Resolution = ResolutionPull
	case v.IsCover(olderVoters), !local.Suspect.IsZero() && hasAllPeers && v.isFailedWrite(local, entries, best.Version):
		best.Resolution = ResolutionRevert
	}
	return best
}

// isFailedWrite decides about the suspect mark of local. entries has all peers, and
// intact is the highest version that they can supply.
func (v *View) isFailedWrite(local *replica.Entry, entries *Entries, intact record.Version) bool {
	evidence := replica.LossEvidence{Intact: intact}
	if v.mayHaveUnavailableCopy(v.Self, local, intact) {
		return false
	}
	evidence.Add(local, false)
	for member := range v.GetPeers().All() {
		entry, disk := entries[member], v.States[member].Disk
		if disk == DiskStale && !entry.Damaged && entry.Version == local.Suspect {
			return false // Its drop pass keeps that copy.
		}
		if v.mayHaveUnavailableCopy(member, entry, intact) {
			return false
		}
		evidence.Add(entry, disk != DiskVoting && disk != DiskIntact)
	}
	return !evidence.MayBeAcknowledged(v.GetMinMajoritySize())
}

// mayHaveUnavailableCopy reports whether entry, which member holds, is above intact and may be
// on a body disk that can return. The marks are then all that protects it from an unseen rollback.
func (v *View) mayHaveUnavailableCopy(member int, entry *replica.Entry, intact record.Version) bool {
	return entry.Damaged && intact.Less(entry.Version) &&
		slices.ContainsFunc(v.States[member].Status.Disks, replica.DiskStatus.HasUnavailableBodies)
}
