package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// runAttempt completes the planned syncs of a new attempt until they suffice.
func runAttempt(v *View) (attempt *Attempt, isComplete bool) {
	attempt = &Attempt{}
	if attempt.NeedsIncarnation(v) {
		attempt.BeginIncarnation(v, testIncarnation)
	}
	for _, member := range attempt.PlanSyncs(v) {
		if !attempt.IsComplete(v, v.Members) {
			disk := v.States[member].Disk
			attempt.Syncs[member] = CompletedSync{Disk: disk, Incarnation: testIncarnation, ProposalBound: uint64(member)}
		}
	}
	return attempt, attempt.IsComplete(v, v.Members)
}

func TestAttemptOutcomes(t *testing.T) {
	const waits, votes, provesVotes, reportsLoss = "waits", "votes", "proves its votes", "reports a loss"
	for _, test := range []struct {
		disks     string
		isVouched bool
		expected  string
	}{
		{"N", false, votes},
		{"NNN", false, votes},
		{"NVN", false, votes},
		{"NN-", false, waits},
		{"IVVVV--", false, votes},
		{"IVVV---", false, waits},
		{"IVVV---", true, votes},
		{"IIIIIII", false, votes},
		{"IIIIII-", false, waits},
		{"IIIISSS", false, votes},
		{"RVVVV--", false, provesVotes},
		{"RIIIIII", false, waits},
		{"RIIII--", true, waits},
		{"SVVVVVV", false, waits},
		{"RSSSVVV", false, waits},
		{"IIISSSS", false, waits},
		{"RRRRVVV", false, reportsLoss},
		{"IIIRRRR", false, reportsLoss},
		{"RRRRVV-", false, waits},
		{"R", false, reportsLoss},
		{"RV", false, provesVotes},
		{"RRVV", false, provesVotes},
	} {
		v, outcome := newView(test.disks), waits
		if test.isVouched {
			v.vouch()
		}
		if attempt, isComplete := runAttempt(v); isComplete {
			switch completion := attempt.PlanCompletion(v, 1); {
			case completion.DataLoss.IsPending():
				outcome = reportsLoss
			case completion.NeedsProof:
				outcome = provesVotes
			default:
				outcome = votes
			}
		}
		require.Equal(t, test.expected, outcome, "%+v", test)
	}
}

// Any majority may have acknowledged a write. A member that votes has read a disk with
// that write, or has read all disks and reports a loss.
func TestNoAttemptMissesAWriteSilently(t *testing.T) {
	forEachCluster(func(disks string) {
		v := newView(disks)
		attempt, isComplete := runAttempt(v)
		if !isComplete {
			return
		}
		read := attempt.SelectDonors(v)&^v.Select(DiskStale) | cluster.NewSet(v.Self)
		if attempt.PlanCompletion(v, 1).DataLoss.IsPending() {
			require.Equal(t, v.Members, read, disks)
		} else {
			require.True(t, v.IsCover(read&^v.Select(DiskRolledBack)), disks)
		}
	})
}

func TestSyncLapsesWithEitherIncarnation(t *testing.T) {
	for _, member := range []int{0, 1} {
		v := newView("IVV")
		attempt, isComplete := runAttempt(v)
		require.True(t, isComplete)
		require.Empty(t, attempt.PlanSyncs(v))
		v.Known[member]++
		require.False(t, attempt.IsComplete(v, v.Members))
		require.Equal(t, member == 0, attempt.NeedsIncarnation(v))
	}
}

func TestSyncIsRepeatedOnceTheDonorHasMoreToGive(t *testing.T) {
	attempt, isComplete := runAttempt(newView("RSV"))
	require.False(t, isComplete)
	require.Empty(t, attempt.PlanSyncs(newView("RSV")))
	require.Equal(t, []int{1}, attempt.PlanSyncs(newView("RRV")))
}

func TestOnlyDonorsThatKnowTheCheckpointCount(t *testing.T) {
	v := newView("IVVVV")
	attempt, _ := runAttempt(v)
	require.True(t, attempt.IsComplete(v, cluster.NewSet(1, 2, 3)))
	require.False(t, attempt.IsComplete(v, cluster.NewSet(1, 2, 4)))
}

func TestVouchLapsesWhenAMemberRestarts(t *testing.T) {
	v := newView("II-").vouch()
	v.States[1].Status.Incarnation++
	_, isComplete := runAttempt(v)
	require.False(t, isComplete)
}

func TestDonorsThatCatchUpComeLast(t *testing.T) {
	v := newView("VVIVV")
	v.Self, v.States[3].Status.CatchingUp = 2, true
	attempt := &Attempt{}
	attempt.BeginIncarnation(v, testIncarnation)
	require.Equal(t, []int{4, 0, 1, 3}, attempt.PlanSyncs(v))
}

func TestIncarnationNeedsAMajorityAndIsRenewedForEachNewPeer(t *testing.T) {
	attempt := &Attempt{}
	require.False(t, attempt.NeedsIncarnation(newView("IV---")))
	require.True(t, attempt.NeedsIncarnation(newView("IVV--")))
	attempt.BeginIncarnation(newView("IVV--"), testIncarnation)
	require.False(t, attempt.NeedsIncarnation(newView("IVV--")))
	require.True(t, attempt.NeedsIncarnation(newView("IV-V-")))
}

func TestIncarnationExceedsEveryTraceByTwo(t *testing.T) {
	for name, leaveTrace := range map[string]func(*View, *replica.StatusReply){
		"own":        func(_ *View, local *replica.StatusReply) { local.Incarnation = 9 },
		"observed":   func(v *View, _ *replica.StatusReply) { v.Known[0] = 9 },
		"fence":      func(_ *View, local *replica.StatusReply) { local.MinEpochs[0] = record.Epoch{Incarnation: 9} },
		"checkpoint": func(_ *View, local *replica.StatusReply) { local.Checkpoints[0] = record.Epoch{Incarnation: 9} },
	} {
		v := newView("IVV")
		leaveTrace(v, v.States[0].Status)
		require.EqualValues(t, 11, ChooseIncarnation(v, 10_000), name)
		require.EqualValues(t, 12, ChooseIncarnation(v, 12_000), name)
	}
}

func TestCompletionHasTheHighestProposalBoundAndALossAfterTheAcknowledgedOne(t *testing.T) {
	v := newView("RRV")
	v.States[0].Status.DataLoss.AcknowledgedAt = 100
	attempt, _ := runAttempt(v)
	expected := Completion{ProposalBound: 2, DataLoss: replica.DataLoss{DetectedAt: 101, Members: cluster.NewSet(0, 1)}}
	expected.Fork = replica.Fork{DiskEpoch: record.Epoch{Incarnation: 2}, Incarnation: testIncarnation, ProposalBound: 2}
	require.Equal(t, expected, attempt.PlanCompletion(v, 50))
}
