package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachJointCoverIntersectsEachMajorityOfEitherSet(t *testing.T) {
	const all = Set(1<<5 - 1)
	for oldVoters := Set(1); oldVoters <= all; oldVoters++ {
		for newVoters := Set(1); newVoters <= all; newVoters++ {
			configuration := Configuration{Members: all, OldVoters: oldVoters, NewVoters: newVoters}
			for members := range all + 1 {
				intersectsAll := true
				for other := range all + 1 {
					isMajority := 2*(other&oldVoters).Count() > oldVoters.Count() || 2*(other&newVoters).Count() > newVoters.Count()
					intersectsAll = intersectsAll && (!isMajority || other&members != 0)
				}
				if configuration.IsCover(members) != intersectsAll || configuration.IsMajority(members) && !intersectsAll {
					t.Fatalf("members %#b in %+v: expected IsCover to be %t, and each majority to be a cover", members, configuration, intersectsAll)
				}
			}
		}
	}
}

func TestOrderOfMembersSkipsVacantIndexes(t *testing.T) {
	members := NewSet(1, 4, 14)
	require.Equal(t, []int{14, 1}, (members &^ NewSet(4)).ListAfter(4))
	require.ElementsMatch(t, []int{0, 1, 2}, []int{members.GetRank(1, 7), members.GetRank(4, 7), members.GetRank(14, 7)})
}
