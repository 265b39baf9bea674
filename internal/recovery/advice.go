package recovery

import (
	"fmt"
	"time"

	"plenum/internal/replica"
)

// CheckVouch returns why an operator cannot vouch for the reachable members, or nil.
// Without all members, the assertion needs a majority that can vote without a drop pass,
// and a cover of disks that are not known to have lost data.
func (v *View) CheckVouch() error {
	reachable := v.SelectReachable()
	current, intact := reachable&^v.Select(DiskStale), v.Select(DiskVoting, DiskIntact)
	switch {
	case reachable == v.Members:
		return nil
	case !v.IsMajority(current):
		return fmt.Errorf("vouch needs %d reachable members whose disks are not stale, and there are %d (reachable: %s); %s",
			v.GetMajoritySize(), current.Count(), JoinNames(v.Names, reachable), startMissingMembers)
	case !v.IsCover(intact):
		return fmt.Errorf("vouch needs %d reachable members whose disks have lost no data, and there are %d "+
			"(emptied or restored: %s); %s",
			v.GetCoverSize(), intact.Count(), JoinNames(v.Names, reachable&^intact), startMissingMembers)
	}
	return nil
}

const startMissingMembers = "start the unreachable members, with empty disks if theirs are lost for good"

// Advice explains a recovery that cannot advance.
type Advice struct{ Blocker, NextAction string }

// newAbandonedDiskAdvice returns the advice for the member with name. The vouch must run on that member, because
// an earlier release ignores discarded disks, and reports success if a majority votes.
func newAbandonedDiskAdvice(name string) Advice {
	return Advice{
		"This disk is from a history that the cluster discarded when it was restored, emptied or lost a majority of its disks, " +
			"or is too old to rule that out. " +
			"It has objects or deletes that the current disks lack, and they are not served.",
		"Run `plenum vouch --config FILE` on " + name + " to discard those objects and deletes, so that this node copies the current ones. " +
			"To keep a copy of them, save this node's objects with `plenum export` first. To return the whole cluster " +
			"to this disk instead, do not vouch, and follow \"Restore a backup\" in docs/operations.md.",
	}
}

// Advise returns what the recovering member Self waits for. It names `plenum vouch`
// only if CheckVouch accepts that.
func (v *View) Advise() Advice {
	if v.SelectAbandoned().Contains(v.Self) && v.CheckVouch() == nil &&
		(v.IsCover(v.SelectVoters()) || v.hasLostMajority() && v.selectReferences() != 0) {
		advice := newAbandonedDiskAdvice(v.Names[v.Self])
		if v.hasLostMajority() {
			advice.Blocker += " A majority of the disks is empty or old, so they may be the last copies of acknowledged writes."
		}
		return advice
	}
	advice := v.adviseOnPeers()
	if local := v.States[v.Self]; local.Disk == DiskStale && local.Status.IndexRebuilt {
		advice.Blocker = "This disk is stale: its index was rebuilt from an incomplete log, " +
			"so it may hold deleted objects and lack others. " + advice.Blocker
	} else if local.Disk == DiskStale {
		advice.Blocker = "This disk is stale: it may hold deleted objects. " + advice.Blocker
	}
	return advice
}

func (v *View) adviseOnPeers() Advice {
	unreachable, stale := v.Select(DiskUnreachable), v.Select(DiskStale)
	isMissingPeers := unreachable != 0 && v.selectVouched() == 0
	lostNames := JoinNames(v.Names, v.Select(DiskRolledBack, DiskStale))
	switch {
	case isMissingPeers:
		names := JoinNames(v.Names, unreachable)
		alternative := "If a member's disk is lost for good, start it with an empty one."
		if v.CheckVouch() == nil {
			alternative = "If that is impossible and no reachable member's disk was replaced or restored from a copy, " +
				"run `plenum vouch --config FILE` on one of them."
		}
		return Advice{
			fmt.Sprintf("Recovery needs %d voting peers, or all members in any state. Voting peers: %d. Unreachable: %s.",
				v.GetCoverSize(), v.SelectVoters().Count(), names),
			fmt.Sprintf("Start or reconnect %s. %s", names, alternative),
		}
	case !v.hasLostMajority() || stale == 0:
		names := JoinNames(v.Names, v.Select(DiskIntact, DiskNew, DiskRolledBack)&v.GetPeers())
		return Advice{
			fmt.Sprintf("Recovery needs %d voting peers, and there are %d. Still recovering: %s.",
				v.GetCoverSize(), v.SelectVoters().Count(), names),
			"If this persists, follow the advice for those members.",
		}
	case !stale.Contains(v.Self):
		return Advice{
			fmt.Sprintf("The disks of %s are empty or old, so the stale ones may have the last copies of some objects.",
				lostNames),
			fmt.Sprintf("If this persists, follow the advice for %s.", JoinNames(v.Names, stale)),
		}
	case v.selectReferences() == 0:
		return Advice{
			"No member has a complete disk with which to compare it.",
			"Start this node from a backup of its data directory, or run `plenum vouch --config FILE` " +
				"to serve what is left. Objects whose deletes were lost then return.",
		}
	}
	return Advice{
		fmt.Sprintf("It has objects that no current disk holds. They were probably deleted, but may be last copies, "+
			"because the disks of %s are all empty or old.", lostNames),
		"Run `plenum vouch --config FILE` on any node to discard those objects and resume service. " +
			"To keep a copy of them, save this node's objects with `plenum export` first.",
	}
}

// DescribeDataLoss returns the report of loss for an operator, or "" unless it is pending.
func DescribeDataLoss(names []string, loss replica.DataLoss) string {
	if !loss.IsPending() {
		return ""
	}
	return fmt.Sprintf("The disks of %s were empty or old at the same time (found at %s). Writes and deletes that only "+
		"they held are lost. Check the data, upload what is missing, and then run `plenum acknowledge-loss`.",
		JoinNames(names, loss.Members), time.UnixMicro(int64(loss.DetectedAt)).UTC().Format(time.RFC3339))
}
