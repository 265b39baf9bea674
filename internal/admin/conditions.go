package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"plenum/internal/peer"
	"plenum/internal/recovery"
	"plenum/internal/repair"
	"plenum/internal/replica"
)

const (
	// maxVerifiedAge is the time within which anti-entropy must find any divergence.
	maxVerifiedAge = 5 * time.Minute
	// rejoinPeriod exceeds the time that the members take to reconnect to one that
	// has returned, and to compare their records with it.
	rejoinPeriod = 30 * time.Second
	// reportLag exceeds the time by which one member's view of a link trails another's.
	reportLag = 10 * time.Second
	// minThrottledDuration exceeds the time that the scheduler takes to learn a new baseline.
	minThrottledDuration = 30 * time.Second
	// minFreeShare is the share of a file system below which its free space is reported.
	minFreeShare = 0.1

	codeRecoveryBlocked  = "recovery_blocked"
	codePossibleDataLoss = "possible_data_loss"

	// collectionJob is the repair.Stall.Job of tombstone collection.
	collectionJob = "tombstone collection"

	spaceAction = "Delete objects or enlarge the disk."
)

// evaluation collects the conditions of one Status. No condition hides another.
type evaluation struct {
	*Status
	verdict    *Verdict
	past       *history
	conditions []Condition
	// isSettled has the donors that have been donors for rejoinPeriod.
	isSettled map[string]bool
}

// listConditions uses only the counts of verdict.
func listConditions(status *Status, verdict *Verdict, past *history) []Condition {
	e := &evaluation{Status: status, verdict: verdict, past: past, conditions: []Condition{}, isSettled: map[string]bool{}}
	for _, node := range e.Nodes {
		e.isSettled[node.Name] = node.isDonor() && past.observeLasting("donor "+node.Name, rejoinPeriod) &&
			node.Repair.UptimeSeconds > rejoinPeriod.Seconds()
	}
	e.checkAvailability()
	e.checkMemberChanges()
	e.checkDigests()
	e.checkOldProxy()
	for index := range e.Nodes {
		node := &e.Nodes[index]
		e.checkState(node)
		e.checkConfiguration(node)
		if node.State != StateUnreachable {
			e.checkDataLoss(node)
			e.checkDisk(node)
			e.checkBodyDisks(node)
			e.checkBackgroundWork(node)
			e.checkLinks(node)
			e.checkAntiEntropy(node)
		}
	}
	e.checkBackups()
	return e.conditions
}

// addCondition adds a condition of node, whose name starts the summary, or of the
// cluster if node is nil.
func (e *evaluation) addCondition(code string, severity Severity, node *NodeStatus, summary, action string) {
	condition := Condition{Code: code, Severity: severity, Summary: summary, Action: action}
	if node != nil {
		condition.Node, condition.Summary = node.Name, node.Name+" "+summary
	}
	e.conditions = append(e.conditions, condition)
}

func (e *evaluation) areSettled(a, b *NodeStatus) bool {
	return e.isSettled[a.Name] && e.isSettled[b.Name]
}

func (e *evaluation) checkAvailability() {
	switch v := e.verdict; {
	case v.VotingCount < v.Majority:
		action := "Follow the advice for the nodes below."
		if voters := selectNames(e.Nodes, (*NodeStatus).isVoting); len(voters) > 0 {
			action += " Meanwhile, reads with x-plenum-consistency: available are served by " + strings.Join(voters, ", ") + "."
		}
		e.addCondition("no_majority", SeverityCritical, nil, "No majority votes, so writes and quorum reads are refused.", action)
		return
	case v.needsHungVoter():
		e.addCondition("no_majority", SeverityCritical, nil, "No majority has a working disk, so writes fail.",
			"Bring back the nodes below, or repair the disk that hangs on "+
				strings.Join(selectNames(e.Nodes, (*NodeStatus).isHungVoter), ", ")+".")
		return
	case v.FailureTolerance < 0:
		e.addCondition("no_space", SeverityCritical, nil, "No majority has free space, so uploads are refused.",
			"Delete objects, enlarge the disks, or mount those that are missing.")
	}
	// A command or a conflict has its own condition, which names the cause.
	if report := &e.getSelf().Repair; !e.Ready && report.NextCommand == "" && report.PeerCommand == nil && (report.Blocker == "" || len(report.Conflicts) == 0) {
		e.addCondition("not_ready", SeverityWarning, e.getSelf(),
			"gets no timely answers from a majority, and refuses requests.",
			"If this lasts, check its network and the load on the other nodes.")
	}
}

