package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"
)

// Severity ranks a condition, or the cluster by its worst condition.
type Severity string

// The severities.
const (
	SeverityOK       Severity = "ok"
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
)

// Verdict answers an operator's questions. The command, the page and the metrics
// all show this one value.
type Verdict struct {
	Severity Severity `json:"severity"`
	Headline string   `json:"headline"`
	// Safety says whether acknowledged writes are safe, and Tolerance how many
	// more failures the cluster can take.
	Safety      string `json:"safety"`
	Tolerance   string `json:"tolerance"`
	VotingCount int    `json:"voting_count"`
	Majority    int    `json:"majority"`
	// Upgrade is empty unless a rolling upgrade is in progress.
	Upgrade string `json:"upgrade,omitempty"`
	// NextCommand is nil unless the cluster waits for exactly one command.
	NextCommand *NextCommand `json:"next_command,omitempty"`
	// FailureTolerance is the number of nodes that may fail without stopping any
	// kind of request. It is negative when no majority both votes and can store new objects.
	FailureTolerance int `json:"failure_tolerance"`
	// Conditions has the critical ones first.
	Conditions []Condition `json:"conditions"`

	// intactTolerance is the number of nodes that may fail without making an object unreadable. A voter
	// does not count while it has lost or damaged records, or a stalled disk.
	intactTolerance int
	// hungCount counts the voters that acknowledge no write.
	hungCount int
}

// Condition is one thing that is wrong, and what to do about it.
type Condition struct {
	// Code is stable, and is the code label of plenum_condition.
	Code     string   `json:"code"`
	Severity Severity `json:"severity"`
	// Node is empty for a condition of the whole cluster.
	Node    string `json:"node,omitempty"`
	Summary string `json:"summary"`
	Action  string `json:"action"`
}

// selectNames returns the names of the nodes that satisfy condition.
func selectNames(nodes []NodeStatus, condition func(*NodeStatus) bool) (names []string) {
	for index := range nodes {
		if condition(&nodes[index]) {
			names = append(names, nodes[index].Name)
		}
	}
	return names
}

func countNodes(nodes []NodeStatus, condition func(*NodeStatus) bool) int {
	return len(selectNames(nodes, condition))
}

// evaluateStatus computes the verdict for the nodes of status, and updates past.
func evaluateStatus(status *Status, past *history) Verdict {
	if status.IsRemoved {
		return evaluateRemoved(status)
	}
	nodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node NodeStatus) bool { return status.isPassive(node.Name) })
	v := Verdict{Majority: len(nodes)/2 + 1, VotingCount: countNodes(nodes, (*NodeStatus).isVoting)}
	v.hungCount = countNodes(nodes, (*NodeStatus).isHungVoter)
	acceptsUploads := func(n *NodeStatus) bool { return n.isVoting() && !n.DiskFull && !n.isHungVoter() }
	v.FailureTolerance = countNodes(nodes, acceptsUploads) - v.Majority
	v.intactTolerance = countNodes(nodes, func(n *NodeStatus) bool { return n.isIntactVoter() && !n.hasStalledDisk() }) - v.Majority
	v.FailureTolerance = min(v.FailureTolerance, max(v.intactTolerance, 0))
	v.Conditions = listConditions(status, &v, past)
	slices.SortStableFunc(v.Conditions, func(a, b Condition) int { return cmp.Compare(a.Severity, b.Severity) })
	v.Severity = SeverityOK
	if len(v.Conditions) > 0 {
		v.Severity = v.Conditions[0].Severity
	}
	v.Upgrade, v.NextCommand = describeUpgrade(status), chooseNextCommand(status, v.Majority)
	v.Headline, v.Safety, v.Tolerance = v.describeState(nodes), v.describeSafety(nodes), v.describeTolerance()
	return v
}

func (v *Verdict) hasCondition(code string) bool {
	return slices.ContainsFunc(v.Conditions, func(condition Condition) bool { return condition.Code == code })
}

// needsHungVoter reports whether a majority votes only if hung voters are counted.
func (v *Verdict) needsHungVoter() bool {
	return v.VotingCount >= v.Majority && v.VotingCount-v.hungCount < v.Majority
}

