package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func TestCheckVouch(t *testing.T) {
	for disks, expectedError := range map[string]string{
		"IIII---": "",
		"IIIIRS-": "",
		"SSSVVVV": "",
		"SSSSVVV": "--accept-loss",
		"S":       "--accept-loss",
		"III----": "needs 4 reachable members whose disks are not stale, and there are 3",
		"IIIS---": "needs 4 reachable members whose disks are not stale, and there are 3",
		"IIIRN--": "have lost no data, and there are 3 (emptied or restored: node3, node4)",
	} {
		if err := newView(disks).CheckVouch(); expectedError == "" {
			require.NoError(t, err, disks)
		} else {
			require.ErrorContains(t, err, expectedError, disks)
		}
	}
}

func TestAdvise(t *testing.T) {
	for disks, expected := range map[string]string{
		"II-": "Start or reconnect node2. If that is impossible",
		"IR-": "Start or reconnect node2. If a member's disk is lost for good",
		"SV-": "Start or reconnect node2. If a member's disk is lost for good",
		"RII": "follow the advice for those members",
		"RSV": "--accept-loss",
		"SSV": "moved to the quarantine",
		"S":   "to serve what is left",
	} {
		require.Contains(t, newView(disks).Advise().NextAction, expected, disks)
	}
}

func TestAdviceOnAConflictNamesACommandOnlyIfOneSideServes(t *testing.T) {
	for _, isVoting := range []bool{false, true} {
		v := newView("I--")
		other := &replica.StatusReply{Header: replica.Header{Voting: isVoting}}
		other.Activate(otherHistory, replica.HistoryID{})
		v.Excluded[1], v.Excluded[2] = Exclusion{ConflictHistory, other}, Exclusion{ConflictHistory, other}
		advice := v.Advise()
		require.Contains(t, advice.Blocker, "node1, node2")
		require.Contains(t, advice.NextAction, "quarantine")
		require.Contains(t, advice.NextAction, formatJoinCommand(otherHistory))
		require.Equal(t, !isVoting, strings.Contains(advice.NextAction, formatJoinCommand(testHistory)))
		require.Equal(t, map[bool]string{true: formatJoinCommand(otherHistory)}[isVoting], advice.Command)
	}
}

// Where the advice names vouch, that command is accepted. Either it lets this member
// advance, or this member waits for peers whose disks are intact.
func TestAdviceToVouchIsAlwaysUsable(t *testing.T) {
	forEachCluster(func(disks string) {
		v := newView(disks)
		switch advice := v.Advise(); advice.Command {
		case VouchCommand:
			require.NoError(t, v.CheckVouch(), disks)
		case AcceptLossCommand:
			require.NoError(t, v.acceptLoss().CheckAcceptLoss(), disks)
		default:
			require.NotContains(t, advice.NextAction, VouchCommand, disks)
			return
		}
		_, isComplete := runAttempt(v.vouch())
		_, isDropUnneeded := v.PlanDropPass()
		waitsForIntactPeers := v.IsCover(v.Select(DiskVoting, DiskIntact) & v.GetPeers())
		require.True(t, isComplete || isDropUnneeded || v.CanDropRecords() || waitsForIntactPeers, disks)
	})
}

func TestAdviceAfterAResetNeverUndoesIt(t *testing.T) {
	v := newView("I--")
	local := v.States[0].Status
	local.Checkpoint.Incarnation, local.Checkpoints[0].Incarnation = 1, 1
	require.Contains(t, v.Advise().NextAction, "`"+formatJoinCommand(testHistory)+"` on each of node1, node2")

	other := &replica.StatusReply{Header: replica.Header{Voting: true}}
	other.Activate(otherHistory, replica.HistoryID{})
	v.Excluded[1], v.Excluded[2] = Exclusion{ConflictHistory, other}, Exclusion{ConflictHistory, other}
	require.Contains(t, v.Advise().NextAction, formatJoinCommand(testHistory))
	require.Equal(t, formatJoinCommand(testHistory), v.Advise().Command)
	require.Equal(t, v.GetPeers(), v.Advise().CommandPeers)
}

func TestAdviceNamesNoVouchBesideAMemberAtTheEarlierRelease(t *testing.T) {
	v := newView("II-")
	v.States[1].Status.ProtocolVersion = 0
	require.ErrorContains(t, v.CheckVouch(), "upgrade node1 first")
	require.Contains(t, v.Advise().NextAction, "upgrade node1")
	require.Empty(t, v.Advise().Command)
}
