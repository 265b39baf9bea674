package admin

import (
	"fmt"
	"slices"
	"strings"

	"plenum/internal/replica"
)

// earlierVersion stands for the version of a member whose release does not report it.
const earlierVersion = "earlier"

// describeUpgrade returns the state and the next step of a rolling upgrade, or "" if none is in progress.
// That is no condition, because scripts wait for SeverityOK before they upgrade the next node.
func describeUpgrade(status *Status) string {
	var versions, groups []string
	for _, node := range status.Nodes {
		if node.State != StateUnreachable && !slices.Contains(versions, node.Version) {
			versions = append(versions, node.Version)
			names := selectNames(status.Nodes, func(other *NodeStatus) bool { return other.State != StateUnreachable && other.Version == node.Version })
			groups = append(groups, node.Version+" on "+strings.Join(names, ", "))
		}
	}
	if len(versions) > 1 {
		return "The versions differ: " + strings.Join(groups, "; ") + ". Upgrade the remaining nodes, one at a time."
	}
	isUnfinished := countNodes(status.Nodes, func(node *NodeStatus) bool { return node.isVoting() && node.ProtocolVersion >= replica.Version5 }) > 0 &&
		!slices.ContainsFunc(status.Nodes, func(node NodeStatus) bool { return node.ClusterVersion >= replica.Version5 })
	absentNames := selectNames(status.Nodes, func(node *NodeStatus) bool { return node.State == StateUnreachable })
	switch {
	case !isUnfinished:
		return ""
	case len(absentNames) == 0:
		return "All nodes run the new release. The upgrade finishes by itself once they vote."
	}
	return fmt.Sprintf("It finishes when all nodes run the new release. Start %s with it, or if that is impossible, "+
		"run `plenum history upgrade --without %s` on any node.", strings.Join(absentNames, ", "), strings.Join(absentNames, ","))
}
