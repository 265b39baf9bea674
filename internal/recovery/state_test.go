package recovery

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
)

func TestStartDecision(t *testing.T) {
	for name, test := range map[string]struct {
		start        Start
		reason       string
		isRolledBack bool
	}{
		"restart":            {Start{Commit: 2, History: 7, PreviousHistory: 5, Witnessed: 7}, "", false},
		"killed in a commit": {Start{Commit: 2, History: 7, PreviousHistory: 5, Witnessed: 5}, "", false},
		"reboot":             {Start{Commit: 2, History: 7}, "no witness", false},
		"new":                {Start{History: 1}, "empty", false},
		"wiped":              {Start{History: 1, Witnessed: 7}, "empty", true},
		"restored":           {Start{Commit: 2, History: 7, Witnessed: 9}, "disagrees", true},
		"gap":                {Start{Commit: 2, History: 7, Witnessed: 7, HasGaps: true}, "damaged", true},
		"lost end":           {Start{Commit: 2, History: 7, EndProblem: "segment 3 is missing"}, "segment 3", true},
	} {
		reason, isRolledBack := test.start.Decide()
		require.Equal(t, test.reason == "", reason == "", name)
		require.Contains(t, reason, test.reason, name)
		require.Equal(t, test.isRolledBack, isRolledBack, name)
	}
}

func TestEachChangeOfAVoterMakesEarlierCopiesOld(t *testing.T) {
	var state State
	var noMinimum record.Epoch
	for _, change := range []func() error{
		func() error {
			return errors.Join(state.BeginIncarnation(0, 2, false), state.CommitRecovery(0, 2, noMinimum, 2))
		},
		func() error { state.AdvanceCheckpoint(0, 1); return nil },
		func() error { return state.BeginIncarnation(0, 3, true) },
	} {
		copied := state
		require.NoError(t, change())
		require.False(t, state.HasLostData(0, noMinimum))
		require.Empty(t, state.FindVotingBlocker(0, noMinimum, 0))
		copied.Gossip.Merge(&state.Gossip)
		require.True(t, copied.IsRolledBack(0, noMinimum))
		require.False(t, copied.IsStale(noMinimum))
		require.Contains(t, copied.FindVotingBlocker(0, noMinimum, 0), "old copy")
	}
}

func TestRecoveryOfStaleDiskEndsOnlyAfterItsDropPass(t *testing.T) {
	minimum := record.Epoch{Incarnation: 2, Counter: 5}
	state := State{DiskEpoch: record.Epoch{Incarnation: 2}, IndexRebuilt: true}
	require.NoError(t, state.BeginIncarnation(0, 4, false))
	require.Error(t, state.BeginIncarnation(0, 4, false))
	require.ErrorContains(t, state.CommitRecovery(0, 4, record.Epoch{}, 4), "rebuilt")
	state.ClearStale(record.Epoch{})
	require.ErrorContains(t, state.CommitRecovery(0, 4, minimum, 4), "below the minimum")
	state.ClearStale(minimum)
	require.ErrorContains(t, state.CommitRecovery(0, 4, minimum, 5), "superseded")
	require.ErrorContains(t, state.CommitRecovery(0, 3, minimum, 4), "not 3")
	require.True(t, state.HasLostData(0, minimum))
	require.NoError(t, state.CommitRecovery(0, 4, minimum, 4))
	require.False(t, state.HasLostData(0, minimum) || state.Cleared)
}

func TestClosedCheckpointOrdersCopiesBetweenTwoCheckpoints(t *testing.T) {
	var state State
	require.NoError(t, errors.Join(state.BeginIncarnation(0, 2, false), state.CommitRecovery(0, 2, record.Epoch{}, 2)))
	state.AdvanceCheckpoint(0, 10)
	earlier, later, advanced := state, state, state
	earlier.CloseCheckpoint(0, 11)
	earlier.CloseCheckpoint(0, 20) // Commits without a vote do not count.
	later.CloseCheckpoint(0, 12)
	advanced.AdvanceCheckpoint(0, 13)
	require.True(t, earlier.Checkpoint.Less(later.Checkpoint))
	require.True(t, later.Checkpoint.Less(advanced.Checkpoint))

	state.Gossip.Merge(&advanced.Gossip)
	state.CloseCheckpoint(0, 20)
	require.True(t, state.IsRolledBack(0, record.Epoch{}), "an old disk has caught up with its checkpoint")
}
