package admin

import (
	"slices"
	"strings"

	"plenum/internal/recovery"
)

const (
	revertPreviewCommand = "plenum vouch --revert-damaged --dry-run"
	// damageRepairJob is the repair.Stall.Job of damage repair.
	damageRepairJob = "damage repair"
)

// NextCommand is the one command that lets the cluster continue.
type NextCommand struct {
	// Command lacks its --config.
	Command string `json:"command"`
	// Nodes must each run it while they are stopped. If there are none, it runs once, on any running node.
	Nodes []string `json:"nodes,omitempty"`
	// Condition, unless empty, is what the operator must check first.
	Condition string `json:"condition,omitempty"`
}

// String returns the command with where and when to run it.
func (c *NextCommand) String() string {
	location := "on any running node"
	if len(c.Nodes) > 0 {
		location = "on " + strings.Join(c.Nodes, ", ") + ", between a stop and a start"
	}
	if c.Condition != "" {
		location += ", " + c.Condition
	}
	return c.Command + "  (" + location + ")"
}

// chooseNextCommand returns nil if the nodes need no command, or if the operator must choose between several.
// A join comes first, because the other commands need the members in one history.
func chooseNextCommand(status *Status, majority int) *NextCommand {
	selectAsking := func(command string) []string {
		return selectNames(status.Nodes, func(node *NodeStatus) bool { return node.Repair.NextCommand == command })
	}
	var joins []string
	for _, node := range status.Nodes {
		if command := node.Repair.NextCommand; strings.HasPrefix(command, recovery.JoinCommandPrefix) && !slices.Contains(joins, command) {
			joins = append(joins, command)
		}
	}
	hasOpenConflict := slices.ContainsFunc(status.Nodes, func(node NodeStatus) bool {
		return len(node.Repair.Conflicts) > 0 && node.Repair.Blocker != ""
	})
	unreachable := selectNames(status.Nodes, func(node *NodeStatus) bool { return node.State == StateUnreachable })
	resetNodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node NodeStatus) bool { return node.Repair.PeerCommand == nil })
	switch {
	case len(resetNodes) > 0 && len(resetNodes)+len(joins) > 1:
		return nil
	case len(resetNodes) == 1:
		join := resetNodes[0].Repair.PeerCommand
		return &NextCommand{
			Command: join.Command, Nodes: join.Peers,
			Condition: "unless one has already joined, and only to return the cluster to the data of " + resetNodes[0].Name,
		}
	case len(joins) == 1:
		return &NextCommand{Command: joins[0], Nodes: selectAsking(joins[0])}
	case len(joins) > 1, hasOpenConflict:
		return nil
	case len(selectAsking(recovery.AcceptLossCommand)) > 0:
		return &NextCommand{Command: recovery.AcceptLossCommand, Condition: "unless you can put the right disks back"}
	case len(selectAsking(recovery.VouchCommand)) > 0 && len(unreachable) > 0:
		return &NextCommand{
			Command:   recovery.VouchCommand,
			Condition: "only if you cannot start " + strings.Join(unreachable, ", ") + " and no running node's disk was restored",
		}
	case len(unreachable) == 0 && countNodes(status.Nodes, (*NodeStatus).hasUnrepairedDamage) >= majority:
		return &NextCommand{Command: revertPreviewCommand}
	}
	return nil
}

func (n *NodeStatus) hasUnrepairedDamage() bool { return n.isVoting() && n.hasStall(damageRepairJob) }
