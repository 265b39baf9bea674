package repair

import "time"

// rateWindow is the period over which a meter measures its rate.
const rateWindow = 10 * time.Second

// meter measures the progress of a job. The zero meter has no job.
type meter struct {
	done, total int64
	// The rate is measured from the older sample, which is one to two
	// rateWindows old.
	older, newer sample
}

type sample struct {
	time time.Time
	done int64
}

func (m *meter) isActive() bool { return !m.newer.time.IsZero() }

func (m *meter) set(now time.Time, done, total int64) {
	switch {
	case !m.isActive():
		m.older, m.newer = sample{now, done}, sample{now, done}
	case now.Sub(m.newer.time).Abs() > rateWindow:
		m.older, m.newer = m.newer, sample{now, done}
	}
	m.done, m.total = done, total
}

func (m *meter) getProgress(now time.Time) *Progress {
	if !m.isActive() {
		return nil
	}
	progress := &Progress{Done: m.done, Remaining: max(0, m.total-m.done)}
	if seconds := getAgeSeconds(now, m.older.time); seconds > 0 && m.done > m.older.done {
		progress.RatePerSecond = float64(m.done-m.older.done) / seconds
		progress.SecondsLeft = float64(progress.Remaining) / progress.RatePerSecond
	}
	return progress
}

func getAgeSeconds(now, then time.Time) float64 {
	if then.IsZero() {
		return 0
	}
	return max(0, now.Sub(then).Seconds())
}
