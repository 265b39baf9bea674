package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJoinIsTheNextCommandAfterAReset(t *testing.T) {
	v := newView("I--")
	local := v.States[0].Status
	local.Checkpoint.Incarnation, local.Checkpoints[0].Incarnation = 1, 1
	advice := v.Advise()
	require.Contains(t, advice.NextAction, formatJoinCommand(testHistory))
	require.Equal(t, formatJoinCommand(testHistory), advice.Command, "no next command")
	require.Equal(t, v.GetPeers(), advice.CommandPeers)
}
