package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// The batches have runs of neighboring keys, single keys and duplicates. Between the keys of a
// run lie other records, longer keys and deletion markers, in the memtable and in several tables.
func TestBatchLookupEqualsSingleLookups(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		random := rand.New(rand.NewPCG(1, 2))
		makeKeys := func() (keys []string) {
			for range 6 {
				format := []string{"oa/%d", "oa/%06d.tif", "oa/%d/longer"}[random.IntN(3)]
				first, stride := random.IntN(1100), random.IntN(4)
				for index := range random.IntN(40) {
					keys = append(keys, fmt.Sprintf(format, first+index*stride))
				}
			}
			return keys
		}
		time := uint64(1)
		for round := range 30 {
			var items []replica.Item
			for _, key := range makeKeys() {
				if time++; round%3 == 2 {
					items = append(items, makeTombstone(key, time))
				} else {
					items = append(items, makeObject(key, time, 8))
				}
			}
			h.apply(items...)
			if round%3 == 2 {
				h.purge(items...)
			}
			keys := makeKeys()
			entries, err := h.index.GetEntries(keys)
			require.NoError(t, err)
			for index, key := range keys {
				var expected schema.Entry
				require.NoError(t, h.index.GetEntry(key, &expected))
				require.Equal(t, expected, entries[index])
			}
		}
	})
}
