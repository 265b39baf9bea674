package store

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCollectedTombstonesAreRememberedInBoundedMemory(t *testing.T) {
	var s Store
	for index := range 2*collectedGenerationSize + 1 {
		s.committer.collected.add(strconv.Itoa(index), uint64(index)+1, uint64(index))
	}
	require.Zero(t, s.GetCollectedTime("0"))
	require.EqualValues(t, collectedGenerationSize+1, s.GetCollectedTime(strconv.Itoa(collectedGenerationSize)))
	require.EqualValues(t, collectedGenerationSize, s.GetForgottenTime(2*collectedGenerationSize+1))
}

func TestClockFloorOfAnEarlierProcessCountsAsForgotten(t *testing.T) {
	var s Store
	require.EqualValues(t, 5, s.GetForgottenTime(5))
	s.committer.collected.add("first", 7, 5)
	s.committer.collected.add("second", 9, 7)
	require.EqualValues(t, 5, s.GetForgottenTime(9))
}
