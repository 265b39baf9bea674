package history

import (
	"math"
	"slices"
	"strings"
	"time"
)

// never is later than any operation.
const never = time.Duration(math.MaxInt64 / 2)

// RuleChange is a request that replaced the lifecycle rules of the history's bucket with at most one.
type RuleChange struct {
	Start, End     time.Duration
	IsAcknowledged bool
	Prefix         string
	// An object expires at the first start of a day after it is Days old, or else at Date. Neither means no rule.
	Days int
	Date time.Time
}

// ExpiryModel says which deletes the lifecycle rules allow. It requires that each write of an object has its own
// content, and that the history's wall clock is right.
type ExpiryModel struct {
	Changes   []RuleChange
	DayLength time.Duration
	// Tolerance is the allowed error of the cluster's time.
	Tolerance time.Duration
}

// AddTo returns h with one operation for each write that a rule may expire: a delete without an answer, conditional
// on that content, from the earliest time that is allowed. Check then reports any other disappearance.
func (m *ExpiryModel) AddTo(h *History) *History {
	extended := &History{h.Header, slices.Clone(h.Operations)}
	for index := range h.Operations {
		write := &h.Operations[index]
		if !write.isPut() || write.isRefused() || write.Bucket != h.Bucket {
			continue
		}
		start := never
		for _, change := range m.Changes {
			start = min(start, m.findExpiryStart(h.StartTime, write, &change))
		}
		if start < never {
			extended.Operations = append(extended.Operations, Operation{
				Kind: KindDelete, Start: start, End: never, Bucket: write.Bucket, Key: write.Key,
				Condition: Condition{IfMatch: write.Value.ETag}, Error: "expiry",
			})
		}
	}
	return extended
}

// findExpiryStart returns the time from which change may delete what write stored. The rule must still
// be current then, although the delete may take effect later.
func (m *ExpiryModel) findExpiryStart(origin time.Time, write *Operation, change *RuleChange) time.Duration {
	due := change.Date
	if change.Days > 0 {
		due = origin.Add(write.Start - m.Tolerance).Truncate(m.DayLength).Add(time.Duration(change.Days+1) * m.DayLength)
	}
	if due.IsZero() || !strings.HasPrefix(write.Key, change.Prefix) {
		return never
	}
	start := max(write.Start, change.Start, due.Sub(origin)-m.Tolerance)
	if slices.ContainsFunc(m.Changes, func(later RuleChange) bool {
		return later.IsAcknowledged && later.Start > change.End && later.End < start
	}) {
		return never
	}
	return start
}
