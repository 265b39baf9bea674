package keyindex

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
)

func visitRuns(runCount uint64, visit func(record.Version, record.Digest)) {
	for time := range runCount {
		visit(record.Version{Time: time}, record.HashRecord("key", record.Version{Time: time}))
	}
}

func insertRuns(runCount uint64) (tree *runTree) {
	visitRuns(runCount, func(start record.Version, digest record.Digest) { tree = tree.put(start, digest) })
	return tree
}

func buildRuns(runCount uint64) *runTree {
	var builder runBuilder
	visitRuns(runCount, builder.add)
	return builder.finishTree()
}

// requireRuns compares each search of tree with expected, which has the digests by the time of their start.
func requireRuns(t *testing.T, expected map[uint64]record.Digest, tree *runTree) {
	var previous Run
	times := slices.Sorted(maps.Keys(expected))
	for index, time := range times {
		run := Run{record.VersionRange{Start: record.Version{Time: time}, End: record.MaxVersion}, expected[time], previous.below.Add(previous.Digest)}
		if index+1 < len(times) {
			run.End = record.Version{Time: times[index+1]}
		}
		for _, version := range []record.Version{run.Start, run.Start.Next()} {
			versions, digest := tree.findRange(version)
			require.True(t, tree.findVersion(version) == run && versions == run.VersionRange && digest == run.Digest, "version %s", version)
		}
		require.True(t, tree.findRank(run.below.Count) == run && (index == 0 || tree.findBefore(run.Start) == previous), "time %d", time)
		previous = run
	}
	require.Equal(t, previous.below.Add(previous.Digest), tree.getSum())
}

func TestRunBuilderEqualsInsertions(t *testing.T) {
	for runCount := range uint64(100) {
		expected := map[uint64]record.Digest{}
		visitRuns(runCount, func(start record.Version, digest record.Digest) { expected[start.Time] = digest })
		requireRuns(t, expected, insertRuns(runCount))
		requireRuns(t, expected, buildRuns(runCount))
	}
}

func TestRunTreeEqualsAMapAndKeepsItsSnapshots(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 0)), map[uint64]record.Digest{}
	var tree *runTree
	for round := range 60 {
		snapshot, previous := tree, maps.Clone(expected)
		for range 200 {
			start := record.Version{Time: random.Uint64N(600)}
			if isRemoval := random.IntN(20) < round%20; !isRemoval {
				expected[start.Time] = record.HashRecord("key", record.Version{Time: random.Uint64()})
				tree = tree.put(start, expected[start.Time])
			} else if _, found := expected[start.Time]; found {
				delete(expected, start.Time)
				tree = tree.remove(start)
			}
		}
		requireRuns(t, expected, tree)
		requireRuns(t, previous, snapshot)
	}
}

func getTreeHeight(t *runTree) int {
	if t == nil {
		return 0
	}
	return 1 + max(getTreeHeight(t.left), getTreeHeight(t.right))
}

func TestAscendingRunsKeepTheTreeBalanced(t *testing.T) {
	require.Less(t, getTreeHeight(insertRuns(50_000)), 40)
	require.Less(t, getTreeHeight(buildRuns(50_000)), 40)
}

// BenchmarkLoadRuns has the runs of 180 million records.
func BenchmarkLoadRuns(b *testing.B) {
	for name, loadRuns := range map[string]func(uint64) *runTree{"insertions": insertRuns, "builder": buildRuns} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				loadRuns(180_000)
			}
		})
	}
}
