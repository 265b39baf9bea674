package report

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// significantBits gives 32 buckets per power of two: a quantile is at most 3.2% too high and never too low.
const significantBits = 6

// Histogram counts durations. Merging loses nothing, so merged quantiles equal those of a single recording.
// The zero value is empty.
type Histogram struct {
	// Counts maps a bucket's inclusive upper bound in microseconds to its count.
	Counts          map[int64]int64 `json:"counts,omitempty"`
	MaxMicroseconds int64           `json:"max_us"`
}

// RecordDuration counts one duration.
func (histogram *Histogram) RecordDuration(duration time.Duration) {
	microseconds := max(0, (duration + time.Microsecond - 1).Microseconds())
	droppedBits := max(0, bits.Len64(uint64(microseconds))-significantBits)
	addCount(&histogram.Counts, microseconds|(1<<droppedBits-1), 1)
	histogram.MaxMicroseconds = max(histogram.MaxMicroseconds, microseconds)
}

func (histogram *Histogram) merge(other Histogram) {
	mergeCounts(&histogram.Counts, other.Counts)
	histogram.MaxMicroseconds = max(histogram.MaxMicroseconds, other.MaxMicroseconds)
}

// GetQuantile returns the given quantile in milliseconds, or 0 for an empty histogram.
func (histogram *Histogram) GetQuantile(quantile float64) float64 {
	remaining := int64(math.Ceil(quantile * float64(sumCounts(histogram.Counts))))
	for _, bound := range slices.Sorted(maps.Keys(histogram.Counts)) {
		if remaining -= histogram.Counts[bound]; remaining <= 0 {
			return float64(min(bound, histogram.MaxMicroseconds)) / 1000
		}
	}
	return 0
}

func addCount[Key comparable](counts *map[Key]int64, key Key, count int64) {
	if *counts == nil {
		*counts = map[Key]int64{}
	}
	(*counts)[key] += count
}

func mergeCounts[Key comparable](counts *map[Key]int64, other map[Key]int64) {
	for key, count := range other {
		addCount(counts, key, count)
	}
}

func sumCounts[Key comparable](counts map[Key]int64) (total int64) {
	for _, count := range counts {
		total += count
	}
	return total
}
