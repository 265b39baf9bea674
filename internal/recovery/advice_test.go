package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

func TestCheckVouch(t *testing.T) {
	for disks, expectedError := range map[string]string{
		"IIII---": "",
		"IIIIRS-": "",
		"SSSSVVV": "",
		"S":       "",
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
		"RSV": "follow the advice for node1",
		"SSV": "to discard those objects",
		"S":   "to serve what is left",
	} {
		require.Contains(t, newView(disks).Advise().NextAction, expected, disks)
	}
}

func TestAdviceForADiscardedDiskNamesPossibleLastCopies(t *testing.T) {
	for disks, expectsWarning := range map[string]bool{"SVV": false, "SRV": true} {
		v := newView(disks)
		local := v.States[0].Status
		local.Checkpoint = record.Epoch{Incarnation: 2}
		local.Forks.Add(0, replica.Fork{Incarnation: testIncarnation})
		blocker := v.Advise().Blocker
		require.Contains(t, blocker, "history that the cluster discarded", disks)
		require.Equal(t, expectsWarning, strings.Contains(blocker, "last copies"), disks)
	}
}

// Every node shows this advice, and a vouch on a node of an earlier release returns without effect while a majority votes.
func TestAdviceForADiscardedDiskNamesTheNodeForTheVouch(t *testing.T) {
	v := newView("VSV")
	v.Self = 1
	local := v.States[v.Self].Status
	local.Checkpoint = record.Epoch{Incarnation: 2}
	local.Forks.Add(v.Self, replica.Fork{Incarnation: testIncarnation})
	require.Contains(t, v.Advise().NextAction, "Run `plenum vouch --config FILE` on node1 to discard those objects and deletes")
}

// Where the advice names vouch, that command is accepted. Either it lets this member
// advance, or this member waits for peers whose disks are intact.
func TestAdviceToVouchIsAlwaysUsable(t *testing.T) {
	forEachCluster(func(disks string) {
		v := newView(disks)
		if !strings.Contains(v.Advise().NextAction, "plenum vouch") {
			return
		}
		require.NoError(t, v.CheckVouch(), disks)
		_, isComplete := runAttempt(v.vouch())
		_, isDropUnneeded := v.PlanDropPass()
		waitsForIntactPeers := v.IsCover(v.Select(DiskVoting, DiskIntact) & v.GetPeers())
		require.True(t, isComplete || isDropUnneeded || v.CanDropRecords() || waitsForIntactPeers, disks)
	})
}
