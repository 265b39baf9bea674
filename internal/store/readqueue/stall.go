package readqueue

import "time"

// stall is a gap between the ends of two reads. By itself it does not show whether the disk has become slow.
type stall struct {
	earlierModel serviceModel
	// runningCount counts down the reads that were running, the last of which ended at end. later has those after it.
	end          time.Time
	runningCount int64
	later        load
}

// recordRead reports whether enough reads have ended to judge the disk. If they were far faster than model
// expects, it restores the earlier one.
func (s *stall) recordRead(model *serviceModel, bytes int64, now time.Time) (isJudged bool) {
	if s.runningCount--; s.runningCount < 0 {
		s.later.add(1, bytes)
	} else {
		s.end = now
	}
	if s.later.count < minSampleReads {
		return false
	}
	if minSlowdown*now.Sub(s.end) < model.predict(s.later) {
		*model = s.earlierModel
		model.sample, model.sampleStart = load{}, now
	}
	return true
}
