package cluster_test

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/recovery"
)

// The operator resets node 0, and then starts the two others without `history join`, so that they serve the earlier data.
func TestStatusNamesTheJoinThatFinishesAReset(t *testing.T) {
	r := newRestoreRun(t, 3)
	r.writeKeys("old-", "old")
	source, others := r.Nodes[0], r.Nodes[1:]
	backup := r.takeBackups(source)[0]
	r.writeKeys("discarded-", "discarded")
	for _, node := range others {
		node.Kill()
	}
	r.replaceDisk(source, backup)
	id := regexp.MustCompile(`history join (\w+)`).FindStringSubmatch(r.runCommand(source, "history", "reset"))[1]
	source.Start()
	command := recovery.JoinCommandPrefix + id
	require.Len(t, r.waitForCommand(source, command).NextCommand.Nodes, len(others))

	startNodes(others...)
	for _, node := range r.Nodes {
		r.WaitUntil("the status shows the conflict on all nodes", func() bool {
			status, err := node.TryGetStatus()
			return err == nil && !slices.ContainsFunc(status.Nodes, func(other admin.NodeStatus) bool { return len(other.Repair.Conflicts) == 0 })
		})
		require.Len(t, r.waitForCommand(node, command).NextCommand.Nodes, len(others))
		r.WaitUntil("the status names the command, and does not blame the network", func() bool {
			output, _ := node.NewCommand("status").CombinedOutput() // Its exit status reports the warning.
			return strings.Contains(string(output), "Next command:          "+command) && !strings.Contains(string(output), "network")
		})
	}

	for _, node := range others {
		node.Kill()
		r.runCommand(node, "history", "join", id)
	}
	others[0].Start()
	r.WaitUntil("a node that has joined advises the join of the absent one", func() bool {
		status, err := others[0].TryGetStatus()
		return err == nil && strings.Contains(status.Nodes[1].Repair.NextAction, command)
	})
	others[1].Start()
	r.WaitUntilConverged()
	r.requireStatus("old-", http.StatusOK, r.Nodes...)
	r.requireStatus("discarded-", http.StatusNotFound, r.Nodes...)
}
