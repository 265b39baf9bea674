package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecentChangesReportEveryChangeAndFewOthers(t *testing.T) {
	random, table, lastCommits := rand.New(rand.NewPCG(1, 2)), make(recentChanges, 2), map[uint64]uint64{}
	for commit := uint64(100); commit < 5000; commit++ {
		changedHash, keyHash, age := random.Uint64N(20), random.Uint64N(20), random.Uint64N(30)
		table.addChange(changedHash, commit)
		lastCommits[changedHash] = commit
		if hasChanged := lastCommits[keyHash] > commit-age; hasChanged || age < uint64(len(table[0])) {
			require.Equal(t, hasChanged, table.mayHaveChanged(keyHash, commit-age))
		}
	}
}
