package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

func TestMemberMayBeFarBehindUntilItsPeersShowOtherwise(t *testing.T) {
	newStatus := func(recordCount uint64) *replica.StatusReply {
		return &replica.StatusReply{Digest: record.Digest{Count: recordCount}}
	}
	newPeers := func(recordCount uint64, disk recovery.DiskState) []pull.Peer {
		return []pull.Peer{{}, {Status: newStatus(recordCount), Disk: disk}}
	}
	require.True(t, mayBeFarBehind(newStatus(1e6), make([]pull.Peer, 2)))
	require.False(t, mayBeFarBehind(newStatus(1000), make([]pull.Peer, 2)))
	require.True(t, mayBeFarBehind(newStatus(0), newPeers(1e6, recovery.DiskVoting)))
	require.False(t, mayBeFarBehind(newStatus(1e6), newPeers(1.1e6, recovery.DiskVoting)))
	require.False(t, mayBeFarBehind(newStatus(1e6), newPeers(2e6, recovery.DiskStale)))
}
