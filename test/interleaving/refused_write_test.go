package interleaving

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/test/xfail"
)

// B stores a conditional write and is cut off. The write then loses against another one.
func TestAvailableReadOmitsARefusedWrite(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		held, refused := s.holdConditional(nodeA, "refused", "initial", nodeA, nodeC)
		s.Partition(nodeB)
		require.NoError(s.t, <-s.startConditional(nodeC, "winner", "initial"))
		release(held)
		require.ErrorIs(s.t, <-refused, errConditionFailed)

		values := make([]quorum.Value, 1)
		possiblyStale, err := s.Nodes[nodeB].GetCoordinator().Read(s.t.Context(), quorum.ConsistencyAvailable, []string{key}, values)
		require.NoError(s.t, err)
		require.True(s.t, possiblyStale)
		xfail.ExpectFailure(s.t, func(t require.TestingT) { require.NotEqual(t, "refused", string(values[0].Metadata)) })
		s.requireOutcome("winner")
	})
}

// B receives the same messages as in TestAvailableReadOmitsARefusedWrite, but the write is acknowledged.
func TestAvailableReadServesAConditionalWriteWhoseOutcomeItMissed(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		held, acknowledged := s.holdConditional(nodeA, "acknowledged", "initial", nodeA, nodeC)
		s.Partition(nodeB)
		release(held)
		require.NoError(s.t, <-acknowledged)

		values := make([]quorum.Value, 1)
		_, err := s.Nodes[nodeB].GetCoordinator().Read(s.t.Context(), quorum.ConsistencyAvailable, []string{key}, values)
		require.NoError(s.t, err)
		require.Contains(s.t, []string{"initial", "acknowledged"}, string(values[0].Metadata))
		s.requireOutcome("acknowledged")
	})
}
