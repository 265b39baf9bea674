package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// Member 0 has no VoterLossTimes, either because it has not voted since the loss or because its release did not record them.
func TestReplacedDiskForksOnlyAfterALossyFork(t *testing.T) {
	for bound, expectsFork := range map[uint64]bool{50: true, replica.UpgradeBound: false, replica.DiscardedDiskBound: false} {
		v := newView("RVV")
		local := v.States[0].Status
		local.DataLoss = replica.DataLoss{DetectedAt: 100, AcknowledgedAt: 100}
		local.Forks.Add(1, replica.Fork{Incarnation: testIncarnation, ProposalBound: bound})
		attempt, isComplete := runAttempt(v)
		require.True(t, isComplete)
		require.Equal(t, expectsFork, attempt.PlanCompletion(v, 200).Fork != replica.Fork{}, "bound %d", bound)
	}
}

// A restore of the cluster takes its incarnations from the clock, and its forks skip only lower ones.
func TestRestoreSoonAfterUpgradeKeepsTheCheckpointBehindTheClock(t *testing.T) {
	const upgradeMilliseconds, restoreMilliseconds = 1_800_000_000_000, 1_800_000_005_000
	state := State{Incarnation: 2, Checkpoint: record.Epoch{Incarnation: 2, Counter: 9}}
	var current replica.Gossip
	current.Incarnations[0] = upgradeMilliseconds
	current.Progress[0] = record.Epoch{Incarnation: upgradeMilliseconds, Counter: 1}
	state.MergeGossip(0, &current, restoreMilliseconds*1000)
	require.True(t, state.isDiscarded(0))
	require.LessOrEqual(t, state.Gossip.Checkpoints[0].Incarnation, uint64(restoreMilliseconds))
}

// The emptied member 0 last voted under lastIncarnation. It has not voted since a loss that was detected after that.
func TestRepeatedUpgradeDiscardsTheLastIncarnationOnlyAfterALoss(t *testing.T) {
	const lastIncarnation = 1_800_000_000_000
	for lossMilliseconds, isDiscarded := range map[uint64]bool{0: false, lastIncarnation - 1000: false, lastIncarnation + 1000: true} {
		backup := State{Incarnation: lastIncarnation, Checkpoint: record.Epoch{Incarnation: lastIncarnation, Counter: 9}}
		backup.Gossip.Forks.Add(0, replica.Fork{Incarnation: lastIncarnation, ProposalBound: replica.UpgradeBound})
		v := newView("RVV")
		v.States[0].Status.Checkpoints[0] = backup.Checkpoint
		v.States[0].Status.DataLoss.DetectedAt = lossMilliseconds * 1000
		attempt := Attempt{Incarnation: lastIncarnation + 5000}
		var current replica.Gossip
		current.Forks.Add(0, attempt.planRepeatedUpgradeFork(v, replica.Fork{}))
		require.Equal(t, isDiscarded, backup.isDiscardedBy(0, &current), "loss at %d ms", lossMilliseconds)
	}
}
