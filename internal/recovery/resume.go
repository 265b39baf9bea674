package recovery

import (
	"fmt"
	"slices"
	"time"

	"plenum/internal/cluster"
)

// This file has the rules by which rebooted members vote without a cover of voters and without all members (journal/resume-quorum.md).

const (
	// DefaultMaxUnseenRollbacks lets six rebooted members of seven resume.
	DefaultMaxUnseenRollbacks = 2
	// AbsentMemberTimeout is how long a resume quorum waits for an unreachable member, and
	// SlowMemberTimeout how long for the certification of a reachable one.
	AbsentMemberTimeout, SlowMemberTimeout = 30 * time.Second, 5 * time.Second
	// A member lags behind another if it has lagRecordCount fewer records. No tombstone is purged while it is down.
	lagRecordCount = 10_000
	// laggingMemberTimeout is how long a lagging member leaves it to the others to vote first.
	laggingMemberTimeout = 2 * AbsentMemberTimeout
)

// isResumeQuorum reports whether the disks of voters and rebooted together hold every acknowledged write, although
// View.MaxUnseenRollbacks of the rebooted ones may be old copies that no one recognizes. All members suffice
// for any value, since a write that a whole majority has lost is on no disk.
func (v *View) isResumeQuorum(voters, rebooted cluster.Set) bool {
	counted := voters | rebooted
	for _, members := range [...]cluster.Set{v.OldVoters, v.NewVoters} {
		doubtfulCount := min(v.getRollbackTolerance(members), (rebooted & members).Count())
		if 2*((counted&members).Count()-doubtfulCount) < members.Count() {
			return false
		}
	}
	return v.IsMajority(counted)
}

// getRollbackTolerance returns MaxUnseenRollbacks, but less than a majority of members.
func (v *View) getRollbackTolerance(members cluster.Set) int {
	return min(v.MaxUnseenRollbacks, members.Count()/2)
}

// hasResumeQuorum reports whether the reachable members that are not known to be old or empty are a resume quorum.
// After a conflict they may all be from a discarded history. Without a history ID, no fork could record the resumption.
func (v *View) hasResumeQuorum() bool {
	return v.isResumeQuorum(v.Select(DiskVoting), v.Select(DiskIntact)) && v.SelectConflicting() == 0 &&
		!v.States[v.Self].Status.History.ID.IsZero()
}

// mayResume reports whether Self is a rebooted member of a resume quorum.
func (v *View) mayResume() bool { return v.States[v.Self].Disk == DiskIntact && v.hasResumeQuorum() }

// MeasureResumeWait records how long Self has been in a resume quorum at now, under the current incarnation.
func (a *Attempt) MeasureResumeWait(v *View, now time.Time) {
	if !v.mayResume() || a.resumeStart.IsZero() {
		a.resumeStart = now
	}
	a.resumeWait = now.Sub(a.resumeStart)
}

// hasCertifiedResumeQuorum reports whether the syncs with donors suffice, and the other members have had their time.
func (a *Attempt) hasCertifiedResumeQuorum(v *View, donors cluster.Set) bool {
	timeout := SlowMemberTimeout
	if v.SelectReachable() != v.Members {
		timeout = AbsentMemberTimeout
	}
	donors &= v.Select(DiskVoting, DiskIntact) // A disk may have turned out to be old since its sync.
	return a.resumeWait >= timeout && v.mayResume() &&
		v.isResumeQuorum(a.selectSynced(v, DiskVoting)&donors, a.selectSynced(v, DiskIntact)&donors|cluster.NewSet(v.Self))
}

// planColdSyncs returns those of needed that do not vote, and that Self must certify while the voters are no cover.
// Lagging members come last, because the records that they have not replaced make their certification slow.
func (a *Attempt) planColdSyncs(v *View, needed cluster.Set) []int {
	// Its copy would slow down its certification by the others, and without voters it could store only tentative records.
	if v.mayResume() && v.IsMajority(v.selectAhead(v.Self)) && a.resumeWait < laggingMemberTimeout {
		return nil
	}
	var donors, lagging cluster.Set
	if required := v.selectRequiredPeers(); required&^v.SelectReachable() == 0 {
		donors = required & needed &^ v.SelectVoters()
	} else if v.mayResume() {
		donors = v.Select(DiskIntact) & needed
	}
	for member := range donors.All() {
		if v.selectAhead(member).Contains(v.Self) {
			lagging.Add(member)
		}
	}
	return slices.Concat(v.orderPeers(donors&^lagging), v.orderPeers(lagging))
}

// selectAhead returns the members with intact disks behind which member lags.
func (v *View) selectAhead(member int) (ahead cluster.Set) {
	for other := range v.Select(DiskVoting, DiskIntact).All() {
		if v.States[other].Status.Digest.Count >= v.States[member].Status.Digest.Count+lagRecordCount {
			ahead.Add(other)
		}
	}
	return ahead
}

// adviseOnResume returns the advice while a resume quorum waits for the members with names.
func adviseOnResume(names string) Advice {
	return Advice{
		Blocker:    fmt.Sprintf("It waits up to %.0f s for %s, and then resumes with the reachable members.", AbsentMemberTimeout.Seconds(), names),
		NextAction: fmt.Sprintf("Start or reconnect %s if you can. Otherwise nothing: service resumes by itself.", names),
	}
}

// describeResumeQuorum returns a sentence about the smallest resume quorum, or "" if only all members will do.
func (v *View) describeResumeQuorum() string {
	size := max(v.GetMajoritySize(), v.GetCoverSize()+v.getRollbackTolerance(v.OldVoters))
	if size >= v.Members.Count() || v.States[v.Self].Status.History.ID.IsZero() {
		return ""
	}
	return fmt.Sprintf(" %d members with intact disks also suffice.", size)
}
