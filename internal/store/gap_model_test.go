package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func TestListingsAndLookupsMatchAModelAcrossGapsAndCrashes(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runStoreTest(t, Options{MinHiddenTombstones: 4, RunLength: 64}, func(t *testing.T, h *harness) { runGapModel(t, h, seed) })
		})
	}
}

// runGapModel mixes writes, deletes, purges, flushes, crashes and gap searches, and compares all keys after each.
func runGapModel(t *testing.T, h *harness, seed uint64) {
	const keyCount, stepCount = 200, 400
	random, model, lastTime := rand.New(rand.NewPCG(seed, 0)), map[string]replica.Item{}, uint64(0)
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("o%06d", index)
	}
	for range stepCount {
		selected := keys[random.IntN(keyCount):]
		selected = selected[:min(len(selected), 1+random.IntN(40))]
		var items []replica.Item
		switch action := random.IntN(10); action {
		case 0, 1, 2, 3:
			for index, key := range selected {
				lastTime++
				if action >= 2 {
					items = append(items, makeTombstone(key, lastTime))
				} else if index%16 == 0 {
					items = append(items, makeObject(key, lastTime, 1))
				}
			}
			h.apply(items...)
			for _, item := range items {
				model[item.Key] = item
			}
		case 4:
			for _, key := range selected {
				if model[key].Tombstone {
					items = append(items, model[key])
					delete(model, key)
				}
			}
			h.purge(items...)
		case 5:
			require.NoError(t, h.Flush(background))
		case 6:
			h.crash()
		default:
			h.hideTombstones()
		}
		page, err := h.List(background, &replica.ListRequest{Prefix: "o", Limit: keyCount})
		require.NoError(t, err)
		var listed []string
		for index := range page.Entries {
			if page.Entries[index].IsLive() {
				listed = append(listed, page.Entries[index].Key)
			}
		}
		expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return model[key].Key == "" || model[key].Tombstone })
		require.True(t, slices.Equal(expected, listed), "expected %v, listed %v", expected, listed)
		for _, lookedUp := range [][]string{keys, selected[:1]} {
			require.NoError(t, h.LookupAll(lookedUp, func(index int, entry *replica.LocalEntry) {
				require.Equal(t, model[lookedUp[index]].Version, entry.Version)
			}))
		}
	}
	require.Empty(t, h.verify().Problems)
}
