package keyindex

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The keys include duplicates, prefixes of each other, and the lowest and highest bytes.
func TestRadixSortEqualsComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		keys := make([]string, random.IntN(1000))
		for index := range keys {
			for range random.IntN(6) {
				keys[index] += []string{"\x00", "\xff", "image/", "images/"}[random.IntN(4)]
			}
		}
		expected := SortIndexes(len(keys), func(a, b int) int { return strings.Compare(keys[a], keys[b]) })
		require.Equal(t, expected, sortIndexesByKey(len(keys), func(index int) string { return keys[index] }))
	}
}
