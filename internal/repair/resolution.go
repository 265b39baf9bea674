package repair

import (
	"plenum/internal/record"
	"plenum/internal/replica"
)

// resolution is what the peers' states allow for one lost write.
type resolution uint8

const (
	resolutionWait   resolution = iota // The write may have been acknowledged, and no copy is available.
	resolutionPull                     // A peer has the write or a newer one.
	resolutionRevert                   // The write was never acknowledged.
)

// damageDecision is a resolution with the peer that holds the highest intact record.
type damageDecision struct {
	resolution resolution
	// version is zero, and member is meaningless, if no peer holds one.
	member  int
	version record.Version
}

// chooseResolution decides about the highest version of local, which is uncountable and
// is the key at index in surveys.
func chooseResolution(cluster *replica.Cluster, surveys []survey, index int, local *replica.Entry) damageDecision {
	lost := local.GetHighestVersion()
	// A recovering disk is trusted only if no member could know it to be stale.
	everyone := len(surveys) == cluster.Size()-1
	var best damageDecision
	olderVoterCount := 0
	// Starting at a different peer for each key spreads the repair of a segment.
	for offset := range surveys {
		peer := &surveys[(index+offset)%len(surveys)]
		entry := &peer.entries[index]
		if !entry.Damaged && !peer.stale && (peer.isVoter() || everyone) && best.version.Less(entry.Version) {
			best.member, best.version = peer.member, entry.Version
		}
		if peer.isVoter() && entry.IsCountable() && entry.Version.Less(lost) {
			olderVoterCount++
		}
	}
	switch {
	case !best.version.Less(lost):
		best.resolution = resolutionPull
	case olderVoterCount >= cluster.Cover(),
		!local.Suspect.IsZero() && everyone && isFailedWrite(cluster, surveys, index, local, best.version):
		best.resolution = resolutionRevert
	}
	return best
}

// isFailedWrite decides about the suspect mark of local. surveys has all peers,
// and intact is the highest version that they can supply.
func isFailedWrite(cluster *replica.Cluster, surveys []survey, index int, local *replica.Entry, intact record.Version) bool {
	evidence := replica.LossEvidence{Intact: intact}
	evidence.Add(local, false)
	for _, peer := range surveys {
		entry := &peer.entries[index]
		if peer.stale && !entry.Damaged && entry.Version == local.Suspect {
			return false // Its drop pass keeps that copy.
		}
		evidence.Add(entry, peer.hasLostData())
	}
	return !evidence.MayBeAcknowledged(cluster.Majority())
}
