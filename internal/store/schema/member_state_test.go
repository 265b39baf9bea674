package schema

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

func requireRoundTrip(t *testing.T, state *MemberState) {
	t.Helper()
	var decoded MemberState
	require.NoError(t, wire.Decode(wire.Append(nil, state), &decoded))
	require.Equal(t, *state, decoded)
}

// The last release with format 3 has encoded this state. It was killed after it had stored a fork, and before the checkpoint that follows.
func TestMemberStateOfFormat3MigratesAndEndsInAHistory(t *testing.T) {
	encoded, err := hex.DecodeString("09050100000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000744d050205020000000000" +
		"0000000000000000000000000000000000000000000000030003010502000009ffffffffffffffffff01000000000000000000000000000000000000" +
		"00000000000000000000000000000000")
	require.NoError(t, err)
	var state MemberState
	require.NoError(t, wire.Decode(encoded, &state))
	require.True(t, state.NeedsMigration)
	require.EqualValues(t, 77, state.ProposalBound)
	require.True(t, state.Gossip.Legacy.DataLoss.IsPending())
	require.Equal(t, record.Epochs{{Incarnation: 5, Counter: 2}}, state.Gossip.Legacy.Progress)
	requireRoundTrip(t, &state)

	state.Migrate(0)
	state.AdvanceCheckpoint(0, 100)
	require.False(t, state.Gossip.Legacy.Forks.IsDiscarded(0, state.Checkpoint), "the disk has discarded itself")
	require.NotZero(t, state.Gossip.Legacy.UpgradeIDs[0])
	state.Gossip.History.Pending[0] = replica.PendingHistory{Round: 1, ID: replica.NewHistoryID()}
	requireRoundTrip(t, &state)

	require.NoError(t, state.ActivateHistory(0, state.Gossip.History.Pending[0].ID, true))
	require.Nil(t, state.Gossip.Legacy)
	state.Gossip.Forks = state.Gossip.Forks.With(replica.Fork{ID: 1, Start: state.Checkpoint, IsFinal: true})
	state.Gossip.History.Predecessor, state.Joining, state.HasNewForks = replica.NewHistoryID(), true, true
	requireRoundTrip(t, &state)
}
