package recovery

import (
	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Entries has each peer's entry for one key. It is nil for those that did not answer.
type Entries [record.MaxMembers]*replica.Entry

// selectReferences returns the peers that took part in every purge, and whose lack
// of a record is therefore evidence of a delete.
func (v *View) selectReferences() cluster.Set {
	if !v.hasLostMajority() {
		// After a reset no member votes before the others have joined.
		if v.States[v.Self].Status.Joining && v.SelectReachable() == v.Members && !v.IsCover(v.SelectVoters()) {
			return v.Select(DiskVoting, DiskIntact)
		}
		return v.SelectVoters()
	}
	references := v.Select(DiskVoting, DiskIntact)
	for member := range v.Select(DiskRolledBack).All() {
		if status := v.States[member].Status; !status.Cleared && status.DiskEpoch != (record.Epoch{}) {
			references.Add(member)
		}
	}
	return references & v.GetPeers()
}

// PlanDropPass returns the peers with which the stale disk of Self can be compared.
// If there are none, isUnneeded says whether the disk may be used as it is.
func (v *View) PlanDropPass() (donors []int, isUnneeded bool) {
	// Joining disks alone must not form a cluster, even if they are empty.
	if v.States[v.Self].Status.Joining {
		if !v.CanDropRecords() {
			return nil, false
		}
		return v.orderPeers(v.selectReferences()), false
	}
	// A rebuild may have lost every record, which must not pass for an empty store.
	if local := v.States[v.Self].Status; local.Digest.Count+local.DamagedCount == 0 && !local.IndexRebuilt {
		return nil, true
	}
	if references := v.selectReferences(); references != 0 {
		return v.orderPeers(references), false
	}
	return nil, v.hasLostMajority() && v.isLossAccepted()
}

// CanDropRecords reports whether a drop pass can decide about every record.
func (v *View) CanDropRecords() bool {
	if v.hasLostMajority() {
		return v.isLossAccepted()
	}
	return v.IsCover(v.SelectVoters()) || v.States[v.Self].Status.Joining && v.SelectReachable() == v.Members
}

// RecordAction is what becomes of one record on a stale disk.
type RecordAction uint8

// The verdicts.
const (
	RecordKeep       RecordAction = iota // No purged tombstone has replaced it, or no read can return it.
	RecordDrop                           // It is not the last copy of an acknowledged write.
	RecordWait                           // It may be either.
	RecordQuarantine                     // It may be the last copy of a write that an operator has given up.
)

// ClassifyRecord decides about local, a record on the stale disk of Self. The statuses in
// v must have been read after entries.
//
// A newer version on a peer does not save a record: it may be a tombstone that is
// purged before this member pulls it, under the epoch that this member is about to adopt.
func (v *View) ClassifyRecord(local *replica.Entry, entries *Entries) RecordAction {
	references, isMajorityLost := v.selectReferences(), v.hasLostMajority()
	holders := references
	if isMajorityLost {
		holders = v.GetPeers() &^ v.Select(DiskStale)
	}
	var hasNewer, hasIntactNewer, hasOlder bool
	var clockFloor uint64
	uncountable := cluster.NewSet(v.Self)
	for member := range holders.All() {
		entry := entries[member]
		switch {
		case entry.Version == local.Version || entry.Suspect == local.Version:
			return RecordKeep
		case local.Version.Less(entry.Version):
			hasNewer, hasIntactNewer = true, hasIntactNewer || !entry.Damaged
			if entry.Damaged {
				uncountable.Add(member)
			}
		// An older tombstone proves nothing: the reference may have pulled it from a cleared disk after its purge.
		case entry.IsLive() && references.Contains(member):
			hasOlder = true
		}
		clockFloor = max(clockFloor, v.States[member].Status.ClockFloor)
	}
	switch isJoining := v.States[v.Self].Status.Joining; {
	case references == 0, isJoining && !v.CanDropRecords():
		return RecordWait
	case isJoining:
		return RecordQuarantine // The versions of two histories say nothing about each other.
	case !hasNewer && local.Version.Time > clockFloor:
		return RecordKeep // It is newer than every purged tombstone.
	case isMajorityLost && !hasNewer && (hasOlder || local.Tombstone):
		return RecordKeep // A purge would have removed the older record, and a tombstone revives nothing.
	case !isMajorityLost && hasNewer && !hasIntactNewer && v.IsMajority(uncountable):
		return RecordKeep // The overwrite may have failed. Its suspect mark, which is never cleared, hides the record.
	case isMajorityLost && hasIntactNewer, v.IsCover(v.SelectVoters()):
		return RecordDrop
	case v.CanDropRecords():
		return RecordQuarantine
	}
	return RecordWait
}

// FindOverwrite returns a peer that can supply a live record above version, as far as entries show.
func (v *View) FindOverwrite(version record.Version, entries *Entries) (member int, found bool) {
	for _, member := range v.orderPeers(v.selectReferences()) {
		if entry := entries[member]; entry.IsLive() && !entry.Damaged && version.Less(entry.Version) {
			return member, true
		}
	}
	return 0, false
}
