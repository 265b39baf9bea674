package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
)

func TestCoverIsExactlyASetThatIntersectsEveryMajority(t *testing.T) {
	for memberCount := 1; memberCount <= 8; memberCount++ {
		c := NewConfiguration(memberCount)
		for members := range c.Members + 1 {
			intersectsAll := true
			for other := range c.Members + 1 {
				intersectsAll = intersectsAll && (!c.IsMajority(other) || members&other != 0)
			}
			require.Equal(t, 2*members.Count() > memberCount, c.IsMajority(members))
			require.Equal(t, intersectsAll, c.IsCover(members))
			require.Equal(t, intersectsAll, members.Count() >= c.GetCoverSize())
		}
	}
}

func TestNonMembersDoNotCount(t *testing.T) {
	require.False(t, NewConfiguration(3).IsMajority(NewSet(0, 5, 6)))
	require.False(t, NewConfiguration(3).IsCover(NewSet(0, 5, 6)))
}

func TestSetYieldsItsMembersInOrder(t *testing.T) {
	members := NewSet(14, 0, 3, 7)
	members.Remove(3)
	require.Equal(t, []int{0, 7, 14}, slices.Collect(members.All()))
}

func TestHigherIncarnationVoidsAReplyInEitherOrder(t *testing.T) {
	var replies Replies
	replies.AddVoter(0, 1)
	require.Zero(t, replies.Observe(&record.Incarnations{1, 1, 1}))
	replies.AddVoter(1, 1)
	require.Equal(t, NewSet(0), replies.Observe(&record.Incarnations{3, 1, 3}))
	replies.AddVoter(2, 1)
	require.Equal(t, NewSet(2), replies.Observe(&record.Incarnations{1, 1, 1}))
	require.Equal(t, NewSet(1), replies.Voters)
}
