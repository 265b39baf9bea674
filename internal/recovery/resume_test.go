package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/cluster"
	"plenum/internal/replica"
)

// newResumeView returns the view of member 0, in which the first members have rebooted and the next ones vote.
func newResumeView(memberCount, rebootedCount, voterCount, maxUnseenRollbacks int) *View {
	v := &View{Configuration: cluster.NewConfiguration(memberCount), MaxUnseenRollbacks: maxUnseenRollbacks}
	for member := range rebootedCount + voterCount {
		v.States[member] = Member{Status: &replica.StatusReply{}, Disk: DiskVoting}
		v.States[member].Status.History.ID = replica.HistoryID{1}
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
				v := newResumeView(index+1, rebootedCount, 0, maxUnseenRollbacks)
				require.Equal(t, rebootedCount >= expectedCount, v.mayResume(),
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
					v := newResumeView(memberCount, rebootedCount, voterCount, maxUnseenRollbacks)
					expected := v.IsMajority(v.SelectReachable()) && !mayLoseWrite(v, min(maxUnseenRollbacks, v.GetMajoritySize()-1))
					require.Equal(t, expected, v.mayResume(),
						"%d rebooted and %d voting of %d members, maxUnseenRollbacks %d", rebootedCount, voterCount, memberCount, maxUnseenRollbacks)
				}
			}
		}
	}
}

func TestResumeQuorumCountsNoDiskWithAKnownLoss(t *testing.T) {
	for _, disk := range []DiskState{DiskNew, DiskRolledBack, DiskStale} {
		v := newResumeView(7, 7, 0, DefaultMaxUnseenRollbacks)
		v.States[6].Disk = disk
		require.True(t, v.mayResume(), "one peer in state %d", disk)
		v.States[5].Disk = disk
		require.False(t, v.mayResume(), "two peers in state %d", disk)
		v = newResumeView(7, 7, 0, 0)
		v.States[v.Self].Disk = disk
		require.False(t, v.mayResume(), "this member in state %d", disk)
	}
}

func TestResumeQuorumNeedsAHistoryWithoutConflicts(t *testing.T) {
	v := newResumeView(7, 6, 0, DefaultMaxUnseenRollbacks)
	require.True(t, v.mayResume())
	v.Excluded[6].Conflict = ConflictFork
	require.False(t, v.mayResume())

	v = newResumeView(7, 6, 0, DefaultMaxUnseenRollbacks)
	v.States[v.Self].Status.History.ID = replica.HistoryID{}
	require.False(t, v.mayResume())
}
