package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/recovery"
	"plenum/internal/repair"
)

// setBlocked makes nodes wait for command.
func setBlocked(nodes []NodeStatus, command string) {
	for index := range nodes {
		node := &nodes[index]
		node.State, node.Repair.Blocker, node.Repair.NextAction, node.Repair.NextCommand = StateRecovering, "It waits.", "Act.", command
	}
}

func TestStatusNamesOneNextCommand(t *testing.T) {
	const join = recovery.JoinCommandPrefix + "ab"
	setDamageStall := func(nodes []NodeStatus) {
		for index := range nodes {
			nodes[index].DamagedCount, nodes[index].Repair.Stalls = 1, []repair.Stall{{Job: damageRepairJob}}
		}
	}
	setReset := func(node *NodeStatus, peers ...string) {
		node.State, node.Repair.Blocker, node.Repair.PeerCommand = StateRecovering, "It waits.", &repair.PeerCommand{Command: join, Peers: peers}
	}
	for name, test := range map[string]struct {
		change   func(nodes []NodeStatus)
		expected string
	}{
		"healthy":    {func([]NodeStatus) {}, ""},
		"power loss": {func(n []NodeStatus) { setBlocked(n, recovery.VouchCommand); setUnreachable(n[5:]) }, "plenum vouch  (on any running node, only if you cannot start n5, n6 and"},
		"known loss": {func(n []NodeStatus) { setBlocked(n[2:], recovery.AcceptLossCommand) }, "plenum vouch --accept-loss  (on any running node, unless"},
		"join":       {func(n []NodeStatus) { setBlocked(n[2:4], join) }, join + "  (on n2, n3, between a stop and a start)"},
		"join first": {func(n []NodeStatus) {
			setBlocked(n, recovery.VouchCommand)
			setBlocked(n[:1], join)
			setUnreachable(n[6:])
		}, join + "  (on n0,"},
		"reset":      {func(n []NodeStatus) { setReset(&n[0], "n5", "n6"); setUnreachable(n[5:]) }, join + "  (on n5, n6, between a stop and a start, unless"},
		"two resets": {func(n []NodeStatus) { setReset(&n[0], "n1"); setReset(&n[1], "n0") }, ""},
		"two joins":  {func(n []NodeStatus) { setBlocked(n[2:3], join); setBlocked(n[3:4], join+"cd") }, ""},
		"choice": {func(n []NodeStatus) {
			setBlocked(n[:3], recovery.VouchCommand)
			setBlocked(n[3:4], "")
			n[3].Repair.Conflicts = []repair.Conflict{{Name: "n0"}}
			setUnreachable(n[6:])
		}, ""},
		"damaged write":        {func(n []NodeStatus) { setDamageStall(n[3:]) }, "plenum vouch --revert-damaged --dry-run  ("},
		"damage on a minority": {func(n []NodeStatus) { setDamageStall(n[4:]) }, ""},
	} {
		text := formatStatus(t, newStatus(test.change))
		if test.expected == "" {
			require.NotContains(t, text, "Next command:", name)
		} else {
			require.Contains(t, text, "\nNext command:          "+test.expected, name)
		}
	}
}

func TestStatusShowsEachBlockerOnce(t *testing.T) {
	status := newStatus(func(n []NodeStatus) {
		setBlocked(n[1:], "")
		n[0].Repair.Blocker, n[0].Repair.NextAction = "No data is exchanged with n1.", "Decide."
		for index := range n[1:] {
			n[index+1].Repair.Stalls = []repair.Stall{{Job: "recovery", Cause: "It waits.", Seconds: 70}}
		}
	})
	text := formatStatus(t, status)
	require.Equal(t, 1, strings.Count(text, "It waits."), text)
	require.Contains(t, text, "n0 votes, but is in a conflict. No data is exchanged with n1.\n  Next: Decide.")
	require.Contains(t, formatConditions(status), "stalled:n1")
}

func TestStatusOfANodeInAConflictDoesNotBlameTheNetwork(t *testing.T) {
	status := newStatus(func(n []NodeStatus) {
		setBlocked(n[:1], "")
		n[0].Repair.Conflicts = []repair.Conflict{{Name: "n1", Voting: true}}
	})
	status.Ready = false
	require.NotContains(t, formatStatus(t, status), "network")
}