// checkDigests reports a difference that no write in flight explains.
func (e *evaluation) checkDigests() {
	var digests []string
	for _, node := range e.Nodes {
		if node.isDonor() && !node.DiskFull {
			digests = append(digests, node.Digest)
		}
	}
	if digests = slices.Compact(digests); len(digests) <= 1 {
		return
	}
	if age := e.past.observe(fmt.Sprint("digests ", digests)); age > maxVerifiedAge {
		e.addCondition("diverged", SeverityWarning, nil,
			fmt.Sprintf("The voting nodes hold different records, and none has changed for %s.", formatDuration(age)),
			"Compare the digests, and look for failed repair passes in the log of the node that differs.")
	}
}

func (e *evaluation) checkState(node *NodeStatus) {
	since := ""
	if node.BehindSeconds >= 1 {
		since = " (behind for " + formatSeconds(node.BehindSeconds) + ")"
	}
	switch {
	case node.State == StateUnreachable:
		e.addCondition("unreachable", SeverityWarning, node, fmt.Sprintf("is unreachable%s: %s.", since, node.Reason),
			e.chooseUnreachableAction(node))
	case node.Reason == replica.RebuildingReason:
		e.addCondition("rebuilding_index", SeverityWarning, node, "is rebuilding its index from its log.",
			"Wait, and do not restart it. Until then it serves clients through its peers.")
	case node.DiskFailed:
		e.addCondition("disk_failed", SeverityCritical, node, fmt.Sprintf("stopped using its disk: %s.", node.Reason),
			"Check the kernel log, repair or replace the disk, and restart the node. "+
				"Until then it serves clients through its peers.")
	case node.State == StateRecovering && node.Repair.Blocker != "":
		e.addCondition(codeRecoveryBlocked, SeverityWarning, node, "cannot finish recovering. "+node.Repair.Blocker,
			node.Repair.NextAction)
	case node.Repair.Blocker != "":
		e.addCondition(codeRecoveryBlocked, SeverityWarning, node, "votes, but is in a conflict. "+node.Repair.Blocker, node.Repair.NextAction)
	case node.State == StateRecovering:
		e.addCondition("recovering", SeverityWarning, node, fmt.Sprintf("is recovering%s: %s.", since, node.Reason),
			e.chooseCatchUpAction(node))
	case node.Repair.CatchUp != nil:
		e.addCondition("catching_up", SeverityWarning, node,
			fmt.Sprintf("is catching up%s: about %s left.", since, formatBacklog(&node.Repair)), e.chooseCatchUpAction(node))
	case e.mayHaveMissedWrites(node):
		e.addCondition("catching_up", SeverityWarning, node,
			"holds other records than its peers, and has yet to compare them.", e.chooseCatchUpAction(node))
	}
}

func (e *evaluation) chooseUnreachableAction(node *NodeStatus) string {
	if strings.Contains(node.Reason, peer.ErrRefused.Error()) {
		return "A process answers at its address, but the handshake fails. Correct what the error names."
	}
	observers := selectNames(e.Nodes, func(other *NodeStatus) bool {
		report := other.getPeerReport(node.Name)
		return report != nil && report.Reachable
	})
	if len(observers) > 0 && node.BehindSeconds > reportLag.Seconds() {
		return fmt.Sprintf("It is running, and answers %s. Check the network between it and %s, and its address in [members].",
			strings.Join(observers, ", "), e.Node)
	}
	if slices.ContainsFunc(e.Nodes, func(other NodeStatus) bool {
		return strings.Contains(other.Repair.NextAction, recovery.JoinCommandPrefix)
	}) {
		return "Start it, but first let it join a history if the advice for another node says so."
	}
	return fmt.Sprintf("Start it, or check its host and network. It catches up by itself. If it is gone for good, run `plenum member remove %s`.", node.Name)
}

