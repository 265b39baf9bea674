package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func TestFileWitnessKeepsTheLastGossipAlsoWithoutAVote(t *testing.T) {
	directory := t.TempDir()
	openWitness := func() Witness {
		witness, err := NewFileWitness(directory, "node")
		require.NoError(t, err)
		return witness
	}
	require.Nil(t, openWitness().LoadGossip())
	var gossip replica.Gossip
	gossip.Activate(replica.NewHistoryID(), replica.HistoryID{})
	for id := range uint64(3) {
		gossip.Forks = gossip.Forks.With(replica.Fork{ID: id})
		openWitness().StoreGossip(encodeWitnessedGossip(&gossip))
		openWitness().Store(id % 2)
		require.Equal(t, &gossip, decodeWitnessedGossip(openWitness().LoadGossip()))
	}
	openWitness().StoreGossip(make([]byte, 2*gossipSlotSize))
	require.Zero(t, *decodeWitnessedGossip(openWitness().LoadGossip()))
	openWitness().StoreGossip(nil)
	require.Nil(t, openWitness().LoadGossip())
}
