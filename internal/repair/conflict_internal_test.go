package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/pull"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// This member has adopted the history of the voter since it polled member 1.
func TestPeerThatAnEmptyDiskHasPolledIsComparedWithLaterOnes(t *testing.T) {
	newStatus := func(id byte, isVoting bool) *replica.StatusReply {
		status := &replica.StatusReply{Header: replica.Header{Voting: isVoting}, ProtocolVersion: replica.ProtocolVersion}
		status.Activate(replica.HistoryID{id}, replica.HistoryID{})
		return status
	}
	var polls pollResults
	polls.add(1, pull.Peer{Status: newStatus(1, false)}, nil, true)
	polls.add(2, pull.Peer{Status: newStatus(2, true)}, nil, false)
	usable, excluded := polls.selectUsable(newStatus(2, false))
	require.Equal(t, recovery.ConflictHistory, excluded[1].Conflict)
	require.False(t, usable[1].IsReachable())
	require.True(t, usable[2].IsReachable())
}
