package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// Each batch is a range of versions, as in a bulk copy, and the ranges arrive in any order. They overlap, share
// versions, and replace records below, within and above themselves. Some exceed the size from which lookups skip the slots.
func TestBatchesOfConsecutiveVersionsKeepRunsCorrectAndShort(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runStoreTest(t, Options{MemTableBytes: 1 << 20, SegmentBytes: 1 << 20}, func(t *testing.T, h *harness) {
				random, versions := rand.New(rand.NewPCG(seed, 0)), map[string]record.Version{}
				for round := range 30 {
					var items []replica.Item
					time := 1 + random.Uint64N(6000)
					for range []int{10, 40, 200, 1100}[random.IntN(4)] {
						time += uint64(min(len(items)%3, random.IntN(3)) + (1+len(items))%2)
						item := makeObject(fmt.Sprint("o", random.IntN(4000)), time, 8)
						if random.IntN(10) == 0 {
							item = makeTombstone(item.Key, time)
						}
						items, versions[item.Key] = append(items, item), versions[item.Key].Max(item.Version)
					}
					if h.apply(items...); round%10 == 9 {
						h.crash()
					}
					h.requireRuns(versions)
				}
				require.Empty(t, h.verify().Problems)
			})
		})
	}
}

// requireRuns compares each run with the digest of its versions.
func (h *harness) requireRuns(versions map[string]record.Version) {
	overview, expected := h.index.GetOverview(), map[record.Version]record.Digest{}
	for key, version := range versions {
		start := overview.FindRun(version).Start
		expected[start] = expected[start].Add(record.HashRecord(key, version))
	}
	for start := (record.Version{}); start != record.MaxVersion; {
		run := overview.FindRun(start)
		require.Equal(h.t, expected[start], run.Digest, "the run from %s", start)
		require.LessOrEqual(h.t, run.Digest.Count, uint64(3*h.options.RunLength), "the run from %s", start)
		start = run.End
	}
}
