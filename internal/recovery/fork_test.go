package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/test/xfail"
)

// Member 0 has no VoterLossTimes, either because it has not voted since the loss or because its release did not record them.
func TestReplacedDiskForksOnlyAfterALossyFork(t *testing.T) {
	for mark, expectsFork := range map[uint64]bool{50: true, replica.UpgradeMark: false, replica.DiscardedDiskMark: false} {
		v := newView("RVV")
		local := v.States[0].Status
		local.DataLoss = replica.DataLoss{DetectedAt: 100, AcknowledgedAt: 100}
		local.Forks.Add(1, replica.Fork{Incarnation: testIncarnation, Mark: mark})
		attempt, isComplete := runAttempt(v)
		require.True(t, isComplete)
		require.Equal(t, expectsFork, attempt.PlanCompletion(v, 200).Fork != replica.Fork{}, "mark %d", mark)
	}
}

// The disk last voted 30 s before its member took a clock incarnation in another history.
func TestMarkAheadOfTheClockHidesNoDiscardedBackup(t *testing.T) {
	const upgradeMilliseconds = 1_800_000_000_000
	isDiscarded := func(leadMilliseconds uint64) bool {
		state := State{Incarnation: 2, Checkpoint: record.Epoch{Incarnation: 2, Counter: 9}}
		state.VoterMark = (upgradeMilliseconds - 30_000 + leadMilliseconds) * 1000
		var current replica.Gossip
		current.Incarnations[0] = upgradeMilliseconds
		current.Progress[0] = record.Epoch{Incarnation: upgradeMilliseconds, Counter: 1}
		state.MergeGossip(0, &current, upgradeMilliseconds*1000)
		return state.isAbandoned(0)
	}
	require.True(t, isDiscarded(10_000))
	xfail.ExpectFailure(t, func(t require.TestingT) { require.True(t, isDiscarded(60_000)) })
}

// A restore of the cluster takes its incarnations from the clock, and its forks skip only lower ones.
func TestRestoreSoonAfterUpgradeKeepsTheCheckpointBehindTheClock(t *testing.T) {
	const upgradeMilliseconds, restoreMilliseconds = 1_800_000_000_000, 1_800_000_005_000
	state := State{Incarnation: 2, Checkpoint: record.Epoch{Incarnation: 2, Counter: 9}, VoterMark: (upgradeMilliseconds + 40_000) * 1000}
	var current replica.Gossip
	current.Incarnations[0] = upgradeMilliseconds
	current.Progress[0] = record.Epoch{Incarnation: upgradeMilliseconds, Counter: 1}
	state.MergeGossip(0, &current, restoreMilliseconds*1000)
	require.True(t, state.RolledBack)
	xfail.ExpectFailure(t, func(t require.TestingT) {
		require.LessOrEqual(t, state.Gossip.Checkpoints[0].Incarnation, uint64(restoreMilliseconds))
	})
}
