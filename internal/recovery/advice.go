package recovery

import (
	"cmp"
	"fmt"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// CheckVouch returns why an operator cannot vouch for the reachable members, or nil.
// Without all members, the assertion needs a majority that can vote without a drop pass,
// and a cover of disks that are not known to have lost data.
func (v *View) CheckVouch() error {
	reachable := v.SelectReachable()
	current, intact := reachable&^v.Select(DiskStale), v.Select(DiskVoting, DiskIntact)
	switch conflict := FindOwnConflict(v.Self, v.States[v.Self].Status); {
	case v.isSelfPassive():
		return fmt.Errorf("%s counts toward no majority; run the command on one of %s", v.Names[v.Self], JoinNames(v.Names, v.GetVoters()))
	case conflict != "":
		return fmt.Errorf("the disk of %s cannot be vouched for: %s", v.Names[v.Self], conflict)
	case v.hasLostMajority():
		return fmt.Errorf("the disks of %s are empty or old, so acknowledged writes may be lost; to accept that, run `%s`",
			JoinNames(v.Names, v.SelectLost()), AcceptLossCommand)
	case reachable == v.Members:
		return nil
	case v.needsUpgradeBeforeVouch():
		return fmt.Errorf("vouch needs the current release on all running members: upgrade %s first", JoinNames(v.Names, v.SelectOutdated()))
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

// needsUpgradeBeforeVouch reports whether a vouch would have to finish the upgrade, and a reachable member prevents that.
func (v *View) needsUpgradeBeforeVouch() bool {
	return v.SelectOutdated() != 0 && !v.IsMajority(v.Select(DiskVoting))
}

// CheckAcceptLoss returns why an operator cannot accept a loss, or nil.
func (v *View) CheckAcceptLoss() error {
	switch conflicting, unreachable := v.SelectConflicting(), v.Select(DiskUnreachable); {
	case v.IsMajority(v.Select(DiskVoting)):
	case conflicting != 0:
		return fmt.Errorf("accepting a loss needs all members in one history, and %s is in conflict with %s; see `plenum status`",
			v.Names[v.Self], JoinNames(v.Names, conflicting))
	case unreachable != 0:
		return fmt.Errorf("accepting a loss needs all members (unreachable: %s); %s", JoinNames(v.Names, unreachable), startMissingMembers)
	case FindOwnConflict(v.Self, v.States[v.Self].Status) != "", v.isSelfPassive():
		return v.CheckVouch()
	}
	return nil
}

// The values of Advice.Command.
const (
	VouchCommand      = "plenum vouch"
	AcceptLossCommand = "plenum vouch --accept-loss"
	JoinCommandPrefix = "plenum history join "
)

const (
	startMissingMembers = "start the unreachable members, with empty disks if theirs are lost for good"
	resetCommand        = "plenum history reset"
)

func formatJoinCommand(id replica.HistoryID) string { return JoinCommandPrefix + id.String() }

// Advice explains a recovery that cannot advance. Command is the one that NextAction asks for, unless the operator must choose.
type Advice struct {
	Blocker, NextAction, Command string
	// CommandPeers, unless empty, must run Command instead of this member, to finish the reset of its history.
	CommandPeers cluster.Set
}

// Advise returns what the recovering member Self waits for. It names `plenum vouch`
// only if CheckVouch accepts that.
func (v *View) Advise() Advice {
	if advice, found := v.adviseOnMembership(); found {
		return advice
	}
	local := v.States[v.Self]
	if FindOwnConflict(v.Self, local.Status) != "" || v.SelectConflicting() != 0 && !v.HasGossipQuorum() {
		return v.AdviseOnConflict()
	}
	advice := v.adviseOnPeers()
	if unreachable, reset := v.Select(DiskUnreachable), v.selectResetDisks(); unreachable != 0 && reset != 0 {
		names, command := JoinNames(v.Names, unreachable), formatJoinCommand(v.States[reset.First()].Status.History.ID)
		action := fmt.Sprintf("Run `%s` on each of %s that has not joined yet, and only then start it.", command, names)
		if reset.Contains(v.Self) {
			blocker := fmt.Sprintf("Its history was reset, so it needs all members. Unreachable: %s.", names)
			return Advice{Blocker: blocker, NextAction: action, Command: command, CommandPeers: unreachable}
		} else if advice.Command == "" {
			advice.NextAction = action
		}
	}
	switch {
	case local.Status.Joining:
		advice.Blocker = "This disk has joined a history, and must be compared with the current disks. " + advice.Blocker
	case local.Disk == DiskStale && local.Status.IndexRebuilt:
		advice.Blocker = "This disk is stale: its index was rebuilt from an incomplete log, " +
			"so it may hold deleted objects and lack others. " + advice.Blocker
	case local.Disk == DiskStale:
		advice.Blocker = "This disk is stale: it may hold deleted objects. " + advice.Blocker
	case local.Disk == DiskRolledBack:
		advice.Blocker = "This disk is empty or an old copy. " + advice.Blocker
	}
	return advice
}

// AdviseOnConflict returns the advice for Self if a conflict keeps it from serving. It names each
// node instead of calling it this one, because the operator may read it on another host.
func (v *View) AdviseOnConflict() Advice {
	local, conflicting, voters := v.States[v.Self].Status, v.SelectConflicting(), v.SelectConflictingVoters()
	ownConflict, ownName := FindOwnConflict(v.Self, local), v.Names[v.Self]
	if conflicting == 0 {
		return Advice{Blocker: fmt.Sprintf("This disk cannot be used: %s.", ownConflict), NextAction: fmt.Sprintf(
			"Start the other members. To return the whole cluster to this disk instead, stop %s and run `%s` on it.", ownName, resetCommand)}
	}
	// An empty or joining disk has no data whose history this node could follow.
	var established cluster.Set
	for member := range conflicting.All() {
		if status := v.Excluded[member].Status; !status.History.ID.IsZero() && !status.Joining {
			established.Add(member)
		}
	}
	other := v.Excluded[cmp.Or(voters, established, conflicting).First()]
	names, otherID := JoinNames(v.Names, conflicting), other.Status.History.ID
	advice := Advice{Blocker: fmt.Sprintf("No data is exchanged with %s: %s.", names, other.Conflict)}
	const quarantineNote = "What only a joining disk holds is moved to its quarantine."
	switch {
	case v.IsMajority(voters) && otherID.IsZero():
		advice.NextAction = fmt.Sprintf("The others serve, and their upgrade is unfinished. Upgrade them, run `plenum history upgrade --without %s` "+
			"on one of them, and then follow the advice here.", ownName)
	case local.IsEmpty() || local.Joining && ownConflict == "" && local.History.ID == otherID && local.Checkpoints == record.Epochs{}:
		advice.NextAction = "This disk fits both sides. Follow the advice for those members."
	case v.IsMajority(voters) && v.selectRolledBackPeers() == 0 && v.selectResetDisks() == 0:
		advice.Command = formatJoinCommand(otherID)
		advice.NextAction = fmt.Sprintf("The others serve. Stop %s, run `%s` on it, and start it. %s", ownName, advice.Command, quarantineNote)
	default:
		ownSide, otherSide := JoinNames(v.Names, v.SelectReachable()), names
		keepOwn := fmt.Sprintf("stop all nodes, run `%s` on %s, and let all others join that history", resetCommand, ownName)
		if ownConflict == "" && !local.History.ID.IsZero() {
			keepOwn = fmt.Sprintf("stop %s and run `%s` there", otherSide, formatJoinCommand(local.History.ID))
		} else {
			ownSide = ownName
		}
		keepOther := "follow the advice there"
		if !otherID.IsZero() {
			keepOther = fmt.Sprintf("stop %s and run `%s` there", ownSide, formatJoinCommand(otherID))
		}
		advice.NextAction = fmt.Sprintf("Decide which disks have the data that counts; after a reset, "+
			"those with the ID that it printed. To keep the data of %s, %s. To keep that of %s, %s. %s", ownSide, keepOwn, otherSide, keepOther, quarantineNote)
		if ownConflict == "" && v.selectResetDisks().Contains(v.Self) {
			advice.Command, advice.CommandPeers = formatJoinCommand(local.History.ID), v.Select(DiskUnreachable)
		}
	}
	return advice
}

// selectResetDisks returns the reachable members whose reset is unfinished.
func (v *View) selectResetDisks() (members cluster.Set) {
	for member := range v.SelectReachable().All() {
		if status := v.States[member].Status; isResetDisk(member, status.Checkpoint, &status.Ancestry) {
			members.Add(member)
		}
	}
	return members
}

func (v *View) adviseOnPeers() Advice {
	unreachable := v.Select(DiskUnreachable)
	hasNoReference := v.Select(DiskStale).Contains(v.Self) && v.selectReferences() == 0
	switch {
	case unreachable != 0 && v.selectVouched() == 0:
		names := JoinNames(v.Names, unreachable)
		if v.hasResumeQuorum() && !v.IsCover(v.SelectVoters()) {
			return adviseOnResume(names)
		}
		advice := Advice{
			Blocker: fmt.Sprintf("Recovery needs %d voting peers, or all members in any state.%s Voting peers: %d. Unreachable: %s.",
				v.GetCoverSize(), v.describeResumeQuorum(), v.SelectVoters().Count(), names),
			NextAction: fmt.Sprintf("Start or reconnect %s. If a member's disk is lost for good, start it with an empty one.", names),
		}
		if v.CheckVouch() == nil {
			advice.Command, advice.NextAction = VouchCommand, fmt.Sprintf("Start or reconnect %s. If that is impossible and no reachable "+
				"member's disk was replaced or restored from a copy, run `plenum vouch --config FILE` on any running node.", names)
		} else if v.needsUpgradeBeforeVouch() {
			advice.NextAction += fmt.Sprintf(" If it cannot be started at all, upgrade %s, and then follow the advice here.", JoinNames(v.Names, v.SelectOutdated()))
		}
		return advice
	case v.hasLostMajority() && !v.isLossAccepted():
		advice := Advice{
			Blocker: fmt.Sprintf("The disks of %s are empty or old, so writes and deletes that only they held may be lost.",
				JoinNames(v.Names, v.SelectLost())),
			NextAction: fmt.Sprintf("If the right disks exist, put them back. Otherwise run `%s` on any node to serve what is left. "+
				"Objects that may have been deleted are moved to the quarantine.", AcceptLossCommand),
			Command: AcceptLossCommand,
		}
		if hasNoReference {
			advice.Blocker += " No member has a complete disk with which to compare this one, so objects whose deletes were lost will return."
		}
		return advice
	case unreachable == 0 && hasNoReference && v.States[v.Self].Status.Joining:
		return Advice{
			Blocker:    "No member has a current disk of this history.",
			NextAction: fmt.Sprintf("Stop all nodes, run `%s` on the one whose data counts, and let all others join that history.", resetCommand),
		}
	}
	return Advice{
		Blocker: fmt.Sprintf("Recovery needs %d voting peers, and there are %d. Still recovering: %s.",
			v.GetCoverSize(), v.SelectVoters().Count(), JoinNames(v.Names, v.SelectReachable()&v.GetPeers()&^v.SelectVoters())),
		NextAction: "If this persists, follow the advice for those members.",
	}
}

// DescribeKnownLoss returns the report of loss for an operator, or "" if none is known or an operator has accepted it.
func (v *View) DescribeKnownLoss() string {
	describeRollback := func(resumed, absent cluster.Set) string {
		return fmt.Sprintf("%s resumed from old copies of disks without %s, which has seen later states. They may lack acknowledged writes and deletes, "+
			"and stay stopped until one side has joined the history of the other.", JoinNames(v.Names, resumed), JoinNames(v.Names, absent))
	}
	if absent := v.SelectPeersWithRollbackProof(); absent != 0 {
		return describeRollback(v.SelectReachable(), absent)
	}
	if resumed := v.selectRolledBackPeers(); resumed != 0 {
		return describeRollback(resumed, cluster.NewSet(v.Self))
	}
	if !v.HasKnownLoss() || v.isLossAccepted() {
		return ""
	}
	return fmt.Sprintf("The disks of %s are empty or old at the same time. Writes and deletes that only they held may be lost. "+
		"Put the right disks back, or start all members and run `%s`.", JoinNames(v.Names, v.SelectLost()), AcceptLossCommand)
}
