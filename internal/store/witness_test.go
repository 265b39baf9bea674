package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
)

func TestFileWitnessDropsCheckpointsAfterAnEarlierReleaseUsedIt(t *testing.T) {
	directory, checkpoints := t.TempDir(), record.Epochs{{Incarnation: 5, Counter: 1}}
	openWitness := func() *fileWitness {
		witness, err := NewFileWitness(directory, "node")
		require.NoError(t, err)
		return witness.(*fileWitness)
	}
	openWitness().MergeCheckpoints(&checkpoints)
	for _, history := range []uint64{0, 7} {
		openWitness().Store(history)
		require.Equal(t, checkpoints, openWitness().GetCheckpoints())
	}

	earlier := openWitness()
	earlier.history.Store(8) // An earlier release writes only this word.
	require.Zero(t, openWitness().GetCheckpoints())
	require.EqualValues(t, 8, earlier.Load())
}
