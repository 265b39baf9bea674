package replica

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/cluster"
)

func (r *recorder) MergeGossip(_ context.Context, request *Gossip) (*StatusReply, error) {
	return recordCall[StatusReply](r, request)
}

func (r *recorder) Vouch(_ context.Context, request *VouchRequest) (*Header, error) {
	return recordCall[Header](r, request)
}

func TestAcknowledgmentClearsOnlyEarlierDataLoss(t *testing.T) {
	first := DataLoss{DetectedAt: 5, Members: cluster.NewSet(0, 1)}
	second := DataLoss{DetectedAt: 6, Members: cluster.NewSet(1, 2)}
	merged := DataLoss{AcknowledgedAt: first.DetectedAt}
	merged.Merge(first)
	require.False(t, merged.IsPending())
	merged.Merge(second)
	merged.Merge(first)
	require.True(t, merged.IsPending())
	require.Equal(t, second.Members, merged.Members)
}
