package replica

import "plenum/internal/record"

// LossEvidence decides about a write of which no intact copy is left, and of
// which so many members have a suspect mark that no cover of them is countable.
// That follows a power loss of the whole cluster, where no member can prove that
// it never held the write.
type LossEvidence struct {
	// Intact is the key's highest version that some member can supply.
	Intact record.Version

	damagedCount, lostCount int
}

// Add counts one member's entry. dataLost is that member's StatusReply.DataLost.
func (e *LossEvidence) Add(entry *Entry, dataLost bool) {
	if entry.Damaged && e.Intact.Less(entry.Version) {
		e.damagedCount++
	} else if dataLost || entry.SuspectAfterLoss {
		e.lostCount++
	}
}

// MayBeAcknowledged reports whether the marks must stay: the damaged copies and the members that lost data
// are a majority. With several damaged copies, it allows for one more member whose loss nothing shows. If
// it is false once all members have been added, the write counts as failed.
func (e *LossEvidence) MayBeAcknowledged(majority int) bool {
	return e.damagedCount+e.lostCount >= majority || e.damagedCount > 1 && e.damagedCount+e.lostCount+1 >= majority
}
