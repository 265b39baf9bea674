package members

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

func TestCoverIsSmallestSetThatIntersectsEveryMajority(t *testing.T) {
	for size := 1; size <= record.MaxMembers; size++ {
		configuration := replica.NewFirstMembership(make([]string, size)).Configuration
		require.Contains(t, []int{size + 1, size + 2}, 2*configuration.GetMajoritySize())
		require.Equal(t, size+1, configuration.GetCoverSize()+configuration.GetMajoritySize())
	}
}