func (v *Verdict) describeState(nodes []NodeStatus) string {
	votes := fmt.Sprintf("%d of %d nodes vote", v.VotingCount, len(nodes))
	switch {
	case v.hasCondition(codePossibleDataLoss):
		return "Possible data loss: " + votes
	case v.VotingCount < v.Majority:
		return "Unavailable: " + votes
	case v.needsHungVoter():
		return fmt.Sprintf("Unavailable: %s, but a disk hangs on %d of them", votes, v.hungCount)
	case v.FailureTolerance < 0:
		return "Read-only: too many disks are full or missing"
	case v.hasCondition(codeMemberChange) && v.VotingCount == len(nodes):
		return "Changing members: " + votes
	case len(v.Conditions) > 0:
		return "Degraded: " + votes
	case v.Upgrade != "":
		return "Upgrading: " + votes
	default:
		return "Healthy: " + votes
	}
}

func (v *Verdict) describeSafety(nodes []NodeStatus) string {
	// The disk of a node that does not vote may be empty or old, whatever that node last reported.
	doubtfulCount := len(nodes) - countNodes(nodes, (*NodeStatus).isIntactVoter)
	lostCount := countNodes(nodes, func(n *NodeStatus) bool { return !n.isVoting() || n.getLostRecordCount() > 0 })
	switch {
	case v.hasCondition(codePossibleDataLoss):
		return "At risk: some acknowledged writes may have been lost. Do not erase any disk or backup."
	case v.VotingCount < v.Majority:
		return fmt.Sprintf("Unconfirmed: some acknowledged writes may exist only on the %s that do not vote. "+
			"Do not erase their disks.", formatNodeCount(len(nodes)-v.VotingCount))
	case lostCount > 0 && doubtfulCount >= v.Majority:
		return fmt.Sprintf("Unconfirmed: %s may lack data, so some acknowledged writes may exist only on their absent disks. "+
			"Do not erase any disk.", formatNodeCount(doubtfulCount))
	case lostCount > 0:
		return fmt.Sprintf("Fewer copies: %s may lack data, so some acknowledged writes may be on only %d of %d disks. "+
			"Do not erase another disk.", formatNodeCount(doubtfulCount), v.Majority-doubtfulCount, len(nodes))
	case doubtfulCount > 0:
		return fmt.Sprintf("Check: damaged copies on %s. They are never served, and intact copies replace them. "+
			"Do not erase another disk.", formatNodeCount(doubtfulCount))
	default:
		return fmt.Sprintf("Safe: every acknowledged write was stored on at least %d of %d disks.", v.Majority, len(nodes))
	}
}

func (v *Verdict) describeTolerance() string {
	formatMore := func(count int) string { return english.Plural(count, "more node", "") }
	switch readTolerance := v.VotingCount - v.Majority; {
	case readTolerance < 0:
		return fmt.Sprintf("None: %s must vote before requests succeed.", formatMore(-readTolerance))
	case v.needsHungVoter():
		return fmt.Sprintf("None: %s must vote and have a working disk before writes succeed.", formatMore(v.hungCount-readTolerance))
	case v.FailureTolerance < 0:
		return fmt.Sprintf("None: %s must vote and have free space before uploads succeed.", formatMore(-v.FailureTolerance))
	case readTolerance == v.hungCount:
		return "None: one more failure stops requests. Do not restart a voting node."
	case v.intactTolerance < 0:
		return "None: some objects may be unreadable until the lost, damaged or stalled copies are back."
	case v.intactTolerance == 0:
		return "None: one more failure makes some objects unreadable. Do not restart a voting node."
	case v.intactTolerance == v.FailureTolerance && v.intactTolerance < readTolerance:
		return formatMore(v.FailureTolerance) + " can fail without stopping requests, until the lost, damaged or stalled copies are back."
	case v.FailureTolerance == 0:
		return "None: one more failure or full disk stops uploads. Do not restart a node that has free space."
	case v.FailureTolerance < readTolerance:
		return fmt.Sprintf("%s can fail without stopping uploads, and %d without stopping reads.",
			formatMore(v.FailureTolerance), v.intactTolerance)
	default:
		return formatMore(v.FailureTolerance) + " can fail without stopping requests."
	}
}

func formatNodeCount(count int) string { return english.Plural(count, "node", "") }
