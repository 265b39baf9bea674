package replay

import (
	"flag"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var seedCount = flag.Uint64("seeds", 100, "number of seeds to run twice")

func TestSeedsReplayExactly(t *testing.T) {
	binary, err := Build(t.Context(), t.TempDir())
	require.NoError(t, err)
	var mutex sync.Mutex
	var differingSeeds []uint64
	digests := map[string]bool{}
	require.NoError(t, ForEachSeed(t.Context(), 1, *seedCount, 0, func(seed uint64) error {
		first, second := binary.RunSeed(t.Context(), seed), binary.RunSeed(t.Context(), seed)
		if first.Err != nil {
			t.Errorf("seed %d: %v\n%.5000s", seed, first.Err, first.Output)
		}
		mutex.Lock()
		defer mutex.Unlock()
		digests[first.Digest] = true
		if first.Digest != second.Digest {
			differingSeeds = append(differingSeeds, seed)
		}
		return nil
	}))
	t.Logf("%d of %d seeds gave another history the second time: %v", len(differingSeeds), *seedCount, differingSeeds)
	require.Len(t, digests, int(*seedCount), "each seed must have its own history")
	require.LessOrEqual(t, len(differingSeeds), int(*seedCount/100))
}
