package repair

import (
	"plenum/internal/record"
	"plenum/internal/replica"
)

// remedy is what the peers' states allow for one lost write.
type remedy uint8

const (
	remedyWait   remedy = iota // The write may have been acknowledged, and no copy is available.
	remedyPull                 // A peer has the write or a newer one.
	remedyRevert               // The write was never acknowledged.
)

// diagnosis is a remedy with the peer that holds the highest intact record.
type diagnosis struct {
	remedy remedy
	// version is zero, and member is meaningless, if no peer holds one.
	member  int
	version record.Version
}

// diagnose decides about the highest version of local, which is uncountable and
// is the key at index in surveys.
func diagnose(cluster *replica.Cluster, surveys []survey, index int, local *replica.Entry) diagnosis {
	lost := local.GetHighestVersion()
	// A recovering disk is trusted only if no member could know it to be stale.
	everyone := len(surveys) == cluster.Size()-1
	var best diagnosis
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
		best.remedy = remedyPull
	case olderVoterCount >= cluster.Cover(),
		!local.Suspect.IsZero() && everyone && isFailedWrite(cluster, surveys, index, local, best.version):
		best.remedy = remedyRevert
	}
	return best
}

// isFailedWrite decides about a suspect mark that so many members have, as after
// a power loss of the whole cluster, that no cover of them is countable. surveys
// has all peers, and intact is the highest version that they can supply.
//
// No member can prove that it never held the write. It counts as failed only if
// there is at most one damaged copy of anything above intact, and that copy and
// the members known to have lost data are a minority.
func isFailedWrite(cluster *replica.Cluster, surveys []survey, index int, local *replica.Entry, intact record.Version) bool {
	damagedCount, lostCount := 0, 0
	countMember := func(entry *replica.Entry, dataLost bool) {
		if entry.Damaged && intact.Less(entry.Version) {
			damagedCount++
		} else if dataLost || entry.SuspectAfterLoss {
			lostCount++
		}
	}
	countMember(local, false)
	for _, peer := range surveys {
		entry := &peer.entries[index]
		if peer.stale && !entry.Damaged && entry.Version == local.Suspect {
			return false // Its drop pass keeps that copy.
		}
		countMember(entry, peer.hasLostData())
	}
	return damagedCount <= 1 && damagedCount+lostCount < cluster.Majority()
}
