// Package meter measures the progress and the rate of a long job.
package meter

import "time"

// rateWindow is the period over which a Meter measures its rate.
const rateWindow = 10 * time.Second

// Meter measures the progress of a job. The zero Meter has no job.
type Meter struct {
	done, total int64
	// The rate is measured from the older sample, which is one to two
	// rateWindows old.
	older, newer sample
}

type sample struct {
	time time.Time
	done int64
}

// IsActive reports whether m has a job.
func (m *Meter) IsActive() bool { return !m.newer.time.IsZero() }

// Set records that done of total units were complete at now.
func (m *Meter) Set(now time.Time, done, total int64) {
	switch {
	case !m.IsActive():
		m.older, m.newer = sample{now, done}, sample{now, done}
	case now.Sub(m.newer.time).Abs() > rateWindow:
		m.older, m.newer = m.newer, sample{now, done}
	}
	m.done, m.total = done, total
}

// SetRemaining is Set for a job that knows only remainingCount. Each decrease of it counts as progress.
func (m *Meter) SetRemaining(now time.Time, remainingCount int64) {
	doneCount := max(m.done, m.total-remainingCount)
	m.Set(now, doneCount, doneCount+remainingCount)
}

// GetProgress returns nil unless m has a job.
func (m *Meter) GetProgress(now time.Time) *Progress {
	if !m.IsActive() {
		return nil
	}
	progress := &Progress{Done: m.done, Remaining: max(0, m.total-m.done)}
	if seconds := now.Sub(m.older.time).Seconds(); seconds > 0 && m.done > m.older.done {
		progress.RatePerSecond = float64(m.done-m.older.done) / seconds
		progress.SecondsLeft = float64(progress.Remaining) / progress.RatePerSecond
	}
	return progress
}

// Progress describes a long job. SecondsLeft is 0 while the rate is unknown.
type Progress struct {
	Done          int64   `json:"done"`
	Remaining     int64   `json:"remaining"`
	RatePerSecond float64 `json:"rate_per_second"`
	SecondsLeft   float64 `json:"seconds_left"`
}
