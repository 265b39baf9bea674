package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

const (
	// maxVerifiedAge is the time within which anti-entropy must find any divergence.
	maxVerifiedAge = 5 * time.Minute
	// maxLinkOutage exceeds the time that members take to reconnect after a restart.
	maxLinkOutage = 30 * time.Second
	// minFreeShare is the share of a disk below which its free space is reported.
	minFreeShare = 0.1

	codeRecoveryBlocked = "recovery_blocked"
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
	// FailureTolerance is the number of voting nodes that may fail without
	// stopping requests. It is negative when no majority votes.
	FailureTolerance int `json:"failure_tolerance"`
	// Conditions has the critical ones first.
	Conditions []Condition `json:"conditions"`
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

// evaluateNodes computes the verdict. A condition that another one explains is left out.
func evaluateNodes(nodes []NodeStatus) Verdict {
	v := Verdict{Majority: len(nodes)/2 + 1, Conditions: []Condition{}}
	var writableCount, damagedNodeCount int
	for index := range nodes {
		node := &nodes[index]
		v.Conditions = append(v.Conditions, listNodeConditions(node)...)
		if node.DamagedCount > 0 {
			damagedNodeCount++
		}
		if node.State == StateVoting {
			v.VotingCount++
			if !node.DiskFull {
				writableCount++
			}
		}
	}
	v.FailureTolerance = v.VotingCount - v.Majority
	if len(v.Conditions) == 0 {
		v.Conditions = append(v.Conditions, listRepairConditions(nodes)...)
	}

	votes := fmt.Sprintf("%d of %d nodes vote", v.VotingCount, len(nodes))
	v.Safety = fmt.Sprintf("Safe: every acknowledged write was stored on at least %d of %d disks.", v.Majority, len(nodes))
	v.Tolerance = fmt.Sprintf("%s can fail without stopping requests.", english.Plural(v.FailureTolerance, "more node", ""))
	var outage *Condition
	switch {
	case v.FailureTolerance < 0:
		v.Headline = "Unavailable: " + votes
		v.Safety = fmt.Sprintf("Unconfirmed: some acknowledged writes may exist only on the %s that do not vote. Do not erase their disks.",
			english.Plural(len(nodes)-v.VotingCount, "node", ""))
		v.Tolerance = fmt.Sprintf("None: %s must vote before requests succeed.", english.Plural(-v.FailureTolerance, "more node", ""))
		outage = &Condition{Code: "no_majority", Summary: "No majority votes, so writes and quorum reads are refused.",
			Action: "Bring back the nodes below. Meanwhile, reads with x-plenum-consistency: available are served by any voting node."}
	case writableCount < v.Majority:
		v.Headline = "Read-only: too many disks are full"
		outage = &Condition{Code: "no_space", Summary: "No majority has free space, so uploads are refused.", Action: "Delete objects or enlarge the disks."}
	case len(v.Conditions) > 0:
		v.Headline = "Degraded: " + votes
	default:
		v.Headline = "Healthy: " + votes
	}
	if v.FailureTolerance == 0 {
		v.Tolerance = "None: one more failure stops requests. Do not restart a voting node."
	}
	if v.FailureTolerance >= 0 && damagedNodeCount > 0 {
		v.Safety = fmt.Sprintf("Check: damaged copies on %s. They are never served, and intact copies replace them.", english.Plural(damagedNodeCount, "node", ""))
	}
	if outage != nil {
		outage.Severity = SeverityCritical
		v.Conditions = slices.Insert(v.Conditions, 0, *outage)
	}
	slices.SortStableFunc(v.Conditions, func(a, b Condition) int { return cmp.Compare(a.Severity, b.Severity) })
	v.Severity = SeverityOK
	if len(v.Conditions) > 0 {
		v.Severity = v.Conditions[0].Severity
	}
	return v
}

func listNodeConditions(node *NodeStatus) (conditions []Condition) {
	add := func(code string, severity Severity, action, format string, arguments ...any) {
		conditions = append(conditions, Condition{code, severity, node.Name, node.Name + " " + fmt.Sprintf(format, arguments...), action})
	}
	const waitAction = "Nothing: it finishes by itself. Wait for it before restarting another node."
	since := ""
	if node.BehindSeconds >= 1 {
		since = " (behind for " + formatSeconds(node.BehindSeconds) + ")"
	}
	switch {
	case node.State == StateUnreachable:
		add("unreachable", SeverityWarning, "Start it, or check its host and network. It catches up by itself.",
			"is unreachable%s: %s.", since, node.Reason)
		return conditions
	case node.DiskFailed:
		add("disk_failed", SeverityCritical, "Check the kernel log, repair or replace the disk, and restart the node. Until then it serves clients through its peers.",
			"stopped using its disk: %s.", node.Reason)
		return conditions
	case node.State == StateRecovering && node.Repair.Blocker != "":
		add(codeRecoveryBlocked, SeverityWarning, node.Repair.NextAction, "cannot finish recovering. %s", node.Repair.Blocker)
	case node.State == StateRecovering:
		add("recovering", SeverityWarning, waitAction, "is recovering%s: %s.", since, node.Reason)
	case node.Repair.CatchUp != nil:
		add("catching_up", SeverityWarning, waitAction, "is catching up%s: about %s records are left.", since, humanize.Comma(node.Repair.CatchUp.Remaining))
	}
	const spaceAction = "Delete objects or enlarge the disk."
	if node.DiskFull {
		add("disk_full", SeverityCritical, spaceAction, "has a full disk and stores no new objects.")
	} else if float64(node.FreeBytes) < minFreeShare*float64(node.UsedBytes+node.FreeBytes) {
		add("disk_low", SeverityWarning, spaceAction, "has only %s of disk space left.", formatBytes(node.FreeBytes))
	}
	if node.DamagedCount > 0 {
		add("damaged", SeverityWarning, "Repair is automatic. If the count grows, replace the disk. If it stays, no reachable node has an intact copy: upload or delete those objects.",
			"has %s.", english.Plural(int(node.DamagedCount), "damaged record", ""))
	}
	return conditions
}

// listRepairConditions reports background work that is stuck although every node looks well.
func listRepairConditions(nodes []NodeStatus) (conditions []Condition) {
	for index := range nodes {
		node := &nodes[index]
		for _, peer := range node.Repair.Peers {
			switch age := *cmp.Or(peer.VerifiedAgeSeconds, &node.Repair.UptimeSeconds); {
			case !peer.Reachable && peer.BehindSeconds > maxLinkOutage.Seconds():
				conditions = append(conditions, Condition{"link_down", SeverityWarning, node.Name,
					fmt.Sprintf("%s has not reached %s for %s.", node.Name, peer.Name, formatSeconds(peer.BehindSeconds)),
					"Check the network between them, and that member's address in the node's [members]."})
			case age > maxVerifiedAge.Seconds():
				conditions = append(conditions, Condition{"unverified", SeverityWarning, node.Name,
					fmt.Sprintf("%s has not verified its records against %s for %s.", node.Name, peer.Name, formatSeconds(age)),
					"Look for failed repair passes in the node's log."})
			}
		}
	}
	return conditions
}
