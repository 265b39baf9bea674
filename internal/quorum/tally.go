package quorum

import (
	"plenum/internal/record"
	"plenum/internal/replica"
)

// certainty says what the votes on a key allow.
type certainty uint8

const (
	// undecided means that an acknowledged write may be missing from the votes.
	undecided certainty = iota
	// decided means that the winner is at least as new as every acknowledged
	// write, and may be returned once it has been written back.
	decided
	// settled means that a majority holds the winner.
	settled
)

// votes has each member's entry for one key.
type votes [record.MaxMembers]*replica.Entry

// tally is the result of counting votes.
type tally struct {
	certainty certainty
	// winner is nil if there are no votes. While the key is undecided it is the
	// newest entry, which may be damaged.
	winner *replica.Entry
	// holders have the winner undamaged, and outdated members have older versions.
	holders, outdated memberSet
	// highest is the highest version in any vote, countable or not.
	highest record.Version
	// hasAbsentVote means that some voter holds no record of the key.
	hasAbsentVote bool
	// hasPendingMark and isIrrevocable are set only while the key is undecided. The
	// first means that damage repair may yet clear a suspect mark, and the second
	// that it will not revert the winner.
	hasPendingMark, isIrrevocable bool
}

// count tallies the votes of voters.
func (v *votes) count(voters memberSet, majority int) tally {
	var t tally
	var countable memberSet
	for member := range voters.all() {
		entry := v[member]
		if entry.IsCountable() {
			countable.add(member)
		}
		t.hasAbsentVote = t.hasAbsentVote || entry.Version.IsZero()
		if highest := entry.GetHighestVersion(); t.highest.Less(highest) {
			t.highest = highest
		}
		if t.winner == nil || isPreferred(entry, t.winner) {
			t.winner = entry
		}
	}
	if t.winner == nil {
		return t
	}
	// A version that a majority holds is current even beside a newer one, whose
	// write cannot have completed before this read began.
	for rest := countable; rest.count() >= majority; {
		candidate := v[rest.first()]
		agreeing := v.selectHolders(rest, candidate.Version)
		if agreeing.count() >= majority {
			t.winner, t.certainty = candidate, settled
			break
		}
		rest &^= agreeing
	}
	switch {
	case t.certainty == settled:
	// The winner is new enough if it tops a majority of countable votes, or a
	// majority of any votes including the versions that were lost.
	case !t.winner.Damaged && (countable.count() >= majority || voters.count() >= majority && t.winner.Version == t.highest):
		t.certainty = decided
		// All members have held a confirmed tombstone, so the others purged it.
		if t.winner.Confirmed {
			t.certainty = settled
		}
	default:
		v.assessDamage(&t, voters, majority)
	}
	t.holders = v.selectHolders(voters, t.winner.Version)
	for member := range voters.all() {
		if v[member].Version.Less(t.winner.Version) && !t.winner.Confirmed {
			t.outdated.add(member)
		}
	}
	return t
}

// assessDamage completes an undecided tally, whose winner is the preferred entry.
func (v *votes) assessDamage(t *tally, voters memberSet, majority int) {
	var evidence replica.LossEvidence
	if !t.winner.Damaged {
		evidence.Intact = t.winner.Version
	}
	for member := range voters.all() {
		evidence.Add(v[member], false)
		if t.winner.Version.Less(v[member].Version) {
			t.winner = v[member]
		}
	}
	marksStay, copyCount := evidence.MayBeAcknowledged(majority), 0
	for member := range voters.all() {
		if entry := v[member]; !entry.Suspect.IsZero() && !marksStay {
			t.hasPendingMark = true
		} else if entry.GetHighestVersion() == t.winner.Version {
			copyCount++
		}
	}
	t.isIrrevocable = copyCount >= majority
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

func (v *votes) selectHolders(members memberSet, version record.Version) (holders memberSet) {
	for member := range members.all() {
		if v[member].Version == version && !v[member].Damaged {
			holders.add(member)
		}
	}
	return holders
}