func (e *evaluation) chooseCatchUpAction(node *NodeStatus) string {
	freeBytes, totalBytes := node.getBodySpace()
	switch report, stalls := &node.Repair, e.listStalls(node); {
	case len(stalls) > 0:
		return fmt.Sprintf("Resolve the stall in %s, or it may not finish. %s", stalls[0].Job,
			formatSentence(stalls[0].Cause))
	case node.lacksBodyDisks:
		return "It cannot copy new objects until it has a body disk."
	case node.DiskFull:
		return "It cannot copy new objects until it has free space. " + spaceAction
	case report.CatchUpBytes != nil && totalBytes > 0 && report.CatchUpBytes.Remaining > freeBytes:
		return fmt.Sprintf("It has %s to copy and only %s free. %s",
			formatBytes(report.CatchUpBytes.Remaining), formatBytes(freeBytes), spaceAction)
	case node.getLostRecordCount() > 0 && len(e.Nodes)-countNodes(e.Nodes, (*NodeStatus).isIntactVoter) >= e.verdict.Majority:
		return "It may not finish, because a majority may lack those bodies. Bring back the absent nodes and disks, " +
			"also those that were left out of storage.body_directories, and erase none."
	}
	wait := "Nothing: it finishes by itself"
	if seconds := max(getCatchUpSecondsLeft(&node.Repair), getProgress(node.Repair.CopyBack).SecondsLeft); seconds > 0 {
		wait += ", in about " + formatSeconds(max(seconds, 1))
	}
	return wait + ". Wait for it before restarting another node."
}

// getCatchUpSecondsLeft returns the longer of the estimates by records and by bytes.
func getCatchUpSecondsLeft(report *repair.Report) float64 {
	return max(getProgress(report.CatchUp).SecondsLeft, getProgress(report.CatchUpBytes).SecondsLeft)
}

// getProgress returns zero progress for a job that is not running.
func getProgress(progress *repair.Progress) *repair.Progress {
	return cmp.Or(progress, &repair.Progress{})
}

// mayHaveMissedWrites covers the time between a voter's return and its first
// passes, when it does not yet know that it must catch up.
func (e *evaluation) mayHaveMissedWrites(node *NodeStatus) bool {
	uncomparedCount := countNodes(e.Nodes, func(peer *NodeStatus) bool {
		report := node.getPeerReport(peer.Name)
		return report != nil && peer.isDonor() && peer.Digest != node.Digest &&
			(report.VerifiedAgeSeconds == nil || report.BehindSeconds > 0) && !e.areSettled(node, peer)
	})
	hasPass := slices.ContainsFunc(node.Repair.Peers, func(report repair.PeerReport) bool { return report.VerifiedAgeSeconds != nil })
	return uncomparedCount >= e.verdict.Majority ||
		!hasPass && uncomparedCount > 0 && uncomparedCount == countNodes(e.Nodes, (*NodeStatus).isDonor)-1
}

func (e *evaluation) checkConfiguration(node *NodeStatus) {
	if len(node.ConfigurationDifferences) > 0 {
		e.addCondition("configuration_differs", SeverityWarning, node,
			fmt.Sprintf("and %s have different values of %s.", e.Node, strings.Join(node.ConfigurationDifferences, ", ")),
			"Finish the rolling restart, or correct the outdated configuration file and restart that node.")
	}
}

func (e *evaluation) checkDataLoss(node *NodeStatus) {
	if node.Repair.PossibleDataLoss != "" {
		e.addCondition(codePossibleDataLoss, SeverityCritical, node, "found that acknowledged writes may have been lost.",
			formatSentence(node.Repair.PossibleDataLoss))
	}
}

func (e *evaluation) checkDisk(node *NodeStatus) {
	if !node.DiskFull {
		e.checkFreeSpace(node)
	} else if !node.lacksBodyDisks { // checkBodyDisks reports those.
		e.addCondition("disk_full", SeverityCritical, node, "has a full disk and stores no new objects.", spaceAction)
	}
	if markedCount := int(node.DamagedCount) - int(node.getLostRecordCount()); markedCount > 0 {
		e.addCondition("damaged", SeverityWarning, node,
			fmt.Sprintf("has %s.", english.Plural(markedCount, "damaged record", "")),
			"Repair is automatic. If the count grows, replace the disk. "+
				"If it stays, no reachable node has an intact copy: list those objects with `"+revertPreviewCommand+"`.")
	}
}

