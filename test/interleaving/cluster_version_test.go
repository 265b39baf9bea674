package interleaving

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func TestNewClusterHasTheClusterVersionAtItsFirstVote(t *testing.T) {
	forEachSize(t, []int{1, 3}, func(s *script, _ []int) {
		s.rebootAll()
		for _, node := range s.Nodes {
			require.Equal(s.t, replica.Version5, node.GetStore().GetClusterVersion(), "node %d", node.Member)
		}
	})
}
