package keyindex

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A run of at least minRunSamples samples between two adjacent stored keys gets tables of its own, which
// compactions can move instead of rewriting them.
const keysPerSample, minRunSamples = 512, 16

// gapSplitter finds those runs in the memtable.
type gapSplitter struct {
	samples    [][]byte
	boundaries atomic.Pointer[[][]byte]
}

func (g *gapSplitter) sampleKey(key []byte) {
	if rand.Uint32()%keysPerSample == 0 {
		g.samples = append(g.samples, bytes.Clone(key))
	}
}

// planBoundaries runs before a flush.
func (g *gapSplitter) planBoundaries(db *pebble.DB) {
	samples, boundaries := g.samples, [][]byte{{largeEntrySpace}, {versionSpace}, {runSpace}}
	g.samples = nil
	stored, err := db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return
	}
	defer stored.Close()
	slices.SortFunc(samples, bytes.Compare)
	for index := 0; index+minRunSamples < len(samples) && stored.SeekGE(samples[index]); index += minRunSamples / 4 {
		upper := bytes.Clone(stored.Key())
		if bytes.Compare(upper, samples[index+minRunSamples]) <= 0 {
			continue
		}
		if boundaries = append(boundaries, upper); stored.Prev() {
			boundaries = append(boundaries, append(bytes.Clone(stored.Key()), 0))
		}
		index, _ = slices.BinarySearchFunc(samples, upper, bytes.Compare)
	}
	slices.SortFunc(boundaries, bytes.Compare)
	g.boundaries.Store(&boundaries)
}

func (g *gapSplitter) findTableSpan(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, _ error) {
	if b := g.boundaries.Load(); b != nil {
		if index := sort.Search(len(*b), func(index int) bool { return bytes.Compare((*b)[index], startKey) > 0 }); index < len(*b) {
			endKey = (*b)[index]
		}
	}
	return policy, endKey, nil
}