// checkFreeSpace judges the body disks together, because new bodies go to any that has space.
func (e *evaluation) checkFreeSpace(node *NodeStatus) {
	isLow := func(freeBytes, totalBytes int64) bool { return float64(freeBytes) < minFreeShare*float64(totalBytes) }
	freeBytes, totalBytes := node.getBodySpace()
	if isLow(freeBytes, totalBytes) {
		action := "Delete objects or other files on that file system, or enlarge the disk."
		if len(node.BodyDisks) > 1 {
			action = "Delete objects or other files on its body disks, or add a disk to storage.body_directories."
		}
		e.addCondition("disk_low", SeverityWarning, node, fmt.Sprintf("has only %s of %s free, and its data uses %s.",
			formatBytes(freeBytes), formatBytes(totalBytes), formatBytes(node.UsedBytes)), action)
	}
	isReported := isLow(freeBytes, totalBytes) && totalBytes == node.TotalBytes
	if isLow(node.FreeBytes, node.TotalBytes) && !isReported {
		e.addCondition("disk_low", SeverityWarning, node, fmt.Sprintf("has only %s of %s free for its data directory.",
			formatBytes(node.FreeBytes), formatBytes(node.TotalBytes)),
			"Delete small objects or other files on that file system, or enlarge the disk.")
	}
}

// listStalls leaves out a collection that waits for a member, which is the
// designed behavior and has its own line in the summary.
func (e *evaluation) listStalls(node *NodeStatus) []repair.Stall {
	isMemberAwaited := slices.ContainsFunc(e.Nodes, func(member NodeStatus) bool { return !e.isSettled[member.Name] })
	return slices.DeleteFunc(slices.Clone(node.Repair.Stalls), func(stall repair.Stall) bool {
		return isMemberAwaited && stall.Job == collectionJob
	})
}

func (e *evaluation) checkBackgroundWork(node *NodeStatus) {
	for _, stall := range e.listStalls(node) {
		summary := fmt.Sprintf("has made no progress in %s for %s. ", stall.Job, formatSeconds(stall.Seconds))
		e.addCondition("stalled", SeverityWarning, node, summary+formatSentence(stall.Cause),
			"Resolve that cause. The node's log may say more.")
	}
	if seconds := node.Repair.BelowFloorsSeconds; seconds >= minThrottledDuration.Seconds() {
		e.addCondition("throttled", SeverityWarning, node,
			fmt.Sprintf("has kept background work below its floor for %s, to serve clients first.", formatSeconds(seconds)),
			"A catch-up, collection or scan takes longer meanwhile. If this lasts, reduce the load or add capacity.")
	}
}

// checkLinks reports the peers that answer this node but not node. A peer that
// has just returned answers some members before others.
func (e *evaluation) checkLinks(node *NodeStatus) {
	for _, peer := range e.Nodes {
		report := node.getPeerReport(peer.Name)
		if report == nil || report.Reachable || peer.State == StateUnreachable || peer.DiskFailed ||
			slices.ContainsFunc(node.Repair.Conflicts, func(conflict repair.Conflict) bool { return conflict.Name == peer.Name }) {
			continue
		}
		isLasting := e.past.observeLasting("link "+node.Name+" "+peer.Name, reportLag)
		if seconds := min(report.BehindSeconds, peer.Repair.UptimeSeconds); isLasting && seconds > rejoinPeriod.Seconds() {
			e.addCondition("link_down", SeverityWarning, node,
				fmt.Sprintf("has not reached %s for %s.", peer.Name, formatSeconds(seconds)),
				"Check the network between them, and that member's address in the node's [members].")
		}
	}
}

// checkAntiEntropy reports overdue passes. Only donors make and serve them.
func (e *evaluation) checkAntiEntropy(node *NodeStatus) {
	getAge := func(peer *NodeStatus) float64 {
		if report := node.getPeerReport(peer.Name); report != nil && peer.isDonor() && node.isDonor() {
			return *cmp.Or(report.VerifiedAgeSeconds, &node.Repair.UptimeSeconds)
		}
		return 0
	}
	hasRecentPass := slices.ContainsFunc(node.Repair.Peers, func(report repair.PeerReport) bool {
		return report.VerifiedAgeSeconds != nil && *report.VerifiedAgeSeconds <= maxVerifiedAge.Seconds()
	})
	var names []string
	var ages []float64
	for _, peer := range e.Nodes {
		// After an outage, a node that makes passes gets rejoinPeriod for this one.
		isDue := !hasRecentPass || e.areSettled(node, &peer)
		if age := getAge(&peer); isDue && age > maxVerifiedAge.Seconds() {
			names, ages = append(names, peer.Name), append(ages, age)
		}
	}
	if len(names) > 0 {
		e.addCondition("unverified", SeverityWarning, node, fmt.Sprintf("has not verified its records against %s for %s.",
			strings.Join(names, ", "), formatSeconds(slices.Min(ages))), "Look for failed repair passes in the node's log.")
	}
}
