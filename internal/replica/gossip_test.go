package replica

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/wire"
)

func (r *recorder) MergeGossip(_ context.Context, request *Gossip) (*StatusReply, error) {
	return recordCall[StatusReply](r, request)
}

func (r *recorder) Vouch(_ context.Context, request *VouchRequest) (*Header, error) {
	return recordCall[Header](r, request)
}

func TestAcknowledgmentClearsOnlyEarlierDataLoss(t *testing.T) {
	first := LegacyDataLoss{DetectedAt: 5, Members: cluster.NewSet(0, 1)}
	second := LegacyDataLoss{DetectedAt: 6, Members: cluster.NewSet(1, 2)}
	merged := LegacyDataLoss{AcknowledgedAt: first.DetectedAt}
	merged.merge(first)
	require.False(t, merged.IsPending())
	merged.merge(second)
	merged.merge(first)
	require.True(t, merged.IsPending())
	require.Equal(t, second.Members, merged.Members)
}

func TestPendingForkIsNotStoredBesideALaterCheckpoint(t *testing.T) {
	fork := Fork{ID: 1, Member: 1, Start: record.Epoch{Incarnation: 2}}
	for counter, expected := range []bool{true, false} {
		var own, other Gossip
		own.Checkpoints[1] = record.Epoch{Incarnation: 2, Counter: uint64(counter)}
		other.Forks = other.Forks.With(fork)
		own.Merge(&other)
		require.Equal(t, expected, own.Forks.Contains(fork.ID))
		require.True(t, own.Includes(&other))
	}
}

func TestFinalForkStaysFinal(t *testing.T) {
	pending, final := Fork{ID: 5}, Fork{ID: 5, IsFinal: true}
	forks := Forks{}.With(Fork{ID: 7}).With(pending)
	require.Equal(t, []Fork{final, {ID: 7}}, forks.With(final).With(pending).List())
	require.Equal(t, []Fork{pending, {ID: 7}}, forks.List())
}

func TestRegistrationNeedsNoCommitForCounters(t *testing.T) {
	var own Gossip
	own.Checkpoints[1] = record.Epoch{Incarnation: 2}
	other := own
	other.Checkpoints[1].Counter++
	require.False(t, own.Includes(&other))
	other.IsRegistration = true
	require.True(t, own.Includes(&other))
	other.Checkpoints[1].Incarnation++
	require.False(t, own.Includes(&other))
}

func FuzzParseHistoryID(f *testing.F) {
	for _, text := range []string{"", "0x12", HistoryID{}.String(), NewHistoryID().String(), strings.Repeat("A", 32), strings.Repeat("a", 34)} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseHistoryID(text); err != nil {
			require.ErrorContains(t, err, "32 hexadecimal digits")
		} else {
			require.False(t, id.IsZero())
			require.Equal(t, strings.ToLower(text), id.String())
		}
	})
}

func FuzzDecodeGossip(f *testing.F) {
	seed := Gossip{Ancestry: Ancestry{Forks: Forks{}.With(Fork{ID: 1}).With(Fork{ID: 2, Member: 3}), Legacy: &LegacyGossip{UpgradeIDs: [record.MaxMembers]uint64{1}}}}
	seed.History.Pending[1] = PendingHistory{Round: 1, ID: HistoryID{1}}
	f.Add(slices.Concat(wire.Version(Version5).EncodeBuffers(nil, &seed)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, merged Gossip
		if wire.Version(Version5).Decode(data, &decoded) == nil {
			merged.Merge(&decoded)
			require.Equal(t, decoded.Checkpoints, merged.Checkpoints)
		}
	})
}
