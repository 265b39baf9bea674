package keyindex

import (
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

func TestRunBuilderEqualsInsertions(t *testing.T) {
	for runCount := range uint64(100) {
		require.Equal(t, insertRuns(runCount), buildRuns(runCount))
	}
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
