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
	const waits, votes, provesVotes, needsAcceptance = "waits", "votes", "proves its votes", "votes once the loss is accepted"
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
		{"RRRRVVV", false, needsAcceptance},
		{"IIIRRRR", false, needsAcceptance},
		{"RRRRVV-", false, waits},
		{"R", false, needsAcceptance},
		{"RRV", true, needsAcceptance},
		{"NRN", false, needsAcceptance},
		{"RV", false, provesVotes},
		{"RRVV", false, provesVotes},
	} {
		v, outcome := newView(test.disks), waits
		if test.isVouched {
			v.vouch()
		}
		if attempt, isComplete := runAttempt(v); isComplete && attempt.PlanCompletion(v).NeedsProof {
			outcome = provesVotes
		} else if isComplete {
			outcome = votes
		} else if attempt, isComplete = runAttempt(v.acceptLoss()); isComplete && v.HasKnownLoss() {
			require.False(t, attempt.PlanCompletion(v).NeedsProof)
			outcome = needsAcceptance
		}
		require.Equal(t, test.expected, outcome, "%+v", test)
	}
}

// Any majority may have acknowledged a write. A member that votes has read a disk with
// that write, or has read all disks after an operator has accepted the loss.
func TestNoAttemptMissesAWriteSilently(t *testing.T) {
	forEachCluster(func(disks string) {
		v := newView(disks)
		selectRead := func(attempt *Attempt) cluster.Set {
			return attempt.SelectDonors(v)&^v.Select(DiskStale) | cluster.NewSet(v.Self)
		}
		if attempt, isComplete := runAttempt(v); isComplete {
			require.True(t, v.IsCover(selectRead(attempt)&^v.Select(DiskRolledBack)), disks)
		} else if v.hasLostMajority() {
			if attempt, isComplete := runAttempt(v.acceptLoss()); isComplete {
				require.Equal(t, v.Members, selectRead(attempt), disks)
			}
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
		require.EqualValues(t, 11, ChooseIncarnation(v), name)
	}
}

func TestCompletionHasTheHighestProposalBound(t *testing.T) {
	v := newView("RRV").acceptLoss()
	attempt, _ := runAttempt(v)
	require.EqualValues(t, 2, attempt.PlanCompletion(v).ProposalBound)
}

func TestRecoveryForksUnlessACoverOfVotersProvesIt(t *testing.T) {
	keep, learnFork := func(*replica.StatusReply) {}, func(local *replica.StatusReply) { local.HasNewForks = true }
	for name, test := range map[string]struct {
		disks       string
		change      func(local *replica.StatusReply)
		expectsFork bool
	}{
		"reboot":                   {"IVV", keep, false},
		"power loss":               {"IVI", keep, true},
		"last after a power loss":  {"IVV", learnFork, true},
		"old disk after that":      {"RVV", learnFork, false},
		"power loss in an upgrade": {"III", func(local *replica.StatusReply) { local.History.ID, local.ProtocolVersion = replica.HistoryID{}, 0 }, false},
	} {
		v := newView(test.disks)
		local := v.States[0].Status
		local.Checkpoints[0] = record.Epoch{Incarnation: 2, Counter: 7}
		test.change(local)
		attempt, isComplete := runAttempt(v)
		require.True(t, isComplete, name)
		fork := attempt.PlanCompletion(v).Fork
		require.Equal(t, test.expectsFork, fork.ID != 0, name)
		if test.expectsFork {
			require.Equal(t, replica.Fork{ID: fork.ID, Start: local.Checkpoints[0], Trusted: v.Members}, fork, name)
			require.Equal(t, fork, attempt.PlanCompletion(v).Fork, "%s: a repeated completion adds a fork", name)
		}
	}
}

func TestNewClusterWaitsForItsHistory(t *testing.T) {
	v := newView("NNN")
	v.States[0].Status.Ancestry = replica.Ancestry{}
	require.True(t, v.NeedsNewHistory())
	_, isComplete := runAttempt(v)
	require.False(t, isComplete)
}
