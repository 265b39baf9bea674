package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/cluster"
)

// newResumeView returns the view of member 0, in which the first members have rebooted and the next ones vote.
func newResumeView(memberCount, rebootedCount, voterCount int) *View {
	v := &View{Configuration: cluster.NewConfiguration(memberCount)}
	for member := range rebootedCount + voterCount {
		v.States[member].Disk = DiskVoting
		if member < rebootedCount {
			v.States[member].Disk = DiskIntact
		}
	}
	return v
}

func TestSmallestResumeQuorumOfRebootedMembers(t *testing.T) {
	// The rows are the cluster sizes 1 to 7, and the columns maxUnseenRollbacks from 0 to 4.
	expectedCounts := [][]int{
		{1, 1, 1, 1, 1}, {2, 2, 2, 2, 2}, {2, 3, 3, 3, 3}, {3, 3, 4, 4, 4}, {3, 4, 5, 5, 5}, {4, 4, 5, 6, 6}, {4, 5, 6, 7, 7},
	}
	for index, row := range expectedCounts {
		for maxUnseenRollbacks, expectedCount := range row {
			for rebootedCount := 1; rebootedCount <= index+1; rebootedCount++ {
				v := newResumeView(index+1, rebootedCount, 0)
				require.Equal(t, rebootedCount >= expectedCount, v.IsResumeQuorum(v.Members, maxUnseenRollbacks),
					"%d of %d members, maxUnseenRollbacks %d", rebootedCount, index+1, maxUnseenRollbacks)
			}
		}
	}
}

// mayLoseWrite reports whether some majority can have acknowledged a write that no reachable disk of v holds
// after rollbackCount unseen rollbacks, while another disk still holds it.
func mayLoseWrite(v *View, rollbackCount int) bool {
	for holders := range v.Members + 1 {
		present := holders & v.SelectReachable()
		if v.IsMajority(holders) && present != holders && present&v.SelectVoters() == 0 && present.Count() <= rollbackCount {
			return true
		}
	}
	return false
}

func TestResumeQuorumIsExactlyAMajorityThatCannotLoseAWrite(t *testing.T) {
	for memberCount := 1; memberCount <= 7; memberCount++ {
		for rebootedCount := 1; rebootedCount <= memberCount; rebootedCount++ {
			for voterCount := range memberCount - rebootedCount + 1 {
				for maxUnseenRollbacks := range 8 {
					v := newResumeView(memberCount, rebootedCount, voterCount)
					expected := v.IsMajority(v.SelectReachable()) && !mayLoseWrite(v, min(maxUnseenRollbacks, v.GetMajoritySize()-1))
					require.Equal(t, expected, v.IsResumeQuorum(v.Members, maxUnseenRollbacks),
						"%d rebooted and %d voting of %d members, maxUnseenRollbacks %d", rebootedCount, voterCount, memberCount, maxUnseenRollbacks)
				}
			}
		}
	}
}

func TestResumeQuorumCountsNoDiskWithAKnownLoss(t *testing.T) {
	for _, disk := range []DiskState{DiskNew, DiskRolledBack, DiskStale} {
		v := newResumeView(7, 7, 0)
		v.States[6].Disk = disk
		require.True(t, v.IsResumeQuorum(v.Members, DefaultMaxUnseenRollbacks), "one peer in state %d", disk)
		v.States[5].Disk = disk
		require.False(t, v.IsResumeQuorum(v.Members, DefaultMaxUnseenRollbacks), "two peers in state %d", disk)
		v = newResumeView(7, 7, 0)
		v.States[v.Self].Disk = disk
		require.False(t, v.IsResumeQuorum(v.Members, 0), "this member in state %d", disk)
	}
}
