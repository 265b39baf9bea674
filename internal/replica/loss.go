package replica

import "plenum/internal/record"

// unseenRollbackCount is how many members may have lost a write although nothing shows it. With a higher
// count, a power loss that destroys two disks of seven would block every key that was being overwritten.
const unseenRollbackCount = 1

// LossEvidence decides about a write of which no intact copy is left, and of
// which so many members have a suspect mark that no cover of them is countable.
// That follows a power loss of the whole cluster, where no member can prove that
// it never held the write.
type LossEvidence struct {
	// Intact is the key's highest version that some member can supply.
	Intact record.Version

	lostCopyCount int
}

// Add counts one member's entry. dataLost is that member's StatusReply.DataLost.
func (e *LossEvidence) Add(entry *Entry, dataLost bool) {
	if entry.Damaged && e.Intact.Less(entry.Version) || dataLost || entry.SuspectAfterLoss {
		e.lostCopyCount++
	}
}

// MayBeAcknowledged reports whether the marks must stay: the damaged copies, the members that lost data and
// one unseen rollback are a majority. If it is false once all members have been added, the write counts as failed.
func (e *LossEvidence) MayBeAcknowledged(majority int) bool {
	return e.lostCopyCount+unseenRollbackCount >= majority
}
