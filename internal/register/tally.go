package register

import (
	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Certainty says what the entries of a key allow.
type Certainty uint8

const (
	// Undecided means that an acknowledged write may be missing from the entries.
	Undecided Certainty = iota
	// NeedsWriteBack means that the winner is at least as new as every committed
	// version, and may be returned once it is committed itself.
	NeedsWriteBack
	// Committed means that a majority has voted for the winner.
	Committed
)

// Entries has each member's entry for one key.
type Entries [record.MaxMembers]*replica.Entry

// Tally is the result of counting entries.
type Tally struct {
	Certainty Certainty
	// Winner is nil if there are no entries. While the key is Undecided it is the
	// newest entry, which may be damaged.
	Winner *replica.Entry
	// Holders have the winner undamaged, and Outdated members have older versions.
	Holders, Outdated cluster.Set
	// Highest is the highest version in any entry, countable or not.
	Highest record.Version
	// HasAbsentEntry means that some voter holds no record of the key.
	HasAbsentEntry bool
	// The remaining fields are set only while the key is Undecided. HasPendingMark means that damage
	// repair may yet clear a suspect mark, and IsIrrevocable that it will not revert the winner.
	HasPendingMark, IsIrrevocable bool
	// Stored, unless nil, is the current version on a majority, which neither repair nor an operator can revert.
	// It is below the winner if that is on too few members to have been committed.
	Stored *record.Record
}

// Count tallies the entries of voters.
func (e *Entries) Count(voters cluster.Set, configuration cluster.Configuration) Tally {
	var t Tally
	var countable, votes cluster.Set
	for member := range voters.All() {
		entry := e[member]
		if entry.IsCountable() {
			countable.Add(member)
		}
		if entry.IsVote() {
			votes.Add(member)
		}
		t.HasAbsentEntry = t.HasAbsentEntry || entry.Version.IsZero()
		t.Highest = t.Highest.Max(entry.GetHighestVersion())
		if t.Winner == nil || isPreferred(entry, t.Winner) {
			t.Winner = entry
		}
	}
	if t.Winner == nil {
		return t
	}
	// A version that a majority holds as votes is current even beside a newer one,
	// which cannot have been committed before this read began.
	for rest := votes; configuration.IsMajority(rest); {
		candidate := e[rest.First()]
		agreeing := e.selectHolders(rest, candidate.Version)
		if configuration.IsMajority(agreeing) {
			t.Winner, t.Certainty = candidate, Committed
			break
		}
		rest &^= agreeing
	}
	// The winner is new enough if it tops a majority of countable entries, or a
	// majority of any entries including the versions that were lost.
	isNewEnough := configuration.IsMajority(countable) || configuration.IsMajority(voters) && t.Winner.Version == t.Highest
	switch {
	case t.Certainty == Committed:
	case t.Winner.Damaged || !isNewEnough:
		e.assessDamage(&t, voters, configuration)
	case t.Winner.Confirmed:
		// All members have voted for a confirmed tombstone, so the others purged it.
		t.Certainty = Committed
	default:
		t.Certainty = NeedsWriteBack
	}
	t.Holders = e.selectHolders(voters, t.Winner.Version)
	for member := range voters.All() {
		if e[member].Version.Less(t.Winner.Version) && !t.Winner.Confirmed {
			t.Outdated.Add(member)
		}
	}
	return t
}

// assessDamage completes an Undecided tally, whose winner is the preferred entry.
func (e *Entries) assessDamage(t *Tally, voters cluster.Set, configuration cluster.Configuration) {
	var evidence replica.LossEvidence
	if !t.Winner.Damaged {
		evidence.Intact = t.Winner.Version
	}
	for member := range voters.All() {
		evidence.Add(e[member], false)
		if t.Winner.Version.Less(e[member].Version) {
			t.Winner = e[member]
		}
	}
	marksStay := evidence.MayBeAcknowledged(configuration.GetMinMajoritySize())
	var copies cluster.Set
	for member := range voters.All() {
		if entry := e[member]; !entry.Suspect.IsZero() && !marksStay {
			t.HasPendingMark = true
		} else if entry.GetHighestVersion() == t.Winner.Version {
			copies.Add(member)
		}
	}
	t.IsIrrevocable, t.Stored = configuration.IsMajority(copies), e.findStored(t.Winner.Version, voters, configuration)
}

// findStored returns a copy of the record that a majority holds, intact or not, or nil. A suspect mark may stand
// for a later vote. Below highest, only votes show that the record was committed.
func (e *Entries) findStored(highest record.Version, voters cluster.Set, configuration cluster.Configuration) *record.Record {
	holders := map[record.Version]cluster.Set{}
	for member := range voters.All() {
		if entry := e[member]; entry.Suspect.IsZero() && (!entry.Tentative || entry.Version == highest) {
			if holders[entry.Version] |= cluster.NewSet(member); configuration.IsMajority(holders[entry.Version]) {
				return new(entry.Record)
			}
		}
	}
	return nil
}

// isPreferred orders entries: undamaged first, then newer, then confirmed.
func isPreferred(entry, other *replica.Entry) bool {
	switch {
	case entry.Damaged != other.Damaged:
		return other.Damaged
	case entry.Version != other.Version:
		return other.Version.Less(entry.Version)
	default:
		return entry.Confirmed
	}
}

func (e *Entries) selectHolders(members cluster.Set, version record.Version) (holders cluster.Set) {
	for member := range members.All() {
		if e[member].Version == version && !e[member].Damaged {
			holders.Add(member)
		}
	}
	return holders
}
