package keyindex

import (
	"cmp"
	"slices"
	"strings"
)

// minRadixSortLength is the key count from which a partition by one byte costs less than comparisons.
const minRadixSortLength = 32

// SortIndexes returns the numbers below count in stable order by compare.
func SortIndexes(count int, compare func(a, b int) int) []int {
	order := makeIndexes(count)
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(compare(a, b), a-b) })
	return order
}

func makeIndexes(count int) []int {
	order := make([]int, count)
	for index := range order {
		order[index] = index
	}
	return order
}

// sortIndexesByKey is SortIndexes for keys. A batch interleaves the ascending keys of a few writers, which
// a radix sort separates in one or two passes.
func sortIndexesByKey(count int, getKey func(index int) string) []int {
	order := makeIndexes(count)
	sortByRadix(order, nil, 0, getKey)
	return order
}

// sortByRadix sorts order, whose keys are equal in their first prefixLength bytes. buffer is for reuse.
func sortByRadix(order, buffer []int, prefixLength int, getKey func(index int) string) {
	compare := func(a, b int) int {
		return cmp.Or(strings.Compare(getKey(a)[prefixLength:], getKey(b)[prefixLength:]), a-b)
	}
	if len(order) < minRadixSortLength {
		slices.SortFunc(order, compare)
		return
	} else if slices.IsSortedFunc(order, compare) {
		return
	}
	prefix := getKey(order[0])
	for _, index := range order {
		for key := getKey(index); !strings.HasPrefix(key[prefixLength:], prefix[prefixLength:]); {
			prefix = prefix[:len(prefix)-1]
		}
	}
	// Partition 0 has the keys that equal prefix.
	getPartition := func(index int) int {
		if key := getKey(index); len(key) > len(prefix) {
			return 1 + int(key[len(prefix)])
		}
		return 0
	}
	var offsets [258]int32
	for _, index := range order {
		offsets[getPartition(index)+1]++
	}
	for partition := range len(offsets) - 1 {
		offsets[partition+1] += offsets[partition]
	}
	buffer = append(buffer[:0], order...)
	for _, index := range buffer {
		offset := &offsets[getPartition(index)]
		order[*offset] = index
		*offset++
	}
	for partition := range len(offsets) - 1 {
		if start, end := offsets[partition], offsets[partition+1]; end-start > 1 {
			sortByRadix(order[start:end], buffer, len(prefix)+1, getKey)
		}
	}
}
