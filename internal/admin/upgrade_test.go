package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func formatStatus(t *testing.T, status *Status) string {
	var text strings.Builder
	require.NoError(t, status.WriteText(&text))
	return text.String()
}

func TestStatusShowsVersionsAndTheNextStepOfAnUpgrade(t *testing.T) {
	require.Equal(t, earlierVersion, convertReply(&replica.StatusReply{Activity: []byte(`{"admin_listen":":9200"}`)}).Version)
	require.Equal(t, "v2", convertReply(&replica.StatusReply{Activity: []byte(`{"version":"v2"}`)}).Version)
	setVersions := func(nodes []NodeStatus, version string, clusterVersion int) {
		for index := range nodes {
			nodes[index].Version, nodes[index].ProtocolVersion, nodes[index].ClusterVersion = version, replica.Version5, clusterVersion
		}
	}
	status := newStatus(func(n []NodeStatus) { setVersions(n[:2], "v2", 0); setVersions(n[2:], earlierVersion, 0) })
	text := formatStatus(t, status)
	require.Regexp(t, "^Upgrading: 7 of 7 nodes vote", text)
	require.Contains(t, text, "v2 on n0, n1; earlier on n2, n3, n4, n5, n6. Upgrade the remaining nodes")
	require.Regexp(t, `\nn1 .* v2\n`, text)
	require.Equal(t, SeverityOK, status.Severity, "a script that waits for that before each node must continue")

	status = newStatus(func(n []NodeStatus) { setVersions(n, "v2", 0); setUnreachable(n[6:]) })
	require.Contains(t, formatStatus(t, status), "Start n6 with it, or if that is impossible, run `plenum history upgrade --without n6`")
	status = newStatus(func(n []NodeStatus) { setVersions(n, "v2", replica.Version5); setUnreachable(n[6:]) })
	require.Empty(t, status.Upgrade)
}

func TestStatusAdvisesAvailableModeOnlyWithAVoter(t *testing.T) {
	const advice = "x-plenum-consistency: available"
	require.Contains(t, formatStatus(t, newStatus(func(n []NodeStatus) { setUnreachable(n[1:]) })), advice)
	require.NotContains(t, formatStatus(t, newStatus(func(n []NodeStatus) { setUnreachable(n[1:]); n[0].State = StateRecovering })), advice)
}
