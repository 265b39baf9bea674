package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/recovery"
	"plenum/internal/repair"
)

func TestConflictIsNoLinkFailure(t *testing.T) {
	status := newStatus(func(n []NodeStatus) {
		setLinkDown(&n[2], "n3", 90)
		n[2].Repair.Conflicts = []repair.Conflict{{Name: "n3"}}
	})
	require.NotContains(t, formatConditions(status), "link_down")
}

func TestStoppedNodeIsNotStartedBeforeItsJoin(t *testing.T) {
	status := newStatus(func(n []NodeStatus) {
		setUnreachable(n[6:])
		n[6].BehindSeconds = 1
		n[0].Repair.NextAction = "Run `" + recovery.JoinCommandPrefix + "ID` on n6."
	})
	require.Equal(t, "unreachable:n6", formatConditions(status))
	require.Contains(t, status.Conditions[0].Action, "first let it join")
}
