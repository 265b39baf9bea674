package quorum

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// clockSampleInterval is the precision of a clockHistory.
	clockSampleInterval = 50 * time.Millisecond
	// maxClockSampleCount samples cover more than the 5 minutes for which the proxy lets a write wait.
	maxClockSampleCount = 8192
)

// clockHistory tells how old a version is while the logical clock is ahead of the wall clock, as after a restart of any
// member or beside a fast clock. It has no samples of other periods.
type clockHistory struct {
	mutex   sync.Mutex
	samples []clockSample
}

// clockSample has the highest logical clock of the clockSampleInterval that begins at start.
type clockSample struct {
	start time.Time
	clock uint64
}

func (c *Coordinator) recordClock() {
	c.clockHistory.addSample(c.cluster.Local.GetHeader().Clock, c.now())
}

func (h *clockHistory) addSample(clock uint64, wallTime time.Time) {
	if time.UnixMicro(int64(clock)).Sub(wallTime) < clockSampleInterval {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	last := len(h.samples) - 1
	switch {
	case last >= 0 && clock <= h.samples[last].clock:
	case last >= 0 && time.Since(h.samples[last].start) < clockSampleInterval:
		h.samples[last].clock = clock
	default:
		h.samples = append(h.samples[max(0, len(h.samples)+1-maxClockSampleCount):], clockSample{time.Now(), clock})
	}
}

// estimateTime returns when the wall clock or the logical clock first reached versionTime, or else the current time.
// The result is late if this member was paused or cut off then.
func (h *clockHistory) estimateTime(versionTime uint64, wallTime time.Time) time.Time {
	estimate := time.Now().Add(min(0, time.UnixMicro(int64(versionTime)).Sub(wallTime)))
	if versionTime == 0 {
		return estimate // There is no version.
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(h.samples, versionTime, func(s clockSample, target uint64) int { return cmp.Compare(s.clock, target) })
	if index < len(h.samples) && h.samples[index].start.Before(estimate) {
		return h.samples[index].start
	}
	return estimate
}
