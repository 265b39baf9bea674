package recovery

import (
	"fmt"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// CheckRevert returns why an operator cannot declare that damaged writes have failed, or nil.
// A member that does not vote may have an intact copy, or may spread the suspect marks again.
func (v *View) CheckRevert() error {
	if absent := v.Members &^ v.Select(DiskVoting); absent != 0 {
		return fmt.Errorf("reverting damaged writes needs the votes of all members, because any may have an intact copy (not voting: %s); %s",
			JoinNames(v.Names, absent), startMissingMembers)
	}
	if outdated := v.SelectOutdated(); outdated != 0 {
		return fmt.Errorf("reverting damaged writes needs the current release on all members: upgrade %s first", JoinNames(v.Names, outdated))
	}
	return nil
}

// RevertPlan describes a key that no read can decide, because no member has an intact copy of its last write.
type RevertPlan struct {
	// Lost is the highest version of which a member has a damaged copy or a suspect mark.
	Lost record.Version
	// Previous is the highest intact entry. Its version is zero if there is none.
	Previous *replica.Entry
	// Blocker, unless empty, says why clearing the suspect marks would be unsafe or would not help.
	Blocker string
}

// PlanRevert returns nil unless the key with entries stays undecided without an operator. entries has all members, Self included.
func (v *View) PlanRevert(entries *Entries) *RevertPlan {
	plan := &RevertPlan{Previous: &replica.Entry{}}
	for member := range v.Members.All() {
		if entry := entries[member]; !entry.Damaged && plan.Previous.Version.Less(entry.Version) {
			plan.Previous = entry
		}
	}
	var uncountable, damaged, unavailable cluster.Set
	for member := range v.Members.All() {
		entry, intact := entries[member], plan.Previous.Version
		if !intact.Less(entry.GetHighestVersion()) {
			continue
		}
		if uncountable.Add(member); plan.Lost.Less(entry.GetHighestVersion()) {
			plan.Lost = entry.GetHighestVersion()
		}
		if intact.Less(entry.Version) {
			damaged.Add(member)
		}
		if v.mayHaveUnavailableCopy(member, entry, intact) {
			unavailable.Add(member)
		}
	}
	switch {
	case v.IsCover(v.Members &^ uncountable):
		return nil
	case unavailable != 0:
		plan.Blocker = fmt.Sprintf("its content may be on a body disk of %s that is not in use; mount that disk, or replace or retire it",
			JoinNames(v.Names, unavailable))
	case !v.IsCover(v.Members &^ damaged):
		plan.Blocker = "a majority has stored it, so it has not failed; upload the object again, or delete it"
	}
	return plan
}
