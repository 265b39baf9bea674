package store

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCollectedTombstonesAreRememberedInBoundedMemory(t *testing.T) {
	var s Store
	for index := range 2*collectedGenerationSize + 1 {
		s.committer.collected.add(strconv.Itoa(index), uint64(index)+1)
	}
	require.Zero(t, s.GetCollectedTime("0"))
	require.EqualValues(t, collectedGenerationSize+1, s.GetCollectedTime(strconv.Itoa(collectedGenerationSize)))
}
