package recovery

import (
	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Attempt is what one recovery has established. None of it needs to survive a restart.
type Attempt struct {
	// Incarnation is 0 until one is begun. It exceeds all that the surveyed peers knew
	// of this member, and only those peers are used as donors.
	Incarnation uint64
	surveyed    cluster.Set
	// Syncs were all completed under Incarnation, after the last drop pass.
	Syncs [record.MaxMembers]CompletedSync
	// InitialForks are those that this member knew when the recovery began.
	InitialForks replica.Forks
	// IsVoluntary means that this process has stopped voting only to take another incarnation. It has
	// forgotten no vote and no promise, so it needs no sync unless a peer shows that its disk is old.
	IsVoluntary bool
}

// CompletedSync says that this member holds each record that a donor had when it
// recorded this member's incarnation, or a newer one, or a suspect mark. A stale
// donor supplies no records. The zero value means that there was no sync.
type CompletedSync struct {
	Disk        DiskState
	Incarnation uint64
	// ProposalBound is above every promise that the donor had made by then, and so above those
	// that this member has forgotten.
	ProposalBound uint64
}

// NeedsIncarnation reports whether a peer knows, or may have known before this
// recovery, an incarnation of this member that is not below the current one. It is
// false while too few members are reachable to record another.
func (a *Attempt) NeedsIncarnation(v *View) bool {
	reachable := v.SelectReachable()
	return v.IsMajority(reachable) && (!a.HasValidIncarnation(v) || reachable&^a.surveyed != 0)
}

// HasValidIncarnation reports whether the attempt has begun an incarnation that no
// known one supersedes.
func (a *Attempt) HasValidIncarnation(v *View) bool {
	return a.Incarnation != 0 && v.Known[v.Self] <= a.Incarnation
}

// ChooseIncarnation returns one above all that this member has used, provided that it
// has merged the gossip of a cover of its peers. After a restore of all disks no peer
// remembers the latest ones, so it is also at least now, converted from microseconds to milliseconds.
func ChooseIncarnation(v *View, now uint64) uint64 {
	self, local := v.Self, v.States[v.Self].Status
	return max(now/1000, 2+max(local.Incarnation, v.Known[self], local.MinEpochs[self].Incarnation, local.Checkpoints[self].Incarnation))
}

// BeginIncarnation starts over under incarnation, which was chosen for v.
func (a *Attempt) BeginIncarnation(v *View, incarnation uint64) {
	*a = Attempt{Incarnation: incarnation, surveyed: a.surveyed | v.SelectReachable(), InitialForks: a.InitialForks, IsVoluntary: a.IsVoluntary}
}

// selectSynced returns the donors that had one of states, and have kept their incarnation.
func (a *Attempt) selectSynced(v *View, states ...DiskState) cluster.Set {
	var replies cluster.Replies
	for member := range v.GetPeers().All() {
		for _, state := range states {
			if a.Syncs[member].Disk == state {
				replies.AddVoter(member, a.Syncs[member].Incarnation)
			}
		}
	}
	replies.Observe(&v.Known)
	return replies.Voters
}

// SelectDonors returns the peers of the completed syncs that are still valid.
func (a *Attempt) SelectDonors(v *View) cluster.Set {
	return a.selectSynced(v, DiskVoting, DiskIntact, DiskNew, DiskRolledBack, DiskStale)
}

// selectCompared is selectSynced, with Self if it has one of states.
func (a *Attempt) selectCompared(v *View, states ...DiskState) cluster.Set {
	return a.selectSynced(v, states...) | v.Select(states...)&^v.GetPeers()
}

// PlanSyncs returns the peers with which a sync can bring this member closer to
// voting. Voters come first: they have the most to give, and they hold each tombstone
// or fence that an old disk among the others may lack.
func (a *Attempt) PlanSyncs(v *View) []int {
	var needed cluster.Set
	valid := a.SelectDonors(v)
	for member := range (a.surveyed & v.GetPeers()).All() {
		synced := a.Syncs[member].Disk
		if !valid.Contains(member) || synced != DiskVoting && synced != v.States[member].Disk {
			needed.Add(member)
		}
	}
	voters, required := v.SelectVoters(), v.selectRequiredPeers()
	donors := v.orderPeers(voters & needed)
	// A disk that has lost data leaves it to the intact ones to vote first, because
	// only voters can prove its records.
	mayLead := v.States[v.Self].Disk != DiskRolledBack || v.hasLostMajority()
	if !v.IsCover(voters) && required&^v.SelectReachable() == 0 && mayLead {
		donors = append(donors, v.orderPeers(required&needed&^voters)...)
	}
	return donors
}

// IsComplete reports whether the syncs with donors cover every acknowledged write
// that is left on any disk.
func (a *Attempt) IsComplete(v *View, donors cluster.Set) bool {
	switch {
	case !a.HasValidIncarnation(v) || v.States[v.Self].Disk == DiskStale:
		return false
	case a.isLossless(v):
		return true
	case v.IsCover(a.selectSynced(v, DiskVoting) & donors):
		return true
	case v.selectRequiredPeers()&^(a.SelectDonors(v)&donors) != 0:
		return false
	case v.IsCover(a.selectCompared(v, DiskVoting, DiskIntact)):
		return v.States[v.Self].Disk != DiskRolledBack
	}
	// A stale disk may have the last copy of a write. Voting without it would also make
	// this member part of the cover on whose evidence that copy is dropped.
	return a.selectSynced(v, DiskStale) == 0 && (v.States[v.Self].Disk != DiskRolledBack || a.selectLostMajority(v) != 0)
}

func (a *Attempt) isLossless(v *View) bool {
	return a.IsVoluntary && v.States[v.Self].Disk == DiskIntact
}

// selectLostMajority returns the members that had lost data if they are a majority.
func (a *Attempt) selectLostMajority(v *View) cluster.Set {
	if lost := a.selectCompared(v, DiskRolledBack, DiskStale); v.IsMajority(lost) {
		return lost
	}
	return 0
}

// Completion is what a member must do between its last sync and its first vote.
type Completion struct {
	// ProposalBound is the highest of the member and its donors.
	ProposalBound uint64
	// NeedsProof means that the disk may have votes from before a promise that the member
	// has forgotten. Each stays a vote only if a cover of the voters holds it as one.
	NeedsProof bool
	// DataLoss is to be merged into the gossip. It is zero unless a majority has lost
	// data, in which case no cover is left to prove anything.
	DataLoss replica.DataLoss
	// Fork and RepeatedUpgradeFork, unless zero, are to be merged into the gossip too.
	Fork, RepeatedUpgradeFork replica.Fork
	// IsLossless means that the recovery needed no sync, so it must not count in replica.Fork.Recovered.
	IsLossless bool
}

// PlanCompletion returns the steps that follow IsComplete. now is in microseconds.
func (a *Attempt) PlanCompletion(v *View, now uint64) (completion Completion) {
	local := v.States[v.Self]
	completion.ProposalBound = local.Status.ProposalBound
	for _, sync := range a.Syncs {
		completion.ProposalBound = max(completion.ProposalBound, sync.ProposalBound)
	}
	if lost := a.selectLostMajority(v); lost != 0 {
		completion.DataLoss = newDataLoss(lost, local.Status.DataLoss, now)
	} else {
		completion.NeedsProof = local.Disk == DiskRolledBack
	}
	completion.Fork = a.planFork(v, &completion)
	completion.RepeatedUpgradeFork = a.planRepeatedUpgradeFork(v, completion.Fork)
	completion.IsLossless = a.isLossless(v)
	return completion
}
