package recovery

import (
	"math/rand/v2"
	"time"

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
	// number is that of the configuration in which Incarnation began.
	number uint32
	// Syncs were all completed under Incarnation, after the last drop pass.
	Syncs [record.MaxMembers]CompletedSync
	// fork is the last result of planFork, which a repeated completion uses again.
	fork replica.Fork
	// resumeWait is the time from resumeStart to the last MeasureResumeWait.
	resumeStart time.Time
	resumeWait  time.Duration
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
// known one supersedes, in the configuration of v.
func (a *Attempt) HasValidIncarnation(v *View) bool {
	return a.Incarnation != 0 && v.Known[v.Self] <= a.Incarnation && a.number == v.Number
}

// ChooseIncarnation returns one above all that this member has used, provided that it
// has merged the gossip of a cover of its peers.
func ChooseIncarnation(v *View) uint64 {
	self, local := v.Self, v.States[v.Self].Status
	return 2 + max(local.Incarnation, v.Known[self], local.MinEpochs[self].Incarnation, local.Checkpoints[self].Incarnation)
}

// BeginIncarnation starts over under incarnation, which was chosen for v.
func (a *Attempt) BeginIncarnation(v *View, incarnation uint64) {
	*a = Attempt{Incarnation: incarnation, number: v.Number, surveyed: a.surveyed | v.SelectReachable(), fork: a.fork}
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
	voters := v.SelectVoters()
	donors := v.orderPeers(voters & needed)
	// A disk that has lost data leaves it to the intact ones to vote first, because
	// only voters can prove its records.
	mayLead := v.States[v.Self].Disk != DiskRolledBack || v.hasLostMajority()
	if !v.IsCover(voters) && mayLead && !v.isSelfPassive() {
		donors = append(donors, a.planColdSyncs(v, needed)...)
	}
	return donors
}

// IsComplete reports whether the syncs with donors cover every acknowledged write
// that is left on any disk.
func (a *Attempt) IsComplete(v *View, donors cluster.Set) bool {
	switch {
	case !a.HasValidIncarnation(v) || v.States[v.Self].Disk == DiskStale:
		return false
	case v.IsCover(a.selectSynced(v, DiskVoting) & donors):
		return true
	case v.NeedsNewHistory(): // Its forks need a history ID.
		return false
	case v.isSelfPassive(), v.awaitsTransferredVoter() && !v.isLossAccepted():
		return false
	case a.hasCertifiedResumeQuorum(v, donors):
		return true
	case v.selectRequiredPeers()&^(a.SelectDonors(v)&donors) != 0:
		return false
	case v.IsCover(a.selectCompared(v, DiskVoting, DiskIntact)):
		return v.States[v.Self].Disk != DiskRolledBack
	}
	// A stale disk may have the last copy of a write. Voting without it would also make
	// this member part of the cover on whose evidence that copy is dropped.
	if a.selectSynced(v, DiskStale) != 0 {
		return false
	}
	if a.hasFoundLoss(v) {
		return v.isLossAccepted()
	}
	return v.States[v.Self].Disk != DiskRolledBack
}

// hasFoundLoss is View.isLoss for the disks as the syncs found them.
func (a *Attempt) hasFoundLoss(v *View) bool {
	return v.isLoss(a.selectCompared(v, DiskRolledBack, DiskStale), a.selectCompared(v, DiskVoting, DiskIntact))
}

// Completion is what a member must do between its last sync and its first vote.
type Completion struct {
	// ProposalBound is the highest of the member and its donors.
	ProposalBound uint64
	// NeedsProof means that the disk may have votes from before a promise that the member
	// has forgotten. Each stays a vote only if a cover of the voters holds it as one.
	// After an accepted loss no cover is left to prove anything.
	NeedsProof bool
	// NeedsTransferProof means that the disk has votes from before a transfer that the member has missed. Each stays a vote
	// only if a voter holds it as one.
	NeedsTransferProof bool
	// Fork, unless its ID is 0, is to be stored on the donors, and then as final on the member, before the checkpoint rises.
	Fork replica.Fork
}

// PlanCompletion returns the steps that follow IsComplete.
func (a *Attempt) PlanCompletion(v *View) (completion Completion) {
	local := v.States[v.Self]
	completion.ProposalBound = local.Status.ProposalBound
	for _, sync := range a.Syncs {
		completion.ProposalBound = max(completion.ProposalBound, sync.ProposalBound)
	}
	completion.NeedsProof = local.Disk == DiskRolledBack && !a.hasFoundLoss(v)
	completion.NeedsTransferProof = v.hasMissedTransfer(v.Self) && !completion.NeedsProof && !a.hasFoundLoss(v)
	if a.needsFork(v) {
		completion.Fork = a.planFork(v)
	}
	return completion
}

// needsFork reports whether the history may now continue from an old copy of the disk of Self, which nothing has exposed.
func (a *Attempt) needsFork(v *View) bool {
	local := v.States[v.Self]
	// An earlier release would relay the checkpoints without the fork.
	if local.Status.History.ID.IsZero() {
		return false
	}
	// The voters may themselves have resumed from old copies. A later copy of this disk is then exposed by its own checkpoint.
	return !v.IsCover(a.selectSynced(v, DiskVoting)) || local.Disk == DiskIntact && local.Status.HasNewForks
}

// planFork returns a pending fork from the highest known checkpoint of Self.
func (a *Attempt) planFork(v *View) replica.Fork {
	local := v.States[v.Self].Status
	fork := replica.Fork{ID: a.fork.ID, Member: v.Self, Start: local.Checkpoints[v.Self], Round: local.History.GetRound()}
	fork.Trusted, fork.Absent = a.selectCompared(v, DiskVoting, DiskIntact), v.Select(DiskUnreachable)&^v.SelectConflicting()
	if fork != a.fork || fork.ID == 0 {
		fork.ID = rand.Uint64() | 1
	}
	a.fork = fork
	return fork
}
