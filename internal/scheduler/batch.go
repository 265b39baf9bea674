package scheduler

import "math"

// Beside tile reads, a batch of records has 1/batchesPerSecond of the current rate, because it occupies a core and the
// committer on every member at once. Below minBatchSize its messages and syncs would cost more than its records.
const batchesPerSecond, minBatchSize = 100, 256

// GetBatchSize returns how many records, up to limit, the next step of class should write to all members.
func (s *Scheduler) GetBatchSize(class Class, limit int) int {
	if s == nil || math.IsInf(s.GetSpeed(), 1) {
		return limit
	}
	return int(min(max(s.GetRate(class).Records/batchesPerSecond, minBatchSize), int64(limit)))
}
